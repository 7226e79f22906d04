package gavel.protocol.tally;

import gavel.protocol.bid.Amounts;
import gavel.wire.Digest;
import gavel.wire.MerkleTree;
import gavel.wire.Wire;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A page with its amounts, and the path from both to its shard's root in the {@link Summary}.
 *
 * @param amounts eight bytes for each row: its cents, or -1 where there are none
 */
public record ProvedPage(Page page, byte[] amounts, MerkleTree.Path path) {
    public ProvedPage {
        if (amounts.length != page.rows().size() * Long.BYTES) {
            throw new IllegalArgumentException("a page needs one amount for each row");
        }
    }

    /** Whether this is a page of the result that {@code trusted} sums up. The page itself says which. */
    public boolean isUnder(Summary trusted) {
        return page.shard() >= 0
                && page.shard() < trusted.revealed().size()
                && path.proves(
                        Page.leaf(Page.digest(Wire.encode(page)), amounts),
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
            Status status = won
                    ? Status.WON
                    : Status.unlessWon(row.standing(), row.deposit().cents(), amount);
            rows.add(new RevealedRow(
                    lot.lot(),
                    row.slot(),
                    row.account(),
                    Amounts.money(amount),
                    row.deposit(),
                    row.rank(),
                    row.replaces(),
                    status));
        }
        return rows;
    }

    public boolean holds(Digest slot) {
        return page.rows().stream().anyMatch(row -> row.slot().equals(slot));
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof ProvedPage that
                && page.equals(that.page)
                && Arrays.equals(amounts, that.amounts)
                && path.equals(that.path);
    }

    @Override
    public int hashCode() {
        return page.hashCode();
    }
}
