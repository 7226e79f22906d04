package gavel.client.trader;

import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Precedence;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Scope;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Keeps a change on the bid that was meant. Its entry names only a line, and an earlier book that lands later can put that bid on
 * another. So once the change has its receipt, the lot's other bids are stated again with its date, and then all that is older there is
 * swept. Any part of that is harmless, and each bid keeps its rank.
 *
 * @param changed the bids that the request found on numbered lines
 * @param shown the lot's bids as it found them, without any that wait since a postponement
 */
record Curve(String lot, List<Word> changed, Map<LineId, Word> shown) {
    /** Each change of a longer curve would use up too much of the account's allowance. */
    static final int MOST_STEPS = 100;

    static Curve of(View view, String lot, List<Word> changed) {
        return new Curve(
                lot,
                changed,
                view.on(lot).stream()
                        .flatMap(line -> line.top().stream())
                        .filter(top -> view.counts(top) && !top.isWithdrawal())
                        .collect(Collectors.toMap(top -> top.id, top -> top)));
    }

    /** What to send next, once all before has its receipt. It is empty when the lot is swept, or must not be. */
    List<Draft> next(View view, Timing timing) {
        Revision date = timing.revision();
        if (!view.isOpen()
                || isSwept(view, date)
                || changed.stream().anyMatch(bid -> !isSettled(view.line(bid.id), date))
                || view.present().sets().ownUncommitted(lot).anyMatch(book -> mayCount(view, book))
                || view.on(lot).stream().anyMatch(Curve::cannotBeStated)) {
            return List.of();
        }
        boolean hasMoved = hasMoved(view, date);
        List<Draft> steps = Stream.concat(
                        shown.keySet().stream(), view.on(lot).stream().map(LineView::id))
                .distinct()
                .sorted(Comparator.comparing(LineId::line))
                .map(view::line)
                .flatMap(line -> (isSettled(line, date) ? keptRank(view, line, date) : meant(line, timing, hasMoved))
                        .map(bid -> stating(view, timing, line.id(), bid, date)).stream())
                .toList();
        return steps.isEmpty() ? List.of(sweep(view, timing)) : steps.size() > MOST_STEPS ? List.of() : steps;
    }

    /**
     * Another machine's change of another step can land, and be confirmed, just before this one's entries cover it. A read after those
     * shows each such word, which is then stated above them.
     *
     * @param stated all that {@link #next} gave, once sealed, each with the word that it stated again
     */
    List<Draft> buried(View view, Timing timing, Map<Word, Optional<Word>> stated) {
        Revision date = timing.revision();
        if (!view.isOpen() || hasMoved(view, date)) {
            return List.of();
        }
        return view.on(lot).stream()
                .flatMap(line -> line.top().filter(stated::containsKey).stream()
                        .flatMap(top -> line.all().stream()
                                .filter(word -> view.counts(word) && !word.hasFailed() && !stated.containsKey(word))
                                .findFirst()
                                .filter(word ->
                                        word.isProven() && !word.isOwn() && !word.isInSet() && !isFrom(date, word))
                                .filter(word -> word.isWithdrawal() ? !top.isWithdrawal() : word.amount.isPresent())
                                .filter(word -> stated.getOrDefault(top, Optional.empty()).stream()
                                        .allMatch(old -> word.precedence.overrides(old.precedence)))
                                .map(word -> stating(view, timing, line.id(), word, date.above(date.value())))
                                .stream()))
                .toList();
    }

    /** Whether the change is known to have met another bid, and nothing has put that right. */
    boolean isAstray(View view, Revision date) {
        return !isSwept(view, date) && hasMoved(view, date);
    }

    private boolean isSwept(View view, Revision date) {
        return view.sweeps(lot).stream().anyMatch(sweep -> sweep.isProven() && isFrom(date, sweep));
    }

    /** Whether a book that the request did not see has turned up beneath it, and may have the bid elsewhere. No amount bears on that. */
    private boolean hasMoved(View view, Revision date) {
        return changed.stream()
                .anyMatch(bid -> view.line(bid.id)
                        .above(bid)
                        .filter(word -> !isFrom(date, word) && word.isInSet())
                        .findFirst()
                        .filter(word -> !shown.containsValue(word) && shown.containsKey(bid.id))
                        .filter(word -> word.isWithdrawal() || !bid.isNamed() || word.mark != bid.mark)
                        .isPresent());
    }

    /** Unless the lines have moved, what another machine has said of this one meanwhile holds. */
    private Optional<Word> meant(LineView line, Timing timing, boolean hasMoved) {
        Optional<Word> last = line.possibleTops()
                .filter(word -> word.precedence.revision() <= timing.revision().value())
                .findFirst();
        boolean holds = !hasMoved
                || last.filter(word -> timing.orderOf(word) != Timing.Order.EARLIER)
                        .isPresent();
        return (holds ? last : Optional.ofNullable(shown.get(line.id()))).filter(word -> !word.isWithdrawal());
    }

    /** A later word may repeat the bid, which would rank anew if the sweep ended it in between. */
    private static Optional<Word> keptRank(View view, LineView line, Revision date) {
        return line.all().stream()
                .filter(word -> view.counts(word) && word.isProven() && word.precedence.revision() <= date.value())
                .findFirst()
                .filter(word -> !isFrom(date, word) && !word.isWithdrawal() && word.amount.isPresent())
                .filter(_ -> line.possibleBid().isPresent());
    }

    private static Draft stating(View view, Timing timing, LineId id, Word word, Revision date) {
        Optional<Word> bid = Optional.of(word).filter(it -> !it.isWithdrawal());
        return new Draft(
                id,
                date,
                bid.map(Word::name).orElse(Entries.NO_MARK),
                bid.flatMap(it -> it.amount),
                bid.map(it -> it.deposit).orElse(Money.ZERO),
                bid.map(view.references()::of).orElse(""),
                timing.arrival().origin(),
                Scope.LINE,
                bid);
    }

    /** A sweep withdraws its own line too, so it takes one that has no bid to keep. */
    private Draft sweep(View view, Timing timing) {
        LineId free = LongStream.iterate(1, number -> number + 1)
                .mapToObj(number -> new LineId(lot, Line.numbered(number)))
                .filter(id -> view.line(id).possibleBids().noneMatch(bid -> isFrom(timing.revision(), bid)))
                .findFirst()
                .orElseThrow();
        return new Draft(
                free,
                timing.revision(),
                Entries.NO_MARK,
                Optional.empty(),
                Money.ZERO,
                "",
                timing.arrival().origin(),
                Scope.SWEEP,
                Optional.empty());
    }

    private static boolean mayCount(View view, Word book) {
        return view.pendingBooks().anyMatch(book::equals);
    }

    /** A sweep would end a bid that waits since a postponement, or whose amount the folder cannot read. */
    private static boolean cannotBeStated(LineView line) {
        return !line.liveBid().equals(line.possibleBid())
                || line.possibleBids().anyMatch(bid -> bid.amount.isEmpty() || bid.precedence.revision() == 0);
    }

    private static boolean isSettled(LineView line, Revision date) {
        return line.firm().filter(firm -> isFrom(date, firm)).isPresent();
    }

    private static boolean isFrom(Revision date, Word word) {
        return !new Precedence(date.value(), false, word.slot).date().overrides(word.precedence.date());
    }
}
