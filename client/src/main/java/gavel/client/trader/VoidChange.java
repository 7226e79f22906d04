package gavel.client.trader;

import gavel.client.trader.Origin.Reach;
import gavel.protocol.Money;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Scope;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A change that the folder stored without a read, for a bid that was void by then. Another machine may have placed that bid anew, and
 * the trader then meant the new one. A withdrawal follows it. An amount does not, since the terms may differ.
 */
record VoidChange(View view, Word word) {
    static Optional<VoidChange> of(View view, Word word) {
        return Optional.of(new VoidChange(view, word))
                .filter(_ ->
                        view.takesChanges() && view.isVoid(word) && word.isUntimed() && !word.reaches(Reach.NOTHING));
    }

    /** Ends the bids that it names for certain, and that are surely earlier. */
    List<Draft> withdrawals(Hindsight when) {
        Revision date = Revision.at(when.earliestNs());
        return standing()
                .filter(bid -> word.isWithdrawal() && isClear() && bid.precedence.revision() < date.value())
                .map(bid -> new Draft(
                        bid.id,
                        date,
                        bid.mark,
                        Optional.empty(),
                        Money.ZERO,
                        view.reference(bid),
                        word.origin().dated(),
                        word.sweeps() ? Scope.SWEEP : Scope.LINE,
                        Optional.of(bid)))
                .toList();
    }

    /** Whether a quicker reading of the time could give it {@link #withdrawals}. */
    boolean mayYetWithdraw() {
        return word.isWithdrawal() && isClear() && standing().findAny().isPresent();
    }

    /** Present while a bid stands that it may have been meant for. */
    Optional<String> whyInVain() {
        return standing()
                .filter(bid -> Instruction.estimate(word)
                        .map(date -> bid.precedence.revision() < date)
                        .orElseGet(() -> new Unordered(view).mayBeLater(word, bid)))
                .findAny()
                .filter(_ -> isClear() || view.wordsOn(word.id.lot()).noneMatch(this::isLaterOwn))
                .flatMap(_ -> view.whyVoid(word))
                .map(
                        why -> why
                                + ", and a bid has been placed anew: give it again if you still mean it, or else replace that bid with its present amount");
    }

    private boolean isClear() {
        return word.sweeps() || word.reaches(Reach.ITS_LINE) || !word.reference.isEmpty();
    }

    private Stream<Word> standing() {
        return lines().filter(line -> line.isWanted() && line.all().stream().noneMatch(this::isLaterOwn))
                .flatMap(line -> line.top().stream());
    }

    private Stream<LineView> lines() {
        if (word.reaches(Reach.ITS_LINE)) {
            return Stream.of(view.line(word.id));
        }
        return word.sweeps() || word.reference.isEmpty()
                ? view.on(word.id.lot()).stream()
                : view.named(word.id.lot(), word.reference).stream()
                        .filter(view::isWanted)
                        .map(bid -> view.line(bid.id));
    }

    private boolean isLaterOwn(Word other) {
        return view.turn(other) > view.turn(word) && !view.isVoid(other);
    }
}
