package gavel.client.trader;

import gavel.client.trader.Origin.Reach;
import gavel.client.trader.Origin.Unread;
import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Scope;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides about the words that were given without a read. Such a word is conditional, or sealed just above what its sender has seen, so it
 * overrides nothing else. Once a read shows that the trader meant to override all that lies between it and its true date, it is
 * sealed again with that date. It reads no disk, clock or network.
 */
final class Dating {
    private record Said(Optional<Ask> amount, long mark) {
        Said(Word word) {
            this(word.amount, word.mark);
        }
    }

    private final View view;
    private final Timing timing;
    private final BigInteger freeCents;
    private final Map<String, Map<Said, Long>> lots = new HashMap<>();

    /** @param freeCents what the account's deposits leave of its funds, which validators can tell too */
    Dating(View view, Timing timing, BigInteger freeCents) {
        this.freeCents = freeCents;
        this.view = view;
        this.timing = timing;
    }

    /** Whether the word still waits for its date, and nothing is known that it was not meant to override. */
    static boolean isOpen(View view, Word word) {
        LineView line = view.line(word.id);
        if (!word.isUntimed() || !line.all().contains(word) || (view.counts(word) && word.hasFailed())) {
            return false;
        }
        // It has taken the place of the undated words beneath it, so it must also override what they were meant to.
        List<Word> absorbed = line.below(word).takeWhile(Word::isUntimed).toList();
        return view.takesChanges()
                && unseen(line, word)
                        .allMatch(unseen -> !unseen.wasSeenWhenSealed()
                                && (reaches(line, word, unseen)
                                        || absorbed.stream()
                                                .anyMatch(earlier ->
                                                        reaches(line, earlier, unseen) && isAfter(earlier, unseen))));
    }

    /** The highest revision beneath it that its sender can have seen. */
    private static long seen(Word word) {
        return word.scope() instanceof Scope.Conditional(long revision, boolean _) ? revision : Long.MAX_VALUE;
    }

    /** What its sender had not seen, highest first. */
    private static Stream<Word> unseen(LineView line, Word word) {
        return Stream.concat(
                line.above(word),
                line.below(word)
                        .takeWhile(other -> other.precedence.revision() > seen(word))
                        .filter(other -> !other.wasSeenWhenSealed()));
    }

    private static boolean reaches(LineView line, Word word, Word unseen) {
        return switch (word.origin().unread().orElseThrow().reach()) {
            case NOTHING -> unseen.sweeps() || unseen.mark == Word.GUARD;
            case ITS_BID, ITS_REFERENCE -> !unseen.isWithdrawal() && line.continues(word, unseen);
            case ITS_LINE, ITS_LOT -> true;
        };
    }

    private static boolean isAfter(Word undated, Word other) {
        return other.precedence.revision()
                < Revision.at(undated.origin().unread().orElseThrow().dateNs()).value();
    }

    /** Whether a quick read that began after it was stored would have it sealed again, if that showed nothing new. */
    static boolean isDue(View view, Word word) {
        long dateNs = word.origin()
                .unread()
                .filter(Unread::hasEstimate)
                .map(Unread::dateNs)
                .orElse(0L);
        return (isOpen(view, word) && (dateNs == 0 ? word.isHeldBack() : isLatest(view, word, Revision.at(dateNs))))
                || strays(view, word, dateNs).findAny().isPresent();
    }

    /** This folder's last changes that came to nothing, since another machine had ended their bid. */
    static Stream<Word> lapsed(View view) {
        Stream<Word> buried = view.present().untimed().stream()
                .filter(word -> !word.isWithdrawal() && !word.reaches(Reach.NOTHING) && !view.isVoid(word))
                .filter(word -> view.line(word.id).above(word).anyMatch(other -> isAfter(word, other)))
                .filter(word -> view.isOpen() && !isDue(view, word));
        return Stream.concat(view.lapsed(), buried)
                .filter(word -> followers(view, word).isEmpty());
    }

    /** The entries that do the word's work by now. Those that have followed its bid come first. */
    static List<Word> sealsOf(View view, Word word) {
        return Stream.concat(
                        followers(view, word).stream(),
                        Stream.of(view.line(word.id).lastSealOf(word)))
                .distinct()
                .toList();
    }

    /** What has been sealed for the word over its {@link #strays}. */
    private static List<Word> followers(View view, Word word) {
        return word.reaches(Reach.ITS_REFERENCE)
                ? view.named(word.id.lot(), word.reference).stream()
                        .filter(other -> other.hasOriginOf(word)
                                && !other.reaches(Reach.ITS_REFERENCE)
                                && other.amount.equals(word.amount))
                        .sorted(Comparator.comparing(other -> other.id.equals(word.id)))
                        .toList()
                : List.of();
    }

    /** What is to be sealed for the word now. */
    List<Draft> follow(Word word) {
        if (!timing.read() || !word.isUntimed()) {
            return List.of();
        }
        return timing.of(word.origin())
                .map(when -> follow(word, when))
                .orElseGet(() -> inPlaceOf(word, Optional.empty()).stream().toList());
    }

    private List<Draft> follow(Word word, Hindsight when) {
        Optional<Draft> inPlace = inPlaceOf(word, Optional.of(when));
        Stream<Draft> elsewhere = strays(view, word, when.earliestNs())
                .filter(_ -> inPlace.flatMap(Draft::amount).isEmpty())
                .map(bid -> new Draft(
                        bid.id,
                        Planner.above(Stream.of(word, bid).filter(it -> it.id.equals(bid.id)), when.revision()),
                        bid.mark,
                        word.amount,
                        deposit(word, bid, word.deposit.cents() - bid.deposit.cents()),
                        word.reference,
                        origin(word, when, Reach.ITS_BID),
                        Scope.LINE,
                        Optional.of(word)));
        return Stream.concat(inPlace.stream(), elsewhere).toList();
    }

    /**
     * A change goes to the line where its folder last saw the bid. These are the earlier bids that it was meant for, and does not
     * reach from there. A new price has one at most.
     */
    private static Stream<Word> strays(View view, Word word, long dateNs) {
        if (dateNs == 0 || !word.reaches(Reach.ITS_REFERENCE) || !view.takesChanges() || view.isVoid(word)) {
            return Stream.empty();
        }
        boolean isOpen = isOpen(view, word);
        List<Word> bids = view.named(word.id.lot(), word.reference).stream()
                .filter(bid -> view.isWanted(bid) && !(isOpen && bid.id.equals(word.id)))
                .toList();
        if (!word.isWithdrawal() && (bids.size() > 1 || word.wasRefusedForItself())) {
            return Stream.empty();
        }
        return bids.stream()
                .filter(bid -> !bid.wasSeenWhenSealed()
                        && bid.precedence.revision() < Revision.at(dateNs).value())
                .filter(bid -> word.mark != Entries.NO_MARK || succeeds(view, bid, word));
    }

    /** With no reference to go by, it must be its lot's only other bid, and come from a book or have had the changed bid's words. */
    private static boolean succeeds(View view, Word bid, Word change) {
        Set<Ask> earlier =
                view.line(change.id).own().flatMap(word -> word.amount.stream()).collect(Collectors.toSet());
        return !bid.id.equals(change.id)
                && view.on(bid.id.lot()).stream()
                        .filter(LineView::isWanted)
                        .allMatch(line -> line.id().equals(bid.id) || line.id().equals(change.id))
                && view.line(bid.id).ofPresentBid().stream()
                        .anyMatch(word -> word.isInSet()
                                || word.amount.filter(earlier::contains).isPresent());
    }

    private static Origin origin(Word word, Hindsight when, Reach reach) {
        Origin origin = word.origin();
        return switch (when.grade()) {
            case SURE -> origin.dated();
            case ROUGH -> origin.undated(origin.unread().orElseThrow().dateNs(), reach);
            case LOST -> origin.undated(Unread.REFUTED, reach);
        };
    }

    private Optional<Draft> inPlaceOf(Word word, Optional<Hindsight> when) {
        if (!isOpen(view, word)) {
            return Optional.empty();
        }
        Origin origin = word.origin();
        Unread unread = origin.unread().orElseThrow();
        Revision next = Planner.above(word, new Revision(Revision.LEAST));
        if (unread.twins() > 0 && doubles(word, unread.twins())) {
            return Optional.of(Draft.withdrawal(word.id, next, word.mark, word.reference, origin.dated(), Scope.LINE));
        }
        Scope scope = word.sweeps() ? Scope.SWEEP : Scope.LINE;
        if (when.filter(it -> rises(word, it)).isPresent()) {
            Revision date = Planner.above(
                    Stream.concat(view.line(word.id).above(word), Stream.of(word)),
                    when.get().revision());
            return Optional.of(again(word, date, origin(word, when.get(), unread.reach()), scope));
        }
        if (when.filter(it -> isStuck(word, it, next)).isPresent()) {
            // It overrides nothing more. The folder keeps the doubt with it, and lists then ask the trader.
            return Optional.of(again(word, next, origin.undated(Unread.REFUTED, unread.reach()), scope));
        }
        return Optional.of(again(word, next, origin.undated(unread.dateNs(), unread.reach()), word.scope()))
                .filter(_ -> word.isHeldBack() && !unread.hasEstimate());
    }

    /** A word whose time is rough rises only as far as is safe, and not again for a trifle at each read. */
    private boolean rises(Word word, Hindsight when) {
        boolean gains = when.grade() != Hindsight.Grade.ROUGH
                || word.isHeldBack()
                || view.line(word.id).above(word).findAny().isPresent()
                || Revision.at(when.earliestNs() - Timing.LEEWAY.toNanos()).value() > word.precedence.revision();
        return gains && isLatest(view, word, Revision.at(when.earliestNs()));
    }

    /** Whether no read will tell if the words that override it came before it or after. */
    private boolean isStuck(Word word, Hindsight when, Revision next) {
        return when.grade() != Hindsight.Grade.ROUGH
                && (when.grade() == Hindsight.Grade.LOST || isDue(view, word))
                && isLatest(view, word, Revision.at(when.latestNs()))
                && view.line(word.id).above(word).allMatch(other -> other.precedence.revision() > next.value());
    }

    private static boolean isLatest(View view, Word word, Revision date) {
        return view.line(word.id).above(word).allMatch(unseen -> unseen.precedence.revision() < date.value());
    }

    /** Whether a read would have found the bid on another line, by its words or by its reference. */
    private boolean doubles(Word word, int twins) {
        Map<Said, Long> census = lots.computeIfAbsent(word.id.lot(), this::census);
        LineView line = view.line(word.id);
        Word placed = line.ofBidUpTo(word).getLast();
        boolean sharesReference = word.mark != Entries.NO_MARK
                && view.named(word.id.lot(), word.reference).stream()
                        .filter(view::isWanted)
                        .anyMatch(other -> !other.id.equals(word.id) && !other.amount.equals(word.amount));
        long lines = view.marks(word.id.lot(), word.reference).stream()
                .mapToLong(mark -> census.getOrDefault(new Said(placed.amount, mark), 0L))
                .sum();
        return line.ofBidUpTo(word).stream().allMatch(Word::isOwn) && (sharesReference || lines > twins);
    }

    /** How many of the lot's lines have ever had some words. */
    private Map<Said, Long> census(String lot) {
        return view.on(lot).stream()
                .flatMap(line -> line.all().stream().map(Said::new).distinct())
                .collect(Collectors.groupingBy(said -> said, Collectors.counting()));
    }

    private Draft again(Word word, Revision revision, Origin origin, Scope scope) {
        Money deposit =
                deposit(word, unseen(view.line(word.id), word).findFirst().orElse(word), 0);
        return new Draft(
                word.id, revision, word.mark, word.amount, deposit, word.reference, origin, scope, Optional.of(word));
    }

    /**
     * A change that kept its bid's deposit follows an unseen lowering of that if what this freed is spent, whatever its amount.
     *
     * @param moreCents what keeping it would add to the deposits that are counted already
     */
    private Money deposit(Word word, Word overridden, long moreCents) {
        boolean kept = view.line(word.id)
                .own()
                .filter(other -> view.order().compare(other, word) < 0)
                .filter(other -> other.wasSeenWhenSealed() || other.precedence.revision() <= seen(word))
                .limit(1)
                .anyMatch(seen -> seen.deposit.equals(word.deposit));
        boolean lowered = !overridden.isWithdrawal() && overridden.deposit.compareTo(word.deposit) < 0;
        boolean spent = freeCents.compareTo(BigInteger.valueOf(moreCents)) < 0;
        return spent && kept && lowered ? overridden.deposit : word.deposit;
    }
}
