package gavel.node.watch;

import gavel.core.lane.ShardLimits;

/**
 * How a process's machine compares with the limit of a shard.
 *
 * @param entries how many its heap lets it take, which is at most that limit
 */
public record Capacity(int entries, int cores) {
    /** These open a full shard within 15 s. */
    public static final int CORES_NEEDED = 4;

    /** A machine that is sold as 4 GB has a little less, once its kernel has taken its part. */
    static final long MEMORY_NEEDED_BYTES = 3_750L << 20;

    static Capacity ofThisProcess() {
        Runtime jvm = Runtime.getRuntime();
        return new Capacity(ShardLimits.entriesIn(jvm.maxMemory()), jvm.availableProcessors());
    }

    public boolean suffices() {
        return entries >= ShardLimits.ENTRIES_PER_SHARD && cores >= CORES_NEEDED;
    }
}
