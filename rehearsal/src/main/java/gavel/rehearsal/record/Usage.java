package gavel.rehearsal.record;

import java.util.Map;
import java.util.NavigableMap;

/**
 * What one validator process used, over all of its restarts.
 *
 * @param cpuMsByTime CPU time since the first bid, at moments from the close onwards
 */
public record Usage(int validator, int shard, NavigableMap<Long, Long> cpuMsByTime, long peakMemoryMb, int crashes) {
    /** CPU time up to the first sample at or after {@code atMs}, so never too little. */
    public long cpuMsBy(long atMs) {
        Map.Entry<Long, Long> sample = cpuMsByTime.ceilingEntry(atMs);
        sample = sample == null ? cpuMsByTime.lastEntry() : sample;
        return sample == null ? 0 : sample.getValue();
    }
}
