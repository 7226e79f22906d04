package gavel.client.clock;

import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * The validators' time for a direct instruction, which asks for none: this machine's best count, corrected as far as each word of a
 * quorum demands, and carried on by the stopwatch, less what a {@link Slew} has added. That is the true time, however slowly those
 * words come. On faulty hardware it may be ahead, so an instruction does not end {@link #untilNear until its date is near}. Thread-safe.
 */
public final class CarriedTime {
    /** How far a date may lie beyond its instruction's end. */
    public static final Duration AHEAD = Duration.ofMillis(500);

    /** A faulty stopwatch can by then have moved the time by 1.7 s. */
    private static final Duration FRESH = Duration.ofSeconds(15);

    /** By then it is 20 s. */
    private static final Duration KEPT = Duration.ofMinutes(3);

    /**
     * The time at some moment.
     *
     * @param passedNs one that had passed by then, however the stopwatch was slewed
     */
    public record Time(long ns, long passedNs, boolean isFresh) {}

    private record Heard(long ns, long passedNs, Moment asked, Moment at, long gainedNs) {
        /** A liar can hold an answer back, so its age counts from the question. */
        boolean isWithin(Duration age, Moment now) {
            return asked.runsTo(now) && asked.until(now).compareTo(age) < 0;
        }

        /** A time service may be right to slow a stopwatch, so only a gain is taken off. */
        Time carriedTo(Moment then, Moment now, long gainedByNowNs) {
            long elapsedNs = at.until(then).toNanos();
            long leastNs = at.leastNsUntil(then);
            long countedNs = Math.clamp(elapsedNs - (gainedByNowNs - gainedNs), leastNs, elapsedNs);
            return new Time(ns + countedNs, passedNs + leastNs, isWithin(FRESH, now));
        }
    }

    private final LongSupplier gainedNs;
    private volatile Optional<Heard> heard = Optional.empty();

    public CarriedTime() {
        this(() -> Slew.gainedNs());
    }

    CarriedTime(LongSupplier gainedNs) {
        this.gainedNs = gainedNs;
    }

    /**
     * Takes what a quorum has vouched for.
     *
     * @param passedNs a time that an honest clock has passed by now
     * @param asked a moment before which no honest validator can have given it
     */
    public void hear(long passedNs, Moment asked) {
        hear(passedNs, asked, Moment.now());
    }

    synchronized void hear(long passedNs, Moment asked, Moment now) {
        Optional<Heard> last = heard.filter(it -> it.isWithin(KEPT, now));
        long gainNs = gainedNs.getAsLong();
        Optional<Time> before = last.map(it -> it.carriedTo(now, now, gainNs));
        if (before.isPresent() && !asked.runsTo(now)) {
            return;
        }
        long leastNs = Math.max(passedNs, before.map(Time::passedNs).orElse(0L));
        long mostNs = Math.max(leastNs, passedNs + asked.until(now).toNanos());
        long countNs = before.map(Time::ns).orElse(now.wallNs() <= mostNs ? now.wallNs() : leastNs);
        Moment latest = last.map(Heard::asked)
                .filter(it -> asked.until(it).isPositive())
                .orElse(asked);
        heard = Optional.of(new Heard(Math.clamp(countNs, leastNs, mostNs), leastNs, latest, now, gainNs));
    }

    /** The time at a moment of this process's. It is empty if nothing has been heard lately, or the machine has slept since. */
    public Optional<Time> at(Moment then) {
        return at(then, Moment.now());
    }

    Optional<Time> at(Moment then, Moment now) {
        return heard.filter(it -> it.isWithin(KEPT, now)).map(it -> it.carriedTo(then, now, gainedNs.getAsLong()));
    }

    /** How long it may take until that time is no more than {@link #AHEAD} away. It is not positive if that is so already. */
    public Duration untilNear(long timeNs) {
        Moment now = Moment.now();
        return heard.map(it -> Duration.ofNanos(timeNs - it.passedNs() - it.at().leastNsUntil(now)))
                .orElse(Duration.ZERO)
                .minus(AHEAD);
    }
}
