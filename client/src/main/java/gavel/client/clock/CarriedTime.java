package gavel.client.clock;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The validators' time for a direct instruction, which asks for none: a time that a quorum has lately vouched for, carried on by the
 * stopwatch. It is never over {@link #AHEAD} ahead of an honest clock. It can be behind by as long as the quorum's word took to come.
 * Thread-safe.
 */
public final class CarriedTime {
    public static final Duration AHEAD = Duration.ofSeconds(1);

    /** What is set aside for a slewed stopwatch has by then made a true one 0.7 s late. */
    private static final Duration FRESH = Duration.ofSeconds(15);

    /** By then it is 19 s. */
    private static final Duration KEPT = Duration.ofMinutes(3);

    /**
     * The time at some moment.
     *
     * @param setAside by how much it is early on purpose, in case the stopwatch has gained
     */
    public record Time(long ns, Duration setAside, boolean isFresh) {}

    private record Heard(long passedNs, Moment asked, Moment at) {
        /** A liar can hold an answer back, so its age counts from the question. */
        boolean isWithin(Duration age, Moment now) {
            return asked.runsTo(now) && asked.until(now).compareTo(age) < 0;
        }

        long ns(Moment then) {
            return passedNs + at.until(then).minus(setAside(then)).toNanos();
        }

        Duration setAside(Moment then) {
            return Duration.ofNanos(Math.max(0, at.until(then).minus(AHEAD).toNanos() - at.leastNsUntil(then)));
        }
    }

    /** The one that gives the latest time, and the one that stays fresh longest. */
    private volatile List<Heard> heard = List.of();

    /**
     * Takes what a quorum has vouched for.
     *
     * @param passedNs a time that an honest clock has passed by now
     * @param asked a moment before which no honest validator can have given it
     */
    public synchronized void hear(long passedNs, Moment asked) {
        Moment now = Moment.now();
        List<Heard> kept = Stream.concat(Stream.of(new Heard(passedNs, asked, now)), heard.stream())
                .filter(it -> it.isWithin(KEPT, now))
                .toList();
        heard = Stream.concat(
                        kept.stream().max(Comparator.comparingLong(it -> it.ns(now))).stream(),
                        kept.stream().min(Comparator.comparing(it -> it.asked().until(now))).stream())
                .toList();
    }

    /** The time at a moment of this process's. It is empty if nothing has been heard lately, or the machine has slept since. */
    public Optional<Time> at(Moment then) {
        Moment now = Moment.now();
        List<Heard> kept = heard.stream().filter(it -> it.isWithin(KEPT, now)).toList();
        boolean isFresh = kept.stream().anyMatch(it -> it.isWithin(FRESH, now));
        return kept.stream()
                .max(Comparator.comparingLong(it -> it.ns(then)))
                .map(it -> new Time(it.ns(then), it.setAside(then), isFresh));
    }
}
