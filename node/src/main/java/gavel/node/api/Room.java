package gavel.node.api;

import gavel.node.port.Charge;
import gavel.node.watch.Overload;
import java.util.function.LongConsumer;

/** Memory for one step of a request, which is charged to its connection before it is used. For one thread at a time. */
final class Room implements LongConsumer, AutoCloseable {
    private final Charge charge;
    private long bytes;

    Room(Charge charge) {
        this.charge = charge;
    }

    /** Makes it at least so large, or throws a {@link Problem}. */
    @Override
    public void accept(long wanted) {
        if (wanted > bytes) {
            if (!charge.reserve(wanted - bytes)) {
                throw Problem.busy(Overload.MEMORY, "it has no memory for that now");
            }
            bytes = wanted;
        }
    }

    void shrinkTo(long left) {
        if (left < bytes) {
            charge.add(left - bytes);
            bytes = left;
        }
    }

    /** Gives it back, which the request's end does too. */
    @Override
    public void close() {
        shrinkTo(0);
    }
}
