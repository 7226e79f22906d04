package gavel.core.intake;

import gavel.core.host.Host;
import gavel.core.host.Threshold;
import gavel.core.receipt.ClientRequest;
import java.util.function.ObjLongConsumer;

/**
 * Entries whose clients were sent elsewhere, because this lane was stuck, cut off or starting. When that ends they have their
 * places again, since their clients may not be back before the close.
 *
 * <p>It keeps all that were waiting when the trouble began. Of those that come later, it keeps only what a client asks this
 * one validator to keep. If all that it tries did so, their copies would flood the first moments.
 */
final class KeptPlaces {
    private final OldestFirst kept = new OldestFirst();
    private final Host host;

    KeptPlaces(Host host) {
        this.host = host;
    }

    /** Says whether it has kept the entry. The caller still answers its client. */
    boolean keep(Arrival arrival) {
        boolean keeps = kept.hasRoomFor(arrival.source(), kept.size(), host.threshold(Threshold.WAITING));
        if (keeps) {
            kept.add(arrival);
        }
        return keeps;
    }

    boolean isEmpty() {
        return kept.size() == 0;
    }

    /** Each comes as if it arrived now, with the time at which it did. */
    void release(ObjLongConsumer<Arrival> each) {
        long nowNs = host.monotonicNs();
        kept.drain(it -> {
            ClientRequest nobody = new ClientRequest(1, it.source().connection(), _ -> {});
            each.accept(
                    new Arrival(it.entry(), it.leaf(), it.slot(), it.source(), nobody.seat(0), nowNs, false),
                    it.arrivedNs());
        });
    }
}
