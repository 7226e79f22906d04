package gavel.node.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;

/**
 * Writes a day's batches at the rush's peak rate, each followed by a vote's wait for the sync. Its argument is a new
 * folder on the disk to measure.
 */
final class StoreBenchmark {
    private static final int LANES = 21;
    private static final int BATCHES_PER_SECOND = 20 * LANES;
    private static final int BATCH_BYTES = 53_000 * 326 / BATCHES_PER_SECOND;
    private static final int BATCHES = 1_500_000 * 326 / BATCH_BYTES;

    private StoreBenchmark() {}

    static void main(String[] args) throws IOException, InterruptedException {
        long[] waitsNs = new long[BATCHES];
        CountDownLatch unsynced = new CountDownLatch(BATCHES);
        byte[] batch = new byte[BATCH_BYTES];
        new Random(1).nextBytes(batch);
        try (var store =
                new DiskStore(new Database(Path.of(args[0])), Runnable::run, Throwable::printStackTrace, _ -> {})) {
            Duration cpu = cpu();
            long startNs = System.nanoTime();
            for (int i = 0; i < BATCHES; i++) {
                int number = i;
                long dueNs = startNs + i * 1_000_000_000L / BATCHES_PER_SECOND;
                while (System.nanoTime() < dueNs) {
                    LockSupport.parkNanos(dueNs - System.nanoTime());
                }
                store.put(key(1, i % LANES, i / LANES), batch);
                store.put(key(2, i % LANES, 0), new byte[1_200]);
                store.afterSync(() -> {
                    waitsNs[number] = System.nanoTime() - dueNs;
                    unsynced.countDown();
                });
            }
            unsynced.await();
            Arrays.sort(waitsNs);
            System.out.printf(
                    "wait for sync: median %.1f ms, 99%% %.1f, 99.9%% %.1f; CPU %.1f s; %s%n",
                    waitsNs[BATCHES / 2] / 1e6,
                    waitsNs[BATCHES * 99 / 100] / 1e6,
                    waitsNs[BATCHES * 999 / 1000] / 1e6,
                    cpu().minus(cpu).toMillis() / 1e3,
                    Files.readAllLines(Path.of("/proc/self/io")).get(1));
        }
    }

    private static byte[] key(int table, int lane, int number) {
        return ByteBuffer.allocate(12).putInt(table).putInt(lane).putInt(number).array();
    }

    private static Duration cpu() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }
}
