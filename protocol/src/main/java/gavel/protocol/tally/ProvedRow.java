package gavel.protocol.tally;

import gavel.protocol.Cluster;
import gavel.wire.Digest;
import java.util.Map;
import java.util.Optional;

/** Proof of what became of a slot. For an entry in a lane's last batch, it is the receipt. */
public record ProvedRow(ProvedLot lot, ProvedPage page) {
    /** The slot's row, or nothing if this does not prove one. */
    public Optional<RevealedRow> verify(Cluster cluster, Digest auction, Digest slot) {
        return lot.verify(cluster, auction) ? under(lot.summary(), slot) : Optional.empty();
    }

    /** The cheap half of {@link #verify}, for a reader that has already verified {@code trusted}. */
    public Optional<RevealedRow> under(Summary trusted, Digest slot) {
        return Optional.ofNullable(rowsUnder(trusted).get(slot));
    }

    /** The same for every slot that it proves. */
    public Map<Digest, RevealedRow> rowsUnder(Summary trusted) {
        if (!lot.isUnder(trusted) || page.page().lot() != lot.lot() || !page.hasRowsUnder(trusted)) {
            return Map.of();
        }
        return page.bySlot(lot.result());
    }
}
