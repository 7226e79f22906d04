package gavel.node.host;

import gavel.core.host.Host.Priority;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/** Times a 1 ms urgent job, and its way back to the core thread, while background jobs of 20 ms fill every core. */
final class WorkersBenchmark {
    private static final int SAMPLES = 2_000;
    private static final long STEPS_PER_MS = 700_000;
    private static final LongAdder BACKGROUND_JOBS = new LongAdder();
    private static final LongAdder SINK = new LongAdder();

    private WorkersBenchmark() {}

    static void main() throws InterruptedException {
        try (Workers workers = new Workers(Runtime.getRuntime().availableProcessors());
                CoreThread core = new CoreThread(Throwable::printStackTrace)) {
            core.start(() -> {});
            for (int i = 0; i < 2 * workers.count(); i++) {
                keepBusy(workers);
            }
            long[] tookNs = new long[SAMPLES];
            long firstNs = System.nanoTime();
            for (int i = 0; i < SAMPLES; i++) {
                Thread.sleep(2);
                long startNs = System.nanoTime();
                CompletableFuture.runAsync(() -> {}, core)
                        .thenRunAsync(() -> spin(1), workers.at(Priority.URGENT))
                        .thenRunAsync(() -> {}, core)
                        .join();
                tookNs[i] = System.nanoTime() - startNs;
            }
            Arrays.sort(tookNs);
            System.out.printf(
                    "urgent job: median %.1f ms, 99%% %.1f, worst %.1f; background jobs a second: %.0f%n",
                    tookNs[SAMPLES / 2] / 1e6,
                    tookNs[SAMPLES * 99 / 100] / 1e6,
                    tookNs[SAMPLES - 1] / 1e6,
                    BACKGROUND_JOBS.sum() * 1e9 / (System.nanoTime() - firstNs));
        }
    }

    private static void keepBusy(Workers workers) {
        workers.at(Priority.BACKGROUND).execute(() -> {
            spin(20);
            BACKGROUND_JOBS.increment();
            keepBusy(workers);
        });
    }

    private static void spin(int ms) {
        long value = 1;
        for (long step = 0; step < ms * STEPS_PER_MS; step++) {
            value = value * 6364136223846793005L + step;
        }
        SINK.add(value);
    }
}
