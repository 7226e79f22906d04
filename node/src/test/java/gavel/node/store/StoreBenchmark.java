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
 * Stores a batch for each lane and waits for one sync, so many times a second. Its arguments are a folder on the disk to
 * measure, the syncs a second, the bytes a second and the seconds. The rush's peak is 100, 20000000.
 */
final class StoreBenchmark {
    private static final int LANES = 21;

    private StoreBenchmark() {}

    static void main(String[] args) throws IOException, InterruptedException {
        int syncsPerSecond = Integer.parseInt(args[1]);
        byte[] batch = new byte[Integer.parseInt(args[2]) / syncsPerSecond / LANES];
        int syncs = syncsPerSecond * Integer.parseInt(args[3]);
        long[] waitsNs = new long[syncs];
        CountDownLatch unsynced = new CountDownLatch(syncs);
        new Random(1).nextBytes(batch);
        try (var store =
                new DiskStore(new Database(Path.of(args[0])), Runnable::run, Throwable::printStackTrace, _ -> {})) {
            store.prepareLog();
            while (Files.size(Path.of(args[0], WriteLog.FILE)) < WriteLog.STANDARD_BYTES) {
                Thread.sleep(100);
            }
            Duration cpu = cpu();
            long startNs = System.nanoTime();
            for (int i = 0; i < syncs; i++) {
                int number = i;
                long dueNs = startNs + i * 1_000_000_000L / syncsPerSecond;
                while (System.nanoTime() < dueNs) {
                    LockSupport.parkNanos(dueNs - System.nanoTime());
                }
                long askedNs = System.nanoTime();
                for (int lane = 0; lane < LANES; lane++) {
                    store.append(key(1, lane, number), batch);
                }
                store.put(key(2, 0, 0), new byte[8_000]);
                store.afterSync(() -> {
                    waitsNs[number] = System.nanoTime() - askedNs;
                    unsynced.countDown();
                });
            }
            unsynced.await();
            Arrays.sort(waitsNs);
            System.out.printf(
                    "wait for sync: median %.2f ms, 90%% %.2f, 99%% %.2f; CPU %d us a sync; %s%n",
                    waitsNs[syncs / 2] / 1e6,
                    waitsNs[syncs * 9 / 10] / 1e6,
                    waitsNs[syncs * 99 / 100] / 1e6,
                    cpu().minus(cpu).toNanos() / 1_000 / syncs,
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
