package gavel.client.clock;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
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

    private record Heard(long passedNs, Moment asked, Moment at) {
        /** A liar can hold an answer back, so its age counts from the question. */
        boolean isFresh(Moment now) {
            return asked.runsTo(now) && asked.until(now).compareTo(FRESH) < 0;
        }

        long ns(Moment then) {
            return passedNs + Math.min(at.until(then).toNanos(), at.leastNsUntil(then) + AHEAD.toNanos());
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
        List<Heard> fresh = Stream.concat(Stream.of(new Heard(passedNs, asked, now)), heard.stream())
                .filter(it -> it.isFresh(now))
                .toList();
        heard = Stream.concat(
                        fresh.stream().max(Comparator.comparingLong(it -> it.ns(now))).stream(),
                        fresh.stream().min(Comparator.comparing(it -> it.asked().until(now))).stream())
                .toList();
    }

    /** The time at a moment of this process's. It is empty if nothing has been heard lately, or the machine has slept since. */
    public OptionalLong ns(Moment then) {
        Moment now = Moment.now();
        return heard.stream()
                .filter(it -> it.isFresh(now))
                .mapToLong(it -> it.ns(then))
                .max();
    }
}
