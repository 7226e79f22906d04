package gavel.sim.cast;

import gavel.crypto.tdh2.Ciphertext;
import gavel.protocol.Listing;
import gavel.protocol.bid.Amounts;
import gavel.protocol.bid.Prepared;
import gavel.protocol.bid.Sealer;
import gavel.sim.world.Agenda;
import gavel.wire.Digest;
import java.util.List;
import java.util.Map;

/** One auction, with all that anyone will try to put into it. */
public record Sale(
        Digest id,
        Listing listing,
        List<Reserve> reserves,
        List<Bid> bids,
        List<Sealer.Bidder> bidders,
        Map<Bid, Linkable> linkable) {
    /** A sound entry as its sender holds it, before it has a link. */
    public record Linkable(Prepared entry, boolean writeOnly, Sealer.Bidder bidder) {}

    /**
     * A lot's reserve, with the amount that only the simulator knows.
     *
     * @param cents {@link Amounts#UNOPENABLE} if it was not sealed for its lot
     */
    public record Reserve(Ciphertext sealed, long cents) {}

    /** The close on the agenda's time scale. */
    public long closesAtNs() {
        return listing.closeNs() - Agenda.EPOCH_NS;
    }

    @Override
    public String toString() {
        return listing.name();
    }
}
