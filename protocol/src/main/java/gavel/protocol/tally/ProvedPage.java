package gavel.protocol.tally;

import gavel.protocol.bid.Amounts;
import gavel.wire.Added;
import gavel.wire.Digest;
import gavel.wire.MerkleTree;
import gavel.wire.Wire;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A page with its amounts, and the path from both to its shard's root in the {@link Summary}.
 *
 * @param salt present on a confidential auction's pages of rows
 * @param amounts eight bytes for each row: its cents, or -1 where there are none
 * @param verdicts a {@link Verdict} for each row, where the row and its amount do not give its status: on a divisible lot,
 *     under a credit limit, and where {@link MovedChanges} bear on it. A page with no rows has none
 */
public record ProvedPage(
        Page page,
        @Added Optional<Salt> salt,
        byte[] amounts,
        @Added Optional<byte[]> verdicts,
        MerkleTree.Path path) {
    static final int VERDICT_BYTES = 2 * Integer.BYTES + 1;

    /**
     * What became of one row.
     *
     * @param quantity 0 if it has none
     * @param status {@code LOST} for the winner of a lot that is sold whole, which only the result names
     */
    public record Verdict(int quantity, int filled, Status status) {}

    /**
     * What {@link SaltedRows} needs to hash a page, or an <em>extract</em>, which is some of its rows.
     *
     * @param secrets the page's one, or in an extract each row's
     * @param leaves in an extract, those of all the rows on its page
     */
    public record Salt(List<Digest> secrets, Optional<byte[]> leaves) {
        public Salt {
            if (leaves.isPresent() && leaves.get().length != SaltedRows.LEAVES_BYTES) {
                throw new IllegalArgumentException("an extract has " + Page.ROWS + " leaves");
            }
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Salt that && Arrays.equals(Wire.encode(this), Wire.encode(that));
        }

        @Override
        public int hashCode() {
            return secrets.hashCode();
        }
    }

    /** What follows the page in the encoding. */
    public record Rest(
            @Added Optional<Salt> salt,
            byte[] amounts,
            @Added Optional<byte[]> verdicts,
            MerkleTree.Path path) {}

    public ProvedPage {
        if (amounts.length != page.rows().size() * Long.BYTES) {
            throw new IllegalArgumentException("a page needs one amount for each row");
        }
        if (verdicts.filter(bytes ->
                        bytes.length == 0 || bytes.length != page.rows().size() * VERDICT_BYTES)
                .isPresent()) {
            throw new IllegalArgumentException("a page has one verdict for each row, or none at all");
        }
        if (salt.isPresent()
                && (page.rows().size() > Page.ROWS || page.bulletin().isPresent())) {
            throw new IllegalArgumentException("a salted page has nothing but rows, and at most " + Page.ROWS);
        }
        if (salt.isPresent()
                && salt.get().secrets().size()
                        != (salt.get().leaves().isPresent() ? page.rows().size() : 1)) {
            throw new IllegalArgumentException("a page has one secret, and an extract one for each row");
        }
    }

    public ProvedPage(Page page, byte[] amounts, MerkleTree.Path path) {
        this(page, Optional.empty(), amounts, Optional.empty(), path);
    }

    /** Whether this is a whole page of the result that {@code trusted} sums up. The page itself says which. */
    public boolean isUnder(Summary trusted) {
        return salt.flatMap(Salt::leaves).isEmpty() && hasRowsUnder(trusted);
    }

    /** The same for a page or an extract. Of an extract's page, only the shard, the lot and the rows are proved. */
    boolean hasRowsUnder(Summary trusted) {
        return page.shard() >= 0
                && page.shard() < trusted.revealed().size()
                && leaf().filter(leaf -> path.proves(leaf, trusted.revealed().get(page.shard())))
                        .isPresent();
    }

    /** What may be shown to the owner of these slots: in a confidential auction the extract of their rows, and otherwise the page. */
    public ProvedPage proofOf(Set<Digest> slots) {
        if (salt.isEmpty()) {
            return this;
        }
        List<Integer> kept = IntStream.range(0, page.rows().size())
                .filter(at -> page.rows().get(at).isFateOfAny(slots))
                .boxed()
                .toList();
        Salt all = salt.filter(it -> it.leaves().isPresent())
                .orElseGet(() -> SaltedRows.of(this).prove());
        return new ProvedPage(
                new Page(
                        page.shard(),
                        page.lot(),
                        0,
                        0,
                        kept.stream().map(page.rows()::get).toList()),
                Optional.of(new Salt(kept.stream().map(all.secrets()::get).toList(), all.leaves())),
                pick(amounts, Long.BYTES, kept),
                verdicts.map(bytes -> pick(bytes, VERDICT_BYTES, kept)),
                path);
    }

    /** The rows as a reader wants them. {@code lot} is the result of this page's lot. */
    public List<RevealedRow> rows(LotResult lot) {
        List<RevealedRow> rows = new ArrayList<>();
        ByteBuffer cents = ByteBuffer.wrap(amounts);
        for (Page.Row row : page.rows()) {
            long amount = cents.getLong();
            boolean won = lot.winner()
                    .filter(offer -> offer.slot().equals(row.slot()))
                    .isPresent();
            Verdict verdict = verdicts.map(bytes -> Wire.decode(
                            Verdict.class, ByteBuffer.wrap(bytes, rows.size() * VERDICT_BYTES, VERDICT_BYTES)))
                    .orElseGet(() -> new Verdict(
                            0, 0, Status.unlessWon(row.standing(), row.deposit().cents(), amount)));
            rows.add(new RevealedRow(
                    lot.lot(),
                    row.slot(),
                    row.account(),
                    Amounts.money(amount),
                    row.deposit(),
                    row.set().map(Page.Membership::rank).orElse(row.rank()),
                    row.replaces(),
                    Optional.of(new RevealedRow.Megawatts(verdict.quantity(), verdict.filled()))
                            .filter(mw -> mw.quantity() > 0),
                    won ? Status.WON : verdict.status()));
        }
        return rows;
    }

    public boolean holds(Digest slot) {
        return page.slots().contains(slot);
    }

    /** Each slot's row. That of a commit is its set's first. */
    Map<Digest, RevealedRow> bySlot(LotResult lot) {
        Iterator<RevealedRow> rows = rows(lot).iterator();
        Map<Digest, RevealedRow> bySlot = new HashMap<>();
        for (Page.Row row : page.rows()) {
            RevealedRow revealed = rows.next();
            row.slots().forEach(slot -> bySlot.putIfAbsent(slot, revealed));
        }
        return bySlot;
    }

    private static byte[] pick(byte[] bytes, int width, List<Integer> rows) {
        ByteBuffer picked = ByteBuffer.allocate(rows.size() * width);
        rows.forEach(row -> picked.put(bytes, row * width, width));
        return picked.array();
    }

    private Optional<Digest> leaf() {
        if (salt.isEmpty()) {
            return Optional.of(Page.leaf(Page.digest(Wire.encode(page)), amounts, verdicts));
        }
        return salt.get()
                .leaves()
                .map(leaves -> SaltedRows.source(this, salt.get().secrets(), leaves))
                .orElseGet(() -> Optional.of(SaltedRows.of(this).digest()));
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof ProvedPage that
                && page.equals(that.page)
                && salt.equals(that.salt)
                && Arrays.equals(amounts, that.amounts)
                && Arrays.equals(verdicts.orElse(null), that.verdicts.orElse(null))
                && path.equals(that.path);
    }

    @Override
    public int hashCode() {
        return page.hashCode();
    }
}
