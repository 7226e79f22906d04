package gavel.rehearsal.cluster;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.UnixOperatingSystemMXBean;
import gavel.client.policy.Upkeep;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.function.Consumer;

/**
 * What a machine has for a rehearsal. A day is refused only if it lacks what the day is sure to take. If it lacks what
 * the day may take, the day runs, after a note that says so.
 *
 * @param memoryMb all of it, with swap, because other programs may give theirs back
 * @param openFiles how many this process has open, of at most {@code mostFiles}
 */
public record Resources(long memoryMb, long openFiles, long mostFiles) {
    /** With no bids, a validator takes more than this. journal/one-machine.md has the runs behind these figures. */
    private static final long LEAST_PROCESS_MB = 200;

    /** Of the heap that a validator is given for its bids, it touches this much even with no warm-up. */
    private static final long FILLED_PERCENT = 87;

    /** What a busy validator takes beside its heap. */
    private static final long BESIDE_HEAP_MB = 400;

    private static final long GENERATOR_MB = 400;
    private static final long GENERATOR_BYTES_PER_BID = 4_000;

    public static Resources here() {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        long memoryMb = (system.getTotalMemorySize() + Math.max(0, system.getTotalSwapSpaceSize())) >> 20;
        return system instanceof UnixOperatingSystemMXBean unix
                ? new Resources(memoryMb, unix.getOpenFileDescriptorCount(), unix.getMaxFileDescriptorCount())
                : new Resources(memoryMb, 0, Long.MAX_VALUE);
    }

    /** {@code jvmFlags} are those that a person added to {@link JvmSizing}'s. */
    public void requireMemory(int validators, int shards, long bids, List<String> jvmFlags, Consumer<String> note) {
        int processes = validators * shards;
        long bidsPerProcess = bids / shards;
        long heapMb = JvmSizing.heapMb(bidsPerProcess, jvmFlags);
        long filledMb = Math.min(heapMb, JvmSizing.bidsMb(bidsPerProcess)) * FILLED_PERCENT / 100;
        long generatorMb = GENERATOR_MB + ((bids * GENERATOR_BYTES_PER_BID) >> 20);
        long leastMb = generatorMb + processes * (LEAST_PROCESS_MB + filledMb);
        long mostMb = generatorMb + processes * (heapMb + BESIDE_HEAP_MB);
        String sizes =
                "%d validator processes with %,d bids each, and their load, take %.1f to %.1f GB of memory. This machine has %.1f GB"
                        .formatted(processes, bidsPerProcess, leastMb / 1024.0, mostMb / 1024.0, memoryMb / 1024.0);
        if (memoryMb < leastMb) {
            throw new IllegalArgumentException(sizes
                    + ". Make a day with a lower --scale or fewer --validators,"
                    + " or spread this one over several machines with 'gavel rehearse prepare'");
        }
        if (memoryMb < mostMb) {
            note.accept(sizes + ". If it runs out, the system will kill some of them.");
        }
    }

    /** For a day on which each account has its own connections. */
    public void requireFiles(int accounts, int validators, int quorum, Consumer<String> note) {
        int kept = Upkeep.nearAClose(validators - quorum);
        long least = openFiles + (long) accounts * kept;
        // A client dials one more when all of those are silent.
        long most = openFiles + (long) accounts * Math.min(kept + 1, validators);
        String sizes = "%,d accounts with their own connections take %,d to %,d open files, and the limit is %,d"
                .formatted(accounts, least, most, mostFiles);
        if (mostFiles < least) {
            throw new IllegalArgumentException(sizes
                    + ". Raise it with 'ulimit -n %d', make a day with a lower --scale, or leave out --own-connections"
                            .formatted(most));
        }
        if (mostFiles < most) {
            note.accept(sizes + ". If validators are slow or dead, bids may be missed for want of files.");
        }
    }
}
