package gavel.client.trader;

import gavel.client.Moment;
import gavel.protocol.bid.Revision;
import java.time.Duration;

/**
 * When a request was given. One that is held up, as by a slow read or a paused process, keeps that date, so that it does not
 * override what the trader has said meanwhile.
 *
 * @param passedNs the latest validators' time that is known to have passed by {@code now}
 * @param timed whether that is their time now, and not that of an old read
 * @param read whether a quorum has shown the account's entries since the request was given
 */
record Timing(Moment given, Moment now, long passedNs, boolean timed, boolean read) {

    /** Two machines' readings of the validators' time differ a little, and an earlier word must not pass for a later one. */
    private static final Duration LEEWAY = Duration.ofMillis(100);

    /** The wall clock may gain so much on the stopwatch by an ordinary correction. */
    private static final Duration CORRECTION = Duration.ofSeconds(30);

    /** The request's date. Unless it is timed, this is only a time that had passed by then. */
    long dateNs() {
        return timed ? passedNs - Math.max(0, given.until(now).minus(LEEWAY).toNanos()) : passedNs;
    }

    Revision revision() {
        return Revision.at(dateNs());
    }

    /**
     * If so, the request may be older than its date says. A clock that is set forward looks the same, unless it agreed with the
     * date before it was set.
     */
    boolean mayHaveSlept() {
        return given.uncounted(now).compareTo(CORRECTION) > 0
                && Math.abs(dateNs() - given.wallNs()) > CORRECTION.toNanos();
    }

    /** Whether the word may have been given while this request's machine slept. */
    boolean mayHaveSleptThrough(Word word) {
        return mayHaveSlept()
                && word.precedence.revision()
                        > Revision.at(dateNs() - given.uncounted(now).toNanos()).value()
                && !word.origin().given().runsTo(given);
    }

    /** Whether the word was given while this request waited. One that is dated after now was given by a wrong clock. */
    boolean isBefore(Word word) {
        Moment other = word.origin().given();
        // The wall clock may have been set on one side of the word, and the other then shows that the stopwatch is this
        // one.
        if (other.runsTo(given) || given.runsTo(other) || other.runsTo(now)) {
            return given.until(other).isPositive();
        }
        long revision = word.precedence.revision();
        return revision > revision().value()
                && revision <= Revision.at(passedNs).value();
    }
}
