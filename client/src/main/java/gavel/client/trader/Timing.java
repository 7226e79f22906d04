package gavel.client.trader;

import gavel.client.clock.Moment;
import gavel.client.clock.TimeBounds;
import gavel.client.clock.Times;
import gavel.protocol.bid.Revision;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A request's place among the account's words. Among its folder's that is its {@link Arrival}. Among other machines' it is its
 * start, by the validators' clocks. Its date is no earlier than that start, and no later than an answer that it has waited for. So a
 * request that ended before another began has the lower date, whatever their machines' clocks did.
 */
final class Timing {

    /** When a word was given, beside this request. */
    enum Order {
        EARLIER,
        UNKNOWN,
        LATER
    }

    /** Validators' clocks differ a little, and an earlier word must not pass for a later one. */
    static final Duration LEEWAY = Duration.ofMillis(100);

    /** No client dates a word further ahead, and a command outlasts such a date. */
    static final Duration MOST_AHEAD = Duration.ofSeconds(30);

    /** A machine's clock is right if it is so near the validators'. */
    private static final Duration RIGHT = Duration.ofMillis(500);

    /** A slew moves the start of a wait up to this by less than an unconfirmed command lasts. */
    private static final Duration SHORT_OUTAGE = Duration.ofMinutes(3);

    private final Arrival arrival;
    private final Moment given;
    private final Moment now;
    private final boolean read;
    private final Supplier<Stream<TimeBounds>> reads;

    /** The request began no earlier. */
    private volatile long earliestNs;

    private final long dateNs;

    /** Only a thief or a wrong program can have dated a word later than this. */
    private final long absurdNs;

    private volatile boolean hasUsedReads;
    private volatile boolean wasUnsure;

    /**
     * @param readings this process's latest of a quorum's clocks, of which one must have begun since the request was given
     * @param reads the folder's earlier ones, whichever process made them
     * @param read whether a quorum has shown the account's entries since the request was given
     */
    Timing(Arrival arrival, Moment now, List<TimeBounds> readings, Supplier<Stream<TimeBounds>> reads, boolean read) {
        this.arrival = arrival;
        this.given = arrival.given();
        this.now = now;
        this.reads = reads;
        this.read = read;
        List<TimeBounds> starts = readings.stream()
                .filter(it -> it.isSince(given))
                .map(it -> wasUnslewedUntil(it) ? it.plainlyBackTo(given) : it.backTo(given))
                .toList();
        this.dateNs = starts.stream().mapToLong(TimeBounds::mostNs).min().orElseThrow();
        long sleptNs = Math.max(0, given.uncounted(now).toNanos());
        long passedNs = passedNs(Stream.concat(starts.stream(), readings.stream()));
        TimeBounds awake = new TimeBounds(given, Math.min(passedNs, dateNs), dateNs);
        // A clock that is set forward looks like a sleep, unless it was right before.
        boolean wasRight = awake.distanceTo(given.wallNs()).compareTo(LEEWAY) < 0;
        this.earliestNs =
                awake.leastNs() - (wasRight ? 0 : sleptNs) - arrival.heldUp().toNanos();
        this.absurdNs = dateNs + given.mostNsUntil(now) + sleptNs + MOST_AHEAD.toNanos();
    }

    /** For a request whose start is taken to be known. */
    static Timing at(Arrival arrival, long startNs, boolean read) {
        return new Timing(
                arrival, Moment.now(), List.of(new TimeBounds(arrival.given(), startNs, startNs)), Stream::empty, read);
    }

    /** For a plan that is only shown. It needs no validator, and takes all that is known for the past. */
    static Timing ofPreview() {
        return at(Arrival.unnumbered(Moment.now(), null), Times.nowNs(), true);
    }

    Arrival arrival() {
        return arrival;
    }

    boolean read() {
        return read;
    }

    long dateNs() {
        return dateNs;
    }

    Revision revision() {
        return Revision.at(dateNs);
    }

    /** By how much its date may be later than its start. */
    Duration blur() {
        return Duration.ofNanos(dateNs - earliestNs);
    }

    Order orderOf(Word word) {
        Order order = order(word);
        if (order == Order.UNKNOWN) {
            wasUnsure = true;
        }
        return order;
    }

    /** Whether the order of some word was asked for, and could not be told. */
    boolean wasUnsure() {
        return wasUnsure;
    }

    /** Of an instruction that this folder has numbered. */
    boolean follows(Origin origin) {
        return arrival.follows(origin, now);
    }

    private Order order(Word word) {
        Origin origin = word.origin();
        if (origin.number().isPresent()) {
            return follows(origin) ? Order.EARLIER : Order.LATER;
        }
        long dated = word.precedence.revision();
        if (!word.isProven() && dated > Revision.at(absurdNs).value()) {
            return Order.EARLIER;
        }
        // Whatever its date, it was given before its stamp.
        long latest = word.rank()
                .map(rank -> Math.min(dated, Revision.at(rank.stampNs()).value()))
                .orElse(dated);
        return isBeforeTheStart(latest) ? Order.EARLIER : latest > revision().value() ? Order.LATER : Order.UNKNOWN;
    }

    /** A time service slews only a clock that is wrong. One that was right before a wait and after it has counted that wait truly. */
    private boolean wasUnslewedUntil(TimeBounds reading) {
        Duration wait = given.until(reading.at());
        return wait.compareTo(RIGHT) > 0
                && given.runsTo(reading.at())
                && isRight(reading)
                && readsBefore()
                        .min(Comparator.comparing(it -> it.at().until(given)))
                        .map(Timing::isRight)
                        .orElse(wait.compareTo(SHORT_OUTAGE) < 0);
    }

    private static boolean isRight(TimeBounds reading) {
        return reading.distanceTo(reading.at().wallNs()).compareTo(RIGHT) < 0;
    }

    /** After a long wait, a read from before the request tells its start best. A folder has many, so they come last. */
    private boolean isBeforeTheStart(long revision) {
        if (revision > Revision.at(earliestNs + LEEWAY.toNanos()).value() && !hasUsedReads) {
            earliestNs = Math.max(
                    earliestNs,
                    Math.min(passedNs(readsBefore()), dateNs) - arrival.heldUp().toNanos());
            hasUsedReads = true;
        }
        return revision <= Revision.at(earliestNs + LEEWAY.toNanos()).value();
    }

    private Stream<TimeBounds> readsBefore() {
        return reads.get().filter(it -> it.at().runsTo(given));
    }

    /** A time that had passed when the request came, unless the machine has slept since. */
    private long passedNs(Stream<TimeBounds> readings) {
        return readings.mapToLong(it -> it.leastNs() + it.at().leastNsUntil(given))
                .max()
                .orElse(0);
    }
}
