package gavel.client.trader;

import gavel.client.Moment;
import gavel.client.TimeBounds;
import gavel.protocol.bid.Revision;
import java.time.Duration;
import java.util.Optional;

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
    static final Duration SHORTEST_COMMAND = Duration.ofSeconds(1);

    private static final Duration AGREEMENT = SHORTEST_COMMAND.dividedBy(2);

    /** A clock that nothing slews errs by less than one part in so many. */
    private static final int DRIFT = 1000;

    /**
     * @param before the folder's last read before the word
     * @param slewedNs what a time service has added to the stopwatch since the word, if that is known
     */
    static Optional<Hindsight> of(
            Origin origin, Optional<TimeBounds> before, TimeBounds later, Optional<Long> slewedNs) {
        Moment given = origin.given();
        Origin.Unread unread = origin.unread().orElseThrow();
        if (unread.hasEstimate()) {
            return agreed(unread.dateNs(), given, later, slewedNs)
                    .or(() -> Optional.of(lost(unread.dateNs(), given, before, later)));
        }
        // What looked like a sleep was a setting of the wall clock, if the stopwatch has counted all the time between
        // two reads.
        return before.filter(_ -> given.runsTo(later.at()) && unread.dateNs() != Origin.Unread.REFUTED)
                .flatMap(it -> agreed(it.leastNs() + it.at().until(given).toNanos(), given, later, slewedNs))
                .filter(it -> it.grade == Grade.SURE)
                .or(() -> countedBack(unread, given, later, slewedNs));
    }

    private static Optional<Hindsight> countedBack(
            Origin.Unread unread, Moment given, TimeBounds later, Optional<Long> slewedNs) {
        // A paused virtual machine stops both of its clocks, which leaves the wall clock wrong.
        boolean hasRun = given.runsTo(later.at())
                && later.distanceTo(later.at().wallNs()).compareTo(AGREEMENT) < 0;
        // A slew ahead may have made up for such a pause, so only one that held the stopwatch back is undone.
        Optional<Long> earliestNs = slewedNs.map(ns -> given.until(later.at()).toNanos() - Math.min(0, ns))
                .map(sinceNs -> later.leastNs() - sinceNs - sinceNs / DRIFT);
        return Optional.of(later.backTo(given))
                .filter(_ -> hasRun && unread.dateNs() != Origin.Unread.REFUTED)
                .map(it -> new Hindsight(earliestNs.orElse(it.leastNs()), it.mostNs(), Grade.ROUGH));
    }

    /** It is never later than the word's command. */
    Revision revision() {
        return Revision.at(grade == Grade.SURE ? latestNs : earliestNs);
    }

    /** Only the stopwatch can bear out the count forward. A wall clock that has been put right agrees with any error of that. */
    private static Optional<Hindsight> agreed(
            long estimateNs, Moment given, TimeBounds later, Optional<Long> slewedNs) {
        long sinceNs = given.until(later.at()).toNanos() - slewedNs.orElse(0L);
        TimeBounds back = new TimeBounds(given, later.leastNs() - sinceNs, later.mostNs() - sinceNs);
        Duration gap = back.distanceTo(estimateNs);
        long latestNs = Math.max(estimateNs, back.mostNs());
        if (gap.plus(back.width()).compareTo(SHORTEST_COMMAND) <= 0) {
            return Optional.of(new Hindsight(Math.min(estimateNs, back.mostNs()), latestNs, Grade.SURE));
        }
        return Optional.of(new Hindsight(Math.min(estimateNs, back.leastNs()), latestNs, Grade.ROUGH))
                .filter(_ -> gap.compareTo(AGREEMENT) <= 0);
    }

    /** The stopwatch has strayed or stopped, so each count gets the widest margin. */
    private static Hindsight lost(long estimateNs, Moment given, Optional<TimeBounds> before, TimeBounds later) {
        TimeBounds back = later.backTo(given);
        long forwardNs = before.map(TimeBounds::at)
                .filter(read -> read.runsTo(given))
                .map(read -> estimateNs - read.until(given).toNanos() + read.leastNsUntil(given))
                .orElse(0L);
        long backNs = given.runsTo(later.at()) ? Math.min(estimateNs, back.leastNs()) : 0;
        return new Hindsight(Math.max(forwardNs, backNs), Math.max(estimateNs, back.mostNs()), Grade.LOST);
    }
}
