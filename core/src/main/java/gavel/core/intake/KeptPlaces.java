package gavel.core.intake;

import gavel.core.host.Host;
import gavel.core.host.Threshold;
import gavel.core.receipt.ClientRequest;
import java.util.function.Consumer;

/**
 * Entries that were turned away for a lost quorum or a start. When that ends they go ahead of newer ones, since their clients
 * may not be back before the close.
 *
 * <p>The clients are not held, because this validator may be cut off alone. Each asks only one validator to keep an entry. If all
 * that it tries did so, their copies would flood the first moments.
 */
final class KeptPlaces {
    private final OldestFirst kept = new OldestFirst();
    private final Host host;

    KeptPlaces(Host host) {
        this.host = host;
    }

    /** Says whether it has kept the entry. The caller still answers its client. */
    boolean keep(Arrival arrival) {
        boolean keeps = arrival.seat().asksToBeKept()
                && kept.hasRoomFor(arrival.source(), kept.size(), host.threshold(Threshold.WAITING));
        if (keeps) {
            kept.add(arrival);
        }
        return keeps;
    }

    boolean isEmpty() {
        return kept.size() == 0;
    }

    /** They come in their order, as if they arrived now. Their true ages would make the lanes wait for each other. */
    void release(Consumer<Arrival> each) {
        long nowNs = host.monotonicNs();
        kept.drain(it -> {
            ClientRequest nobody = new ClientRequest(1, it.source().connection(), _ -> {});
            each.accept(new Arrival(it.entry(), it.leaf(), it.slot(), it.source(), nobody.seat(0), nowNs, false));
        });
    }
}
