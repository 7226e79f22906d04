package gavel.node.api;

import io.vertx.core.buffer.Buffer;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * Reads request bodies. Large ones share a budget and have a deadline, so that slow senders cannot fill the heap. Small
 * ones have neither, so those senders cannot crowd out a bid: the server bounds their number.
 */
final class Bodies {
    private static final int SMALL_BYTES = 4096;
    private static final int DEADLINE_MS = 30_000;

    private final int mostBytes;
    private final String limit;
    private final Semaphore budget;

    /** @param limit the rule that a larger body breaks */
    Bodies(int mostBytes, String limit, int budgetBytes) {
        this.mostBytes = mostBytes;
        this.limit = limit;
        this.budget = new Semaphore(budgetBytes);
    }

    /** Call it before the route leaves its event loop, where {@code then} runs too. */
    void read(Request request, Consumer<byte[]> then) {
        Reading reading = new Reading(request);
        request.http()
                .request()
                .handler(reading::add)
                .exceptionHandler(_ -> reading.stop())
                .endHandler(_ -> {
                    if (reading.stop()) {
                        request.guard(() -> then.accept(reading.body.getBytes()));
                    }
                });
    }

    private final class Reading {
        private final Request request;
        private final Buffer body = Buffer.buffer();
        private Runnable cancelDeadline = () -> {};
        private int charged;
        private boolean stopped;

        Reading(Request request) {
            this.request = request;
        }

        void add(Buffer part) {
            if (stopped) {
                return;
            }
            int size = body.length() + part.length();
            if (size > mostBytes) {
                refuse(Problem.Kind.TOO_LARGE, limit);
            } else if (size <= SMALL_BYTES) {
                body.appendBuffer(part);
            } else if (budget.tryAcquire(size - charged)) {
                if (charged == 0) {
                    cancelDeadline = request.after(
                            DEADLINE_MS, () -> refuse(Problem.Kind.TOO_SLOW, "a body must arrive within 30 seconds"));
                }
                charged = size;
                body.appendBuffer(part);
            } else {
                refuse(Problem.Kind.BUSY, "too many large requests are arriving");
            }
        }

        /** Returns whether it was still reading. */
        boolean stop() {
            if (stopped) {
                return false;
            }
            stopped = true;
            cancelDeadline.run();
            budget.release(charged);
            return true;
        }

        private void refuse(Problem.Kind kind, String detail) {
            if (stop()) {
                request.fail(new Problem(kind, detail));
            }
        }
    }
}
