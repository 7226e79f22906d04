package gavel.rehearsal.traders;

import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.client.clock.Moment;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Arrival;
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
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One instruction as a checked request, which reads before and after it sends. */
final class Checked implements Caller {
    private static final Logger LOG = LoggerFactory.getLogger(Checked.class);

    /** A cold command is timely if it is due so long before the close. */
    private static final Duration LONG = Duration.ofSeconds(2);

    private final Arrival arrival;
    private final Map<String, Long> msUntil = new LinkedHashMap<>();
    private Digest slot = Digest.ZERO;

    private Checked(Arrival arrival) {
        this.arrival = arrival;
    }

    /** Blocks until it has its answer. */
    static Told give(AccountFolder folder, Supplier<Bids> find, Instruction instruction) {
        Checked command = new Checked(folder.arrive());
        Told told = command.send(find, instruction);
        if (command.passed("answer").compareTo(LONG) > 0) {
            LOG.warn(
                    "row {}, due at {} ms, ended {} {}. Its steps in ms: {}",
                    instruction.bid().row(),
                    instruction.bid().atMs(),
                    told.answer(),
                    told.reason(),
                    command.msUntil);
        }
        return told;
    }

    private Duration passed(String step) {
        Duration age = arrival.given().until(Moment.now());
        msUntil.put(step, age.toMillis());
        return age;
    }

    @Override
    public Arrival arrival() {
        return arrival;
    }

    @Override
    public void stored(List<Digest> slots) {
        var _ = passed("stored");
        slot = slots.isEmpty() ? Digest.ZERO : slots.getFirst();
    }

    private Told send(Supplier<Bids> find, Instruction instruction) {
        Request request = instruction.bid().withdraws()
                ? new Request.Withdraw(List.of(BidName.onLine(instruction.lot(), instruction.line())))
                : new Request.Place(List.of(instruction.wish()));
        try (arrival) {
            Bids bids = NotSent.retrying(Futures.PATIENCE, find);
            var _ = passed("read");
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
