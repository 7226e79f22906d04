package gavel.client.trader;

import gavel.client.Moment;
import gavel.client.TimeBounds;
import gavel.protocol.bid.Revision;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * When a stored word was given, by a later reading of the validators' clocks. The machine's own clocks may have been slewed, set
 * or stopped, so they are trusted only as far as the readings on both sides of the word agree.
 *
 * @param earliestNs a word that is dated before this came before it
 */
record Hindsight(long earliestNs, long latestNs, Grade grade) {
    enum Grade {
        /** The latest time lies within the word's command, and so is its date. */
        SURE,
        /** A quicker reading may tell more. */
        ROUGH,
        /** The readings disagree. */
        LOST
    }

    /** A command that gets no read counts as lasting this long at least. */
    private static final Duration SHORTEST_COMMAND = Duration.ofSeconds(1);

    private static final Duration AGREEMENT = SHORTEST_COMMAND.dividedBy(2);

    static Optional<Hindsight> of(Origin origin, TimeBounds later) {
        Moment given = origin.given();
        Origin.Unread unread = origin.unread().orElseThrow();
        if (unread.hasEstimate()) {
            return Optional.of(between(unread.dateNs(), given, later));
        }
        // A paused virtual machine stops both of its clocks, which leaves the wall clock wrong.
        boolean hasRun = given.runsTo(later.at())
                && later.distanceTo(later.at().wallNs()).compareTo(AGREEMENT) < 0;
        return Optional.of(later.backTo(given))
                .filter(_ -> hasRun && unread.dateNs() != Origin.Unread.REFUTED)
                .map(it -> new Hindsight(it.leastNs(), it.mostNs(), Grade.ROUGH));
    }

    /** It is never later than the word's command. */
    Revision revision() {
        return Revision.at(grade == Grade.SURE ? latestNs : earliestNs);
    }

    private static Hindsight between(long estimateNs, Moment given, TimeBounds later) {
        // The stopwatch outlasts a setting of the wall clock, and that outlasts a sleep or a restart.
        List<TimeBounds> counts = LongStream.of(
                        given.until(later.at()).toNanos(), later.at().wallNs() - given.wallNs())
                .mapToObj(ns -> new TimeBounds(given, later.leastNs() - ns, later.mostNs() - ns))
                .toList();
        TimeBounds nearest = Collections.min(counts, Comparator.comparing(it -> it.distanceTo(estimateNs)));
        Duration gap = nearest.distanceTo(estimateNs);
        if (gap.plus(nearest.width()).compareTo(SHORTEST_COMMAND) <= 0) {
            return spanning(Grade.SURE, estimateNs, LongStream.of(nearest.mostNs()));
        }
        return gap.compareTo(AGREEMENT) <= 0
                ? spanning(Grade.ROUGH, estimateNs, ends(nearest))
                : spanning(Grade.LOST, estimateNs, counts.stream().flatMapToLong(Hindsight::ends));
    }

    private static LongStream ends(TimeBounds bounds) {
        return LongStream.of(bounds.leastNs(), bounds.mostNs());
    }

    private static Hindsight spanning(Grade grade, long estimateNs, LongStream others) {
        LongSummaryStatistics all = others.summaryStatistics();
        all.accept(estimateNs);
        return new Hindsight(all.getMin(), all.getMax(), grade);
    }
}
