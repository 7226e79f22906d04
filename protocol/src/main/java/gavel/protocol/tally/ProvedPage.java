package gavel.protocol.tally;

import gavel.protocol.bid.Amounts;
import gavel.wire.Added;
import gavel.wire.Digest;
import gavel.wire.MerkleTree;
import gavel.wire.Wire;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A page with its amounts, and the path from both to its shard's root in the {@link Summary}.
 *
 * @param amounts eight bytes for each row: its cents, or -1 where there are none
 * @param verdicts a {@link Verdict} for each row, where the row and its amount do not give its status: on a divisible lot, and
 *     under a credit limit. A page with no rows has none
 */
public record ProvedPage(Page page, byte[] amounts, @Added Optional<byte[]> verdicts, MerkleTree.Path path) {
    static final int VERDICT_BYTES = 2 * Integer.BYTES + 1;

    /**
     * What became of one row.
     *
     * @param quantity 0 if it has none
     * @param status {@code LOST} for the winner of a lot that is sold whole, which only the result names
     */
    public record Verdict(int quantity, int filled, Status status) {}

    /** What follows the page in the encoding. */
    public record Rest(byte[] amounts, @Added Optional<byte[]> verdicts, MerkleTree.Path path) {}

    public ProvedPage {
        if (amounts.length != page.rows().size() * Long.BYTES) {
            throw new IllegalArgumentException("a page needs one amount for each row");
        }
        if (verdicts.filter(bytes ->
                        bytes.length == 0 || bytes.length != page.rows().size() * VERDICT_BYTES)
                .isPresent()) {
            throw new IllegalArgumentException("a page has one verdict for each row, or none at all");
        }
    }

    public ProvedPage(Page page, byte[] amounts, MerkleTree.Path path) {
        this(page, amounts, Optional.empty(), path);
    }

    /** Whether this is a page of the result that {@code trusted} sums up. The page itself says which. */
    public boolean isUnder(Summary trusted) {
        return page.shard() >= 0
                && page.shard() < trusted.revealed().size()
                && path.proves(
                        Page.leaf(Page.digest(Wire.encode(page)), amounts, verdicts),
                        trusted.revealed().get(page.shard()));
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

    /** The slot's row. That of a commit is its set's first. */
    public Optional<RevealedRow> row(LotResult lot, Digest slot) {
        return IntStream.range(0, page.rows().size())
                .filter(at -> page.rows().get(at).slots().anyMatch(slot::equals))
                .mapToObj(at -> rows(lot).get(at))
                .findFirst();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof ProvedPage that
                && page.equals(that.page)
                && Arrays.equals(amounts, that.amounts)
                && Arrays.equals(verdicts.orElse(null), that.verdicts.orElse(null))
                && path.equals(that.path);
    }

    @Override
    public int hashCode() {
        return page.hashCode();
    }
}
