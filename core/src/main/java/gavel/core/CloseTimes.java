package gavel.core;

import gavel.protocol.Listing;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** How long after the latest close this process reached each step, for its operator. Nothing is decided by it. */
public final class CloseTimes {
    /** In their usual order. The rows are hashed beside the opening. */
    public enum Step {
        /** It has an attested cut of its shard, made from a quorum's reports. */
        REPORTS,
        CLOSE_ENTRY,
        /** It holds every batch in its shard's cut, with the signatures checked. */
        BATCHES,
        /** It has ranked the cut and hashed the rows. */
        ROWS,
        /** It has a quorum's word that its shard's cut is combined. */
        HELD,
        UNLOCK,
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

    /** One auction's steps so far, by this process's clock. */
    public record Times(String auction, long closeNs, Map<Step, Duration> steps) {
        @Override
        public String toString() {
            return steps.entrySet().stream()
                    .map(step -> step.getKey() + " " + step.getValue().toMillis())
                    .collect(Collectors.joining(", "));
        }
    }

    private final Host host;
    private volatile Optional<Times> latest = Optional.empty();

    CloseTimes(Host host) {
        this.host = host;
    }

    /** Safe from any thread. */
    public Optional<Times> latest() {
        return latest;
    }

    /** Notes the time, unless this step has one or a later auction has closed. */
    public void reach(Listing listing, Step step) {
        Times known = latest.filter(times -> times.closeNs() >= listing.closeNs())
                .orElseGet(() -> new Times(listing.name(), listing.closeNs(), Map.of()));
        if (known.closeNs() == listing.closeNs()
                && known.auction().equals(listing.name())
                && !known.steps().containsKey(step)) {
            Map<Step, Duration> steps = new EnumMap<>(Step.class);
            steps.putAll(known.steps());
            steps.put(step, Duration.ofNanos(host.wallNs() - listing.closeNs()));
            latest = Optional.of(new Times(known.auction(), known.closeNs(), Collections.unmodifiableMap(steps)));
        }
    }
}
