package gavel.client.trader;

import gavel.client.Moment;
import gavel.client.TimeBounds;
import gavel.protocol.bid.Revision;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

    private final Moment given;
    private final Duration heldUp;
    private final Moment now;
    private final boolean read;
    private final boolean timed;
    private final boolean dated;
    private final Supplier<Stream<TimeBounds>> reads;
    private final Supplier<Optional<Long>> slew;
    private Optional<Long> slewNs = Optional.empty();
    private final List<TimeBounds> since;
    private final Map<Origin, Optional<TimeBounds>> readsBefore = new ConcurrentHashMap<>();
    private final Map<Word, Origin> books = new ConcurrentHashMap<>();

    /** The request began no earlier. With no reading since, that takes the stopwatch on trust. */
    private final long earliestNs;

    private final long dateNs;

    /** Only a wrong clock can have dated a word later than this. */
    private final long presentNs;

    /**
     * @param readings this process's latest of a quorum's clocks
     * @param reads the folder's, whichever process made them
     * @param read whether a quorum has shown the account's entries since the request was given
     * @param slew the machine's {@link gavel.client.Slew}. It is asked only for a word that lacks its date
     */
    Timing(
            Caller caller,
            Moment now,
            List<TimeBounds> readings,
            Supplier<Stream<TimeBounds>> reads,
            boolean read,
            Supplier<Optional<Long>> slew) {
        this.slew = slew;
        this.reads = reads;
        this.given = caller.given();
        this.heldUp = caller.heldUp();
        this.now = now;
        this.read = read;
        this.since = readings.stream().filter(it -> it.isSince(given)).toList();
        long sleptNs = Math.max(0, given.uncounted(now).toNanos());
        long latestNs;
        if (since.isEmpty()) {
            List<TimeBounds> known = Stream.concat(readings.stream(), latest(reads.get()).stream())
                    .toList();
            Optional<TimeBounds> running =
                    latest(known.stream().filter(it -> it.at().runsTo(given) || given.runsTo(it.at())));
            long passedNs = known.stream().mapToLong(TimeBounds::leastNs).max().orElse(0);
            this.timed = running.isPresent();
            this.dated = false;
            this.earliestNs =
                    running.map(it -> it.leastNs() + it.at().until(given).toNanos())
                                    .orElse(passedNs)
                            - heldUp.toNanos();
            this.dateNs = running.map(this::leastNs).orElse(passedNs) - heldUp.toNanos();
            latestNs = earliestNs + heldUp.toNanos();
        } else {
            long mostNs = since.stream()
                    .mapToLong(it -> it.backTo(given).mostNs())
                    .min()
                    .orElseThrow();
            long leastNs = readings.stream().mapToLong(this::leastNs).max().orElseThrow();
            TimeBounds awake = new TimeBounds(given, Math.min(leastNs, mostNs), mostNs);
            // A clock that is set forward looks like a sleep, unless it was right before.
            boolean wasRight = awake.distanceTo(given.wallNs()).compareTo(LEEWAY) < 0;
            this.timed = true;
            this.earliestNs = awake.leastNs() - (wasRight ? 0 : sleptNs) - heldUp.toNanos();
            // A caller that has left may have said something else by the latest time that the readings allow.
            this.dated =
                    caller.is(Caller.Presence.WAITS) || mostNs - earliestNs <= Hindsight.SHORTEST_COMMAND.toNanos();
            this.dateNs = dated ? mostNs : earliestNs;
            latestNs = mostNs;
        }
        this.presentNs = latestNs + given.mostNsUntil(now) + sleptNs;
    }

    Moment given() {
        return given;
    }

    boolean read() {
        return read;
    }

    /** Whether a quorum has given its time since the request was given, and before its caller may have given up. */
    boolean isDated() {
        return dated;
    }

    /** Whether it is dated, and is the request that such words come from. */
    boolean dates(Origin origin) {
        return dated && given.equals(origin.given());
    }

    /** Whether it is dated, or a stopwatch has run since an earlier reading. */
    boolean timed() {
        return timed;
    }

    /** Unless the request is dated, this is only a time that had passed by then. */
    Revision revision() {
        return Revision.at(dateNs);
    }

    /** What a word that lacks its date keeps of the request. */
    Origin.Unread unread(Origin.Reach reach, int twins) {
        return new Origin.Unread(timed ? earliestNs : 0, slewNs(), reach, twins);
    }

    Order orderOf(Word word) {
        Moment other = (word.isCommit() ? books.computeIfAbsent(word, Timing::originOfBook) : word.origin()).given();
        // The wall clock may have been set on one side of the word, and the other then shows that the stopwatch is this
        // one.
        if (given.until(other).isPositive()
                && !other.until(now).isNegative()
                && (given.runsTo(other) || other.runsTo(now))) {
            return Order.LATER;
        } else if (other.runsTo(given)) {
            return other.equals(given) || other.until(given).plus(LEEWAY).compareTo(heldUp) >= 0
                    ? Order.EARLIER
                    : Order.UNKNOWN;
        }
        long revision = word.precedence.revision();
        if (revision <= Revision.at(earliestNs + LEEWAY.toNanos()).value()
                || revision > Revision.at(presentNs).value()
                || !timed) {
            return Order.EARLIER;
        }
        return isDated() && revision > revision().value() ? Order.LATER : Order.UNKNOWN;
    }

    /** When a word that lacks its date was given, as far as the readings since this request can tell. The word must not be newer. */
    Optional<Hindsight> of(Origin origin) {
        if (dates(origin)) {
            return Optional.of(new Hindsight(earliestNs + LEEWAY.toNanos(), dateNs, Hindsight.Grade.SURE));
        }
        Optional<Long> slewedNs =
                origin.unread().flatMap(Origin.Unread::slewNs).flatMap(thenNs -> slewNs().map(nowNs -> nowNs - thenNs));
        return since.stream()
                .min(Comparator.comparing(TimeBounds::width))
                .flatMap(it ->
                        Hindsight.of(origin, readsBefore.computeIfAbsent(origin, this::readBefore), it, slewedNs));
    }

    private synchronized Optional<Long> slewNs() {
        slewNs = slewNs.or(slew);
        return slewNs;
    }

    /** A folder keeps no origin for a commit, but does for its members. */
    private static Origin originOfBook(Word commit) {
        return commit.listing.sets().membersOf(commit.slot).stream()
                .findFirst()
                .orElse(commit)
                .origin();
    }

    /** The one that gave the word its estimate. Without that, the latest by the stopwatch, which may be another start's. */
    private Optional<TimeBounds> readBefore(Origin word) {
        boolean hasEstimate = word.unread().orElseThrow().hasEstimate();
        return latest(reads.get()
                .filter(it -> hasEstimate
                        ? it.at().runsTo(word.given())
                        : it.at().until(word.given()).isPositive()));
    }

    private static Optional<TimeBounds> latest(Stream<TimeBounds> readings) {
        return readings.max(Comparator.comparingLong(TimeBounds::leastNs));
    }

    private long leastNs(TimeBounds reading) {
        return reading.leastNs() + reading.at().leastNsUntil(given);
    }
}
