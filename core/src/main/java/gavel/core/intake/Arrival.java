package gavel.core.intake;

import gavel.core.receipt.ClientRequest;
import gavel.core.room.Source;
import gavel.protocol.bid.Entries;
import gavel.wire.Digest;
import java.util.List;

/**
 * One entry from a client.
 *
 * @param hasWaited whether it has already waited in vain for a receipt from another lane
 */
record Arrival(
        Entries entry,
        Digest leaf,
        Digest slot,
        Source source,
        ClientRequest.Seat seat,
        long arrivedNs,
        boolean hasWaited) {
    static Entries entries(List<Arrival> arrivals) {
        return Entries.concat(arrivals.stream().map(Arrival::entry).toList());
    }
}
