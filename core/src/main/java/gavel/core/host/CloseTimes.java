package gavel.core.host;

import gavel.protocol.Listing;
import gavel.protocol.ledger.Ledger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** How long after each recent close this process reached each step, for its operator. Nothing is decided by it. */
public final class CloseTimes {
    /** In their usual order. The rows are hashed beside the opening. */
    public enum Step {
        /** It has stopped voting in the lanes. */
        SEAL,
        /** It has sent its report. */
        REPORT,
        /** It has an attested cut of its shard, made from a quorum's reports. */
        REPORTS,
        CLOSE_ENTRY,
        /** It holds every batch in its shard's cut, with the signatures checked. */
        BATCHES,
        /** It knows which bids in the cut are heads. */
        HEADS,
        /** It has ranked the cut and hashed the rows. */
        ROWS,
        /** It has a combination of every chunk. */
        COMBINED,
        /** It has a quorum's word that its shard's cut is combined. */
        HELD,
        UNLOCK,
        /** It has opened the blinds. */
        BLINDS,
        /** It has opened every head. */
        KEYS,
        /** It has every amount in its shard's cut. */
        AMOUNTS,
        /** It has signed the result or, outside the first shard, its tally. */
        VOTE,
        /** It serves the result. */
        RESULT,
        /** Its rows are on disk. */
        STORED,
        SETTLEMENT;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** The heads that are in stored combinations, and those of which this process has made shares. Links make some needless. */
    public record Work(long combined, long shared) {
        public static final Work NONE = new Work(0, 0);
    }

    /** What an opening had to do, and how much it had done by the close and by its last combination. */
    public record Load(long entries, long unlinked, Work byTheClose, Work inAll) {
        @Override
        public String toString() {
            return String.format(
                    Locale.ROOT,
                    "%d entries, %d heads and withdrawals; combined %d by the close and %d in all; shared %d and %d",
                    entries,
                    unlinked,
                    byTheClose.combined,
                    inAll.combined,
                    byTheClose.shared,
                    inAll.shared);
        }
    }

    /**
     * One auction's steps so far, by this process's clock.
     *
     * @param cpu the processor time that the process had used by each
     */
    public record Times(
            String auction, long closeNs, Map<Step, Duration> steps, Map<Step, Duration> cpu, Optional<Load> load) {
        public boolean isOfSameAuction(Times other) {
            return closeNs == other.closeNs && auction.equals(other.auction);
        }

        /** The processor time from the first step to each. */
        public String cpuMs() {
            return list(cpu, Collections.min(cpu.values()));
        }

        @Override
        public String toString() {
            return list(steps, Duration.ZERO);
        }

        private static String list(Map<Step, Duration> times, Duration from) {
            return times.entrySet().stream()
                    .map(step ->
                            step.getKey() + " " + step.getValue().minus(from).toMillis())
                    .collect(Collectors.joining(", "));
        }
    }

    /** All that can be under way together, and as many that have just settled. */
    private static final int KEPT = 2 * Ledger.MAX_UNSETTLED;

    private final Host host;

    /** By close, and for one close in the order in which they were first reached. */
    private volatile List<Times> recent = List.of();

    CloseTimes(Host host) {
        this.host = host;
    }

    /** Safe from any thread. */
    public Optional<Times> latest() {
        return recent.reversed().stream().findFirst();
    }

    /** Those of the latest few closes, oldest first. Safe from any thread. */
    public List<Times> recent() {
        return recent;
    }

    /** Notes the time, unless this step has one. */
    public void reach(Listing listing, Step step) {
        reach(listing, step, Optional.empty());
    }

    public void reach(Listing listing, Step step, Optional<Load> load) {
        List<Times> next = new ArrayList<>(recent);
        Times blank = new Times(listing.name(), listing.closeNs(), Map.of(), Map.of(), Optional.empty());
        Times known = next.stream().filter(blank::isOfSameAuction).findFirst().orElse(blank);
        if (known.steps().containsKey(step)) {
            return;
        }

        if (known.steps().isEmpty()) {
            next.add(known);
        }
        next.set(
                next.indexOf(known),
                new Times(
                        known.auction(),
                        known.closeNs(),
                        with(known.steps(), step, host.wallNs() - listing.closeNs()),
                        with(known.cpu(), step, host.cpuNs()),
                        load.or(known::load)));
        next.sort(Comparator.comparingLong(Times::closeNs));
        recent = List.copyOf(next.subList(Math.max(0, next.size() - KEPT), next.size()));
    }

    private static Map<Step, Duration> with(Map<Step, Duration> times, Step step, long timeNs) {
        Map<Step, Duration> more = new EnumMap<>(Map.of(step, Duration.ofNanos(timeNs)));
        more.putAll(times);
        return Collections.unmodifiableMap(more);
    }
}
