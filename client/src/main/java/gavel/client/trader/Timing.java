package gavel.client.trader;

import gavel.protocol.bid.Revision;
import java.time.Duration;

/**
 * When a request was given. One that is held up, as by a slow read or a paused process, keeps that date, so that it does not
 * override what the trader has said meanwhile.
 *
 * @param givenNs by this machine's clock
 * @param age how long ago that was
 * @param passedNs the latest validators' time that is known to have passed
 * @param timed whether that is the time now, and not that of an old read
 */
record Timing(long givenNs, Duration age, long passedNs, boolean timed) {
    /** Two machines' readings of the validators' time differ a little, and an earlier word must not pass for a later one. */
    private static final Duration LEEWAY = Duration.ofMillis(100);

    /** A process that had slow answers may know the validators' time only to within this. */
    private static final Duration STALE_READING = Duration.ofSeconds(1);

    Revision revision() {
        return Revision.at(timed ? passedNs - Math.max(0, age.minus(LEEWAY).toNanos()) : passedNs);
    }

    /** Whether the word was given while this request waited. One that is dated after now was given by a wrong clock. */
    boolean isBefore(Word word) {
        long other = word.precedence.revision();
        if (word.sealed.isPresent() && word.sealed.get().givenNs() != 0) {
            // In one folder the machine's clock is finer, but it may have been set back since the word was given.
            long laterNs = word.sealed.get().givenNs() - givenNs;
            boolean clearlyEarlier = !word.isUntimed() && other < revision().value() - STALE_READING.toMillis();
            return laterNs > 0 && laterNs <= age.toNanos() && !clearlyEarlier;
        }
        return other > revision().value() && other <= Revision.at(passedNs).value();
    }
}
