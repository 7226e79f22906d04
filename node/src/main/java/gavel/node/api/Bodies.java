package gavel.node.api;

import gavel.node.port.Caller;
import gavel.node.port.Incoming;
import gavel.node.watch.Overload;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Reads request bodies. Large ones share a budget and have a deadline, so that slow senders cannot fill the heap. When
 * the budget is spent, the body that has been arriving for longest gives way, and a stranger's first, so they cannot
 * keep out a quick sender either. Small ones have neither limit: the server bounds their number. Each is also charged to its
 * connection as it grows.
 */
final class Bodies {
    private static final int SMALL_BYTES = 4096;
    private static final byte[] NOTHING = {};
    private static final int DEADLINE_MS = 30_000;

    private final int mostBytes;
    private final String limit;
    private final long budgetBytes;
    /** The bytes of each large body that is arriving, oldest first. */
    private final SequencedMap<Reading, Integer> charges = new LinkedHashMap<>();

    private final SequencedSet<Reading> ofStrangers = new LinkedHashSet<>();
    private long chargedBytes;
    private long strangersBytes;

    /** @param limit the rule that a larger body breaks */
    Bodies(int mostBytes, String limit, int budgetBytes) {
        this.mostBytes = mostBytes;
        this.limit = limit;
        this.budgetBytes = budgetBytes;
    }

    /** Call it before the route leaves its event loop, where {@code then} runs too. */
    void read(Request request, Consumer<byte[]> then) {
        request.incoming().readBody(new Reading(request, then));
    }

    private synchronized void charge(Reading reading, int bytes) {
        charges.merge(reading, bytes, Integer::sum);
        chargedBytes += bytes;
        if (reading.isStrangers) {
            ofStrangers.add(reading);
            strangersBytes += bytes;
        }
        while (chargedBytes > budgetBytes) {
            Reading oldest = Caller.strangersGiveWay(strangersBytes, budgetBytes)
                    ? ofStrangers.getFirst()
                    : charges.firstEntry().getKey();
            release(oldest);
            oldest.request.onLoop(
                    () -> oldest.refuse(Problem.busy(Overload.LARGE_BODIES, "too many large requests are arriving")));
        }
    }

    private synchronized void release(Reading reading) {
        int bytes = Objects.requireNonNullElse(charges.remove(reading), 0);
        chargedBytes -= bytes;
        strangersBytes -= ofStrangers.remove(reading) ? bytes : 0;
    }

    private final class Reading implements Incoming.BodyReader {
        private final Request request;
        private final Consumer<byte[]> then;
        private final Room room;
        private byte[] body = NOTHING;
        private int size;
        private Runnable cancelDeadline = () -> {};
        private int charged;
        private boolean isStrangers;
        private boolean stopped;

        Reading(Request request, Consumer<byte[]> then) {
            this.then = then;
            this.request = request;
            this.room = request.room();
        }

        @Override
        public void add(byte[] part) {
            if (stopped) {
                return;
            }
            int total = size + part.length;
            if (total > mostBytes) {
                refuse(new Problem(Problem.Kind.TOO_LARGE, limit));
                return;
            }
            if (total > SMALL_BYTES) {
                if (charged == 0) {
                    isStrangers = request.caller().isStranger();
                    cancelDeadline = request.after(
                            DEADLINE_MS,
                            () -> refuse(new Problem(Problem.Kind.TOO_SLOW, "a body must arrive within 30 seconds")));
                }
                charge(this, total - charged);
                charged = total;
            }
            if (total <= body.length || resize(Math.clamp(2L * body.length, total, mostBytes))) {
                System.arraycopy(part, 0, body, size, part.length);
                size = total;
            }
        }

        @Override
        public void end() {
            if (!stopped && (size == body.length || resize(size))) {
                byte[] whole = body;
                stop();
                request.guard(() -> then.accept(whole));
            }
        }

        /** Returns false if it has refused the request. */
        private boolean resize(int length) {
            try {
                room.accept((long) body.length + length);
            } catch (Problem noRoom) {
                refuse(noRoom);
                return false;
            }
            body = Arrays.copyOf(body, length);
            room.shrinkTo(length);
            return true;
        }

        @Override
        public void abandon() {
            stop();
        }

        /** Returns whether it was still reading. */
        private boolean stop() {
            if (stopped) {
                return false;
            }
            stopped = true;
            cancelDeadline.run();
            // The request may stay open for long, and these bytes are no longer in the budget.
            body = NOTHING;
            if (charged > 0) {
                release(this);
            }
            return true;
        }

        private void refuse(Problem problem) {
            if (stop()) {
                request.fail(problem);
            }
        }
    }
}
