package gavel.rehearsal.cluster;

import java.util.List;
import java.util.Set;

/**
 * The faults that act inside a process. Its supervisor writes them to its standard input, one JSON line per change.
 *
 * @param forgettingsMs for each {@code forget} so far, how long a connection had to have been idle
 */
record Handicap(
        long skewMs,
        long extraSyncMs,
        long lostIn1000,
        Set<Integer> unheard,
        Set<Integer> hungFrom,
        boolean silent,
        Set<String> lies,
        List<Long> forgettingsMs) {
    static final Handicap NONE = lying(Set.of());

    static Handicap lying(Set<String> lies) {
        return new Handicap(0, 0, 0, Set.of(), Set.of(), false, lies, List.of());
    }
}
