package gavel.node.api;

import gavel.node.port.Caller;
import gavel.node.port.Incoming;
import gavel.node.watch.Overload;
import java.io.ByteArrayOutputStream;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Reads request bodies. Large ones share a budget and have a deadline, so that slow senders cannot fill the heap. When
 * the budget is spent, the body that has been arriving for longest gives way, and a stranger's first, so they cannot
 * keep out a quick sender either. Small ones have neither limit: the server bounds their number. A body that has arrived
 * is charged to its connection.
 */
final class Bodies {
    private static final int SMALL_BYTES = 4096;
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
        private ByteArrayOutputStream body = new ByteArrayOutputStream(0);
        private Runnable cancelDeadline = () -> {};
        private int charged;
        private boolean isStrangers;
        private boolean stopped;

        Reading(Request request, Consumer<byte[]> then) {
            this.then = then;
            this.request = request;
        }

        @Override
        public void add(byte[] part) {
            if (stopped) {
                return;
            }
            int size = body.size() + part.length;
            if (size > mostBytes) {
                refuse(new Problem(Problem.Kind.TOO_LARGE, limit));
            } else if (size <= SMALL_BYTES) {
                body.writeBytes(part);
            } else {
                if (charged == 0) {
                    isStrangers = request.caller().isStranger();
                    cancelDeadline = request.after(
                            DEADLINE_MS,
                            () -> refuse(new Problem(Problem.Kind.TOO_SLOW, "a body must arrive within 30 seconds")));
                }
                charge(this, size - charged);
                charged = size;
                body.writeBytes(part);
            }
        }

        @Override
        public void end() {
            byte[] whole = body.toByteArray();
            if (stop()) {
                request.incoming().charge().add(whole.length);
                request.guard(() -> then.accept(whole));
            }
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
            body = new ByteArrayOutputStream(0);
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
