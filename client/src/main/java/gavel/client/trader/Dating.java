package gavel.client.trader;

import gavel.client.trader.Origin.Unread;
import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Scope;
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
    private final Map<String, Map<Said, Long>> lots = new HashMap<>();

    Dating(View view, Timing timing) {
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

    /** What its sender had not seen, highest first. */
    private static Stream<Word> unseen(LineView line, Word word) {
        long seen = word.scope() instanceof Scope.Conditional(long revision, boolean _) ? revision : Long.MAX_VALUE;
        return Stream.concat(
                line.above(word),
                line.below(word)
                        .takeWhile(other -> other.precedence.revision() > seen)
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

    /** Whether any read that began after it was stored would have it sealed again, if that showed nothing new. */
    static boolean isDue(View view, Word word) {
        long dateNs = word.origin().unread().map(Unread::dateNs).orElse(0L);
        return (isOpen(view, word) && (dateNs == 0 ? word.isHeldBack() : isLatest(view, word, Revision.at(dateNs))))
                || strays(view, word, dateNs).findAny().isPresent();
    }

    /** What is to be sealed for the word now. */
    List<Draft> follow(Word word) {
        return timing.read() && word.isUntimed()
                ? Stream.concat(inPlaceOf(word).stream(), onOtherLines(word)).toList()
                : List.of();
    }

    private Stream<Draft> onOtherLines(Word word) {
        long dateNs = dateNs(word);
        return strays(view, word, dateNs)
                .map(bid -> new Draft(
                        bid.id,
                        Revision.at(dateNs),
                        bid.mark,
                        Optional.empty(),
                        Money.ZERO,
                        word.reference,
                        word.origin().dated(),
                        Scope.LINE));
    }

    /** A withdrawal by reference had to guess its line. These are other machines' earlier bids with that reference on other lines. */
    private static Stream<Word> strays(View view, Word word, long dateNs) {
        if (dateNs == 0
                || word.origin().unread().orElseThrow().reach() != Origin.Reach.ITS_REFERENCE
                || !view.takesChanges()
                || view.isVoid(word)) {
            return Stream.empty();
        }
        long date = Revision.at(dateNs).value();
        return view.marks(word.id.lot(), word.reference).stream()
                .flatMap(mark -> view.wanted(word.id.lot(), mark).stream())
                .filter(bid -> !bid.id.equals(word.id) && !bid.isOwn() && bid.precedence.revision() < date);
    }

    /** It is 0 if unknown. The request itself counts back from its read, and so needs no earlier one. */
    private long dateNs(Word word) {
        return timing.timed()
                        && !timing.mayHaveSlept()
                        && timing.given().equals(word.origin().given())
                ? timing.dateNs()
                : word.origin().unread().orElseThrow().dateNs();
    }

    private Optional<Draft> inPlaceOf(Word word) {
        if (!isOpen(view, word)) {
            return Optional.empty();
        }
        Origin origin = word.origin();
        Unread unread = origin.unread().orElseThrow();
        Revision next = Planner.above(word, new Revision(Revision.LEAST));
        if (unread.twins() > 0 && doubles(word, unread.twins())) {
            return Optional.of(new Draft(
                    word.id,
                    next,
                    word.mark,
                    Optional.empty(),
                    Money.ZERO,
                    word.reference,
                    origin.dated(),
                    Scope.LINE));
        }
        long dateNs = dateNs(word);
        if (dateNs == 0) {
            Origin released = new Origin(origin.given(), Optional.of(new Unread(0, unread.reach(), 0)));
            return Optional.of(again(word, next, released, word.scope())).filter(_ -> word.isHeldBack());
        }
        Revision date = Revision.at(dateNs);
        return Optional.of(again(
                        word, Planner.above(word, date), origin.dated(), word.sweeps() ? Scope.SWEEP : Scope.LINE))
                .filter(_ -> isLatest(view, word, date));
    }

    private static boolean isLatest(View view, Word word, Revision date) {
        return view.line(word.id).above(word).allMatch(unseen -> unseen.precedence.revision() < date.value());
    }

    /** Whether a read would have found the bid on another line, by its words or by its reference. */
    private boolean doubles(Word word, int twins) {
        Map<Said, Long> census = lots.computeIfAbsent(word.id.lot(), this::census);
        LineView line = view.line(word.id);
        Word placed = line.ofBidUpTo(word).getLast();
        Set<Long> marks = view.marks(word.id.lot(), word.reference);
        boolean sharesReference = word.mark != Entries.NO_MARK
                && marks.stream()
                        .flatMap(mark -> view.wanted(word.id.lot(), mark).stream())
                        .anyMatch(other -> !other.id.equals(word.id) && !other.amount.equals(word.amount));
        long lines = marks.stream()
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
        return new Draft(word.id, revision, word.mark, word.amount, deposit(word), word.reference, origin, scope);
    }

    /** A change that kept its bid's deposit follows an unseen lowering of that, since what this freed may be spent. */
    private Money deposit(Word word) {
        LineView line = view.line(word.id);
        Money present = unseen(line, word).findFirst().orElse(word).deposit;
        boolean kept = line.below(word)
                .filter(other -> unseen(line, word).noneMatch(other::equals))
                .limit(1)
                .anyMatch(seen -> seen.deposit.equals(word.deposit));
        boolean covers = word.amount
                .filter(ask -> word.listing.terms().orElseThrow().coverCents(word.id.lot(), ask) <= present.cents())
                .isPresent();
        return kept && covers && present.compareTo(word.deposit) < 0 ? present : word.deposit;
    }
}
