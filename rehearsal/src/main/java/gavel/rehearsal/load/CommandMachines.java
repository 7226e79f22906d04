package gavel.rehearsal.load;

import com.sun.management.UnixOperatingSystemMXBean;
import gavel.client.Client;
import gavel.client.Network;
import gavel.node.host.Niceness;
import gavel.protocol.Cluster;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Stands in for the machines of traders' commands. A real command's handshakes use no other trader's processor or files.
 * So here they have event loops that yield to all other work, and half of the files that the process has left.
 */
final class CommandMachines implements AutoCloseable {
    private static final int NICENESS = 10;

    private final Network network;
    private final Semaphore places;

    CommandMachines(Cluster cluster) {
        int loops = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 4);
        network = new Network(cluster, loops);
        places = new Semaphore(Math.clamp(freeFiles() / 2 / cluster.size(), 1, Integer.MAX_VALUE), true);
        CompletableFuture.runAsync(() -> startYielding(network, loops), Thread.ofPlatform()::start)
                .join();
    }

    /** Runs a command with a new client. Returns false if there was no place for it in time. */
    boolean run(Duration patience, Consumer<Client> command) {
        if (!takePlace(patience)) {
            return false;
        }
        try (Client fresh = network.client()) {
            command.accept(fresh);
            return true;
        } finally {
            places.release();
        }
    }

    @Override
    public void close() {
        network.close();
    }

    private boolean takePlace(Duration patience) {
        try {
            return places.tryAcquire(patience.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    /** A loop starts with its first task, and inherits the niceness of the thread that gave it. */
    private static void startYielding(Network network, int loops) {
        Niceness.raise(NICENESS);
        for (int loop = 0; loop < loops; loop++) {
            network.client().close();
        }
    }

    private static long freeFiles() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? unix.getMaxFileDescriptorCount() - unix.getOpenFileDescriptorCount()
                : Long.MAX_VALUE;
    }
}
