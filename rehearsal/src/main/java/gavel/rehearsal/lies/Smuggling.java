package gavel.rehearsal.lies;

import gavel.core.host.Peer;
import gavel.core.host.Threshold;
import gavel.core.message.LaneMessage;
import gavel.core.message.Message;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Puts the badly signed entries that its core refuses in a {@link SmugglersLane}, and gives {@link FalseWord} for every
 * lane. It is for a real process, where clients' requests do not pass through the host, and for a day of one auction.
 */
final class Smuggling implements Deceit {
    /** The core must have no hook for a liar, so its verdicts on arriving entries are read by name. */
    private static final String VERDICT = "gavel.core.intake.EntryQueue$Verdict";

    /** With jobs this small, a lone entry gets one. Otherwise a core that keeps up checks all on its own thread, unseen. */
    private static final int SMALL_JOB = 8;

    private final Forger forger;
    private @Nullable SmugglersLane lane;

    Smuggling(Forger forger) {
        this.forger = forger;
    }

    @Override
    public void hear(Peer from, Message message) {
        new FalseWord(forger).hear(from, message);
        if (message instanceof LaneMessage.Tick tick) {
            lane = lane == null ? new SmugglersLane(forger, tick.auction()) : lane;
            lane.hear(tick);
        }
    }

    @Override
    public int threshold(Threshold threshold, int usual) {
        return threshold == Threshold.CHECK_JOB ? SMALL_JOB : usual;
    }

    @Override
    public void worked(Object result) {
        if (lane != null && result instanceof List<?> items) {
            for (Object item : items) {
                if (item.getClass().getName().equals(VERDICT)
                        && part(item, "flaw").equals(Optional.of(Reason.BAD_SIGNATURE))) {
                    lane.add((Entries) part(part(item, "arrival"), "entry"));
                }
            }
        }
    }

    private static Object part(Object record, String name) {
        try {
            Method accessor = record.getClass().getMethod(name);
            accessor.setAccessible(true);
            return accessor.invoke(record);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("the core's verdicts have changed", e);
        }
    }
}
