package gavel.client.trader;

import gavel.client.clock.Moment;
import gavel.client.clock.TimeBounds;
import gavel.client.clock.Times;
import gavel.protocol.bid.Revision;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * When a request was given, by the validators' clocks. Its date is no earlier than its start, and no later than an answer that it
 * has waited for. So a request that ended before another began has the lower date, whatever their machines' clocks did.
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

    private static final Duration SAME_STOPWATCH = Duration.ofMinutes(2);

    private final Moment given;
    private final Duration heldUp;
    private final Moment now;
    private final boolean read;
    private final Supplier<Stream<TimeBounds>> reads;
    private final Map<Word, Origin> books = new ConcurrentHashMap<>();

    /** The request began no earlier. */
    private volatile long earliestNs;

    private final long dateNs;

    /** Only a wrong clock can have dated a word later than this. */
    private final long presentNs;

    private volatile boolean hasUsedReads;
    private volatile boolean wasUnsure;

    /**
     * @param readings this process's latest of a quorum's clocks, of which one must have begun since the request was given
     * @param reads the folder's earlier ones, whichever process made them
     * @param read whether a quorum has shown the account's entries since the request was given
     */
    Timing(Caller caller, Moment now, List<TimeBounds> readings, Supplier<Stream<TimeBounds>> reads, boolean read) {
        this.given = caller.given();
        this.heldUp = caller.heldUp();
        this.now = now;
        this.reads = reads;
        this.read = read;
        this.dateNs = readings.stream()
                .filter(it -> it.isSince(given))
                .mapToLong(it -> it.backTo(given).mostNs())
                .min()
                .orElseThrow();
        long sleptNs = Math.max(0, given.uncounted(now).toNanos());
        TimeBounds awake = new TimeBounds(given, Math.min(passedNs(readings.stream()), dateNs), dateNs);
        // A clock that is set forward looks like a sleep, unless it was right before.
        boolean wasRight = awake.distanceTo(given.wallNs()).compareTo(LEEWAY) < 0;
        this.earliestNs = awake.leastNs() - (wasRight ? 0 : sleptNs) - heldUp.toNanos();
        this.presentNs = dateNs + given.mostNsUntil(now) + sleptNs;
    }

    /** For a plan that is only shown. It needs no validator, and takes all that is known for the past. */
    static Timing ofPreview() {
        Moment now = Moment.now();
        long nowNs = Times.nowNs();
        return new Timing(() -> now, now, List.of(new TimeBounds(now, nowNs, nowNs)), Stream::empty, true);
    }

    Origin origin() {
        return new Origin(given);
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

    /** Whether this process was surely given a request at that moment before this one. */
    boolean follows(Moment other) {
        return other.runsTo(given) && !given.until(other).isPositive() && isAfterItsWay(other);
    }

    private boolean isAfterItsWay(Moment other) {
        return other.equals(given) || other.until(given).plus(LEEWAY).compareTo(heldUp) >= 0;
    }

    private Order order(Word word) {
        Moment other = (word.isCommit() ? books.computeIfAbsent(word, Timing::originOfBook) : word.origin()).given();
        boolean isSince = given.until(other).isPositive() && !other.until(now).isNegative();
        // If the wall clock was set on one side of the word, the other side shows that the stopwatch is this one.
        if (isSince && (given.runsTo(other) || other.runsTo(now))) {
            return Order.LATER;
        } else if (other.runsTo(given)) {
            return isAfterItsWay(other) ? Order.EARLIER : Order.UNKNOWN;
        }
        long revision = word.precedence.revision();
        if (revision > Revision.at(presentNs).value() || isBeforeTheStart(revision)) {
            return Order.EARLIER;
        }
        boolean isFromBefore = !isSince && wasStoredBefore(other);
        // With no read the date may be early, so a higher one alone does not make the folder's own word later.
        if (revision > revision().value() && (read || !isFromBefore)) {
            return Order.LATER;
        }
        return isFromBefore ? Order.EARLIER : Order.UNKNOWN;
    }

    /** A restart leaves the wall clock to tell, and a setting of that leaves the stopwatch. Another machine's is seldom so near. */
    private boolean wasStoredBefore(Moment other) {
        Duration ago = other.until(given);
        return !other.equals(Moment.UNKNOWN)
                && heldUp.compareTo(LEEWAY) < 0
                && (other.wallNs() < given.wallNs() || (ago.isPositive() && ago.compareTo(SAME_STOPWATCH) < 0));
    }

    /** After a long wait, a read from before the request tells its start best. A folder has many, so they come last. */
    private boolean isBeforeTheStart(long revision) {
        if (revision > Revision.at(earliestNs + LEEWAY.toNanos()).value() && !hasUsedReads) {
            long byReadsNs = passedNs(reads.get().filter(it -> it.at().runsTo(given)));
            earliestNs = Math.max(earliestNs, Math.min(byReadsNs, dateNs) - heldUp.toNanos());
            hasUsedReads = true;
        }
        return revision <= Revision.at(earliestNs + LEEWAY.toNanos()).value();
    }

    /** A time that had passed when the request came, unless the machine has slept since. */
    private long passedNs(Stream<TimeBounds> readings) {
        return readings.mapToLong(it -> it.leastNs() + it.at().leastNsUntil(given))
                .max()
                .orElse(0);
    }

    /** A folder keeps no origin for a commit, but does for its members. */
    private static Origin originOfBook(Word commit) {
        return commit.listing.sets().membersOf(commit.slot).stream()
                .findFirst()
                .orElse(commit)
                .origin();
    }
}
