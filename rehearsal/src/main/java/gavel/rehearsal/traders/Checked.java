package gavel.rehearsal.traders;

import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.client.clock.Moment;
import gavel.client.trader.BidName;
import gavel.client.trader.Bids;
import gavel.client.trader.Caller;
import gavel.client.trader.NotSent;
import gavel.client.trader.NothingSent;
import gavel.client.trader.Outcome;
import gavel.client.trader.OwnBid;
import gavel.client.trader.Progress;
import gavel.client.trader.Request;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** One instruction as a checked request, which reads before and after it sends. */
final class Checked implements Caller {
    private final Moment given = Moment.now();
    private Digest slot = Digest.ZERO;

    private Checked() {}

    /** Blocks until it has its answer. */
    static Told give(Supplier<Bids> find, Instruction instruction) {
        return new Checked().send(find, instruction);
    }

    @Override
    public Moment given() {
        return given;
    }

    @Override
    public void stored(List<Digest> slots) {
        slot = slots.isEmpty() ? Digest.ZERO : slots.getFirst();
    }

    private Told send(Supplier<Bids> find, Instruction instruction) {
        Request request = instruction.bid().withdraws()
                ? new Request.Withdraw(List.of(BidName.onLine(instruction.lot(), instruction.line())))
                : new Request.Place(List.of(instruction.wish()));
        try {
            Bids bids = NotSent.retrying(Futures.PATIENCE, find);
            return told(NotSent.retrying(
                            Futures.PATIENCE, () -> bids.send(request, Instruction.CONSENT, Progress.NONE, this))
                    .rows()
                    .getFirst());
        } catch (NothingSent | ClusterException e) {
            return Told.of(e);
        }
    }

    private Told told(Outcome.Row row) {
        Optional<OwnBid> own = row.bid().filter(bid -> bid.slot().equals(slot));
        return switch (row.verdict()) {
            case DONE -> slot.equals(Digest.ZERO) ? Told.STOOD : Told.saved(slot, own.flatMap(OwnBid::rank));
            case UNCONFIRMED, OVERRIDDEN, WAITING -> Told.unconfirmed(slot);
            case REFUSED, LEFT_OUT -> Told.refused(slot);
        };
    }
}
