package gavel.client.clock;

import gavel.client.ask.Figures;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * The clocks of at least 2q - n validators, carried forward by this machine's stopwatch. Fewer than that may lie, so the
 * (2q - n)th highest is no later than an honest one. In a quorum's answers it is also no earlier than an honest one.
 */
public final class ClockReading {
    /** One validator's time, which it read between two readings of the stopwatch. */
    public record Sample(int validator, long clockNs, long askedNs, long answeredNs) {
        public Sample {
            // So that a liar's time cannot overflow.
            clockNs = Math.clamp(clockNs, 0, Long.MAX_VALUE / 2);
        }

        long leastNs(Moment now) {
            return clockNs + now.stopwatchNs() - answeredNs;
        }

        /** Whether this machine's clock agreed with the answer, which may be to a much later try. */
        boolean bearsOut(Moment then) {
            return leastNs(then) - SLOW.toNanos() <= then.wallNs() && then.wallNs() <= leastNs(then) + SLOW.toNanos();
        }

        long mostNs(Moment now) {
            return clockNs + now.stopwatchNs() - askedNs;
        }
    }

    /** A validator whose clock is off by more holds up receipts, or the close, for longer than a trader waits. */
    private static final Duration ASTRAY = Duration.ofSeconds(5);

    /** An answer that took longer may have lain unread for long enough to misdate a change. */
    private static final Duration SLOW = Duration.ofSeconds(1);

    private final List<Sample> samples;
    private final int overlap;
    private final Moment began;

    // What an honest clock is known to have passed, and what one is known not to have, as they stood when it began.
    private final long passedNs;
    private final long notYetNs;

    private final Duration took;
    private final boolean loose;

    /**
     * Late answers make the time seem early, by up to what they took. Within that, the reading before still holds.
     *
     * @param began before the first of the samples was asked for
     */
    ClockReading(List<Sample> samples, int overlap, Moment began, Optional<ClockReading> before) {
        this.samples = List.copyOf(samples);
        this.overlap = overlap;
        this.began = began;
        this.took = Duration.ofNanos(
                samples.stream().mapToLong(Sample::answeredNs).max().orElseThrow() - began.stopwatchNs());
        long readNs = Figures.<Long>of(samples.stream().map(sample -> sample.leastNs(began)), overlap)
                .reached();
        long keptNs = before.map(it -> it.passedNs(began)).orElse(readNs);
        this.passedNs = Math.clamp(keptNs, readNs, readNs + took.toNanos());
        // Two readings that were on their way together may be late for one reason.
        this.loose = took.compareTo(SLOW) > 0
                && before.filter(it -> it.isRunning(began)
                                && (!it.loose || it.age(began).compareTo(it.took) >= 0))
                        .isEmpty();
        this.notYetNs = Figures.<Long>of(samples.stream().map(sample -> sample.mostNs(began)), overlap)
                .notExceeded();
    }

    int size() {
        return samples.size();
    }

    /** Whether it was slow, and no other reading bears it out. */
    boolean isLoose() {
        return loose;
    }

    Duration age(Moment now) {
        return began.until(now);
    }

    /** Whether the stopwatch has run all the time since. */
    boolean isRunning(Moment now) {
        return began.runsTo(now);
    }

    /** The time when it began, by this reading alone, however the stopwatch was slewed. */
    TimeBounds bounds() {
        long leastNs = leastNs(began);
        long mostNs =
                carried(Sample::askedNs, asked -> asked.mostNsUntil(began)).notExceeded();
        // Honest clocks differ, and the two may be different validators'.
        return new TimeBounds(began, leastNs, Math.max(leastNs, mostNs));
    }

    /** A time that has passed by then, in the same way. */
    long leastNs(Moment then) {
        return carried(Sample::answeredNs, answered -> answered.leastNsUntil(then))
                .reached();
    }

    private Figures<Long> carried(ToLongFunction<Sample> from, ToLongFunction<Moment> by) {
        return Figures.<Long>of(
                samples.stream().map(it -> it.clockNs() + by.applyAsLong(new Moment(0, from.applyAsLong(it)))),
                overlap);
    }

    /** The latest time that some honest validator's clock has passed, if the stopwatch is true. */
    public long passedNs(Moment now) {
        return passedNs + age(now).toNanos();
    }

    /** This machine's own time, corrected only as far as an honest validator bears out. */
    long estimateNs(Moment now) {
        return Math.max(passedNs(now), Math.min(now.wallNs(), notYetNs + age(now).toNanos()));
    }

    /** Names the validators whose clocks are far from the estimate, if there are any. */
    Optional<String> strays(Moment now) {
        long nowNs = estimateNs(now);
        return Optional.of(samples.stream()
                        .flatMap(sample -> stray(sample, now, nowNs).stream())
                        .collect(Collectors.joining(", and ")))
                .filter(text -> !text.isEmpty());
    }

    private static Optional<String> stray(Sample sample, Moment now, long nowNs) {
        long aheadNs = Math.clamp(nowNs, sample.leastNs(now), sample.mostNs(now)) - nowNs;
        return Math.abs(aheadNs) < ASTRAY.toNanos()
                ? Optional.empty()
                : Optional.of("validator %d's clock is %,d s %s the others'"
                        .formatted(
                                sample.validator(),
                                TimeUnit.NANOSECONDS.toSeconds(Math.abs(aheadNs)),
                                aheadNs > 0 ? "ahead of" : "behind"));
    }
}
