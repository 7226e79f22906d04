package gavel.client.trader;

import gavel.client.trader.Origin.Reach;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Scope;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A change that the folder stored without a read, for a bid that was void by then. Another machine may have placed that bid anew, and
 * the trader then meant the new one. A withdrawal follows it. So does an amount that goes by a reference, but not to other terms.
 */
record VoidChange(View view, Word word) {
    static Optional<VoidChange> of(View view, Word word) {
        return Optional.of(new VoidChange(view, word)).filter(it -> view.isVoid(word) && it.isChange());
    }

    /** The folder's words that a read may do something for: those that lack their dates, and the other void changes. */
    static Stream<Word> withUntimed(View view) {
        Stream<Word> dated = view.listings().stream()
                .filter(listing -> !listing.equals(view.present()) || !listing.isAllUnder(view.key()))
                .flatMap(listing -> listing.unproven().stream())
                .filter(word -> !word.isUntimed() && of(view, word).isPresent());
        return Stream.concat(view.untimed(), dated);
    }

    /** Seals it over the bids that it names for certain, and that are surely earlier. */
    List<Draft> followers(Optional<Hindsight> when) {
        Optional<Revision> date = word.isUntimed()
                ? when.filter(it -> word.isWithdrawal() || it.grade() == Hindsight.Grade.SURE)
                        .map(it -> Revision.at(it.earliestNs()))
                : Optional.of(new Revision(word.precedence.revision())).filter(_ -> !mayBeRaised());
        return date.filter(_ -> follows()).stream()
                .flatMap(at -> meant().filter(bid -> bid.precedence.revision() < at.value())
                        .map(bid -> follower(bid, at)))
                .toList();
    }

    /** Whether it has {@link #followers}, or a quicker reading of the time could give it some. */
    boolean mayYetCount() {
        return (follows() && meant().findAny().isPresent())
                || view.wordsOn(word.id.lot()).anyMatch(other -> isFollower(other) && !other.hasFailed());
    }

    /** Present while it has not reached a bid that it may have been meant for. */
    Optional<String> whyInVain() {
        Optional<Long> date = word.isUntimed() ? Instruction.estimate(word) : Optional.of(word.precedence.revision());
        return meant().filter(bid -> date.map(it -> bid.precedence.revision() < it)
                        .orElseGet(() -> new Unordered(view).mayBeLater(word, bid)))
                .findAny()
                .filter(_ -> isClear() || view.wordsOn(word.id.lot()).noneMatch(this::isLaterOwn))
                .flatMap(
                        bid -> view.whyVoid(word)
                                .map(
                                        why -> why
                                                + (view.isWanted(bid)
                                                        ? ", and a bid has been placed anew: give it again if you still mean it, or else replace that bid with its present amount"
                                                        : ", and your withdrawal has ended the bid that was placed anew: place a new one if you still mean it, or else withdraw it again")));
    }

    private Draft follower(Word bid, Revision date) {
        return new Draft(
                bid.id,
                Planner.above(view.line(bid.id).top().stream(), date),
                bid.mark,
                word.amount,
                word.deposit,
                view.reference(bid),
                word.origin().dated(),
                word.sweeps() ? Scope.SWEEP : Scope.LINE,
                Optional.of(word.isWithdrawal() ? bid : word));
    }

    /** One that names a lot or a line needs no read, so it may have its date from the start. In 4.0.0 it always had. */
    private boolean isDatedWithdrawal() {
        return word.isWithdrawal() && word.wasSeenWhenSealed() && view.turn(word) > 0 && isClear();
    }

    /** A revision that had to rise above another word's tells no time, and that word may be a thief's. */
    private boolean mayBeRaised() {
        return view.listings().stream()
                .flatMap(listing ->
                        Stream.concat(listing.lines().words(word.id.lot()), listing.lines().books().stream()))
                .filter(other -> view.isVoid(other) && !other.hasOriginOf(word))
                .mapToLong(other -> word.precedence.revision() - other.precedence.revision())
                .anyMatch(gap -> gap == 0 || gap == 1);
    }

    /** Whether it could follow a bid that no read has shown, as when the folder lacks the new key. */
    boolean mayCountUnseen() {
        return (view.isVoid(word) || word.against.equals(Optional.of(Reason.KEY_REVOKED))) && isChange() && follows();
    }

    private boolean isChange() {
        return view.takesChanges() && (word.isUntimed() ? !word.reaches(Reach.NOTHING) : isDatedWithdrawal());
    }

    /** The trader may have heard that an amount was refused, and rely on that. */
    private boolean follows() {
        return isClear()
                && (word.isWithdrawal()
                        || (word.reaches(Reach.ITS_REFERENCE) && view.age(word) == 0 && !word.hasFailed()));
    }

    private boolean isClear() {
        return word.sweeps() || namesItsLine() || !word.reference.isEmpty();
    }

    private boolean namesItsLine() {
        return word.isUntimed()
                ? word.reaches(Reach.ITS_LINE)
                : word.scope().equals(Scope.LINE) && word.sealedMark == Entries.NO_MARK;
    }

    /** The bids that it may be about. A new amount takes the place of the folder's withdrawal before it, as it does for any bid. */
    private Stream<Word> meant() {
        boolean byReference = !word.sweeps() && !word.reference.isEmpty();
        List<Word> named = byReference ? view.named(word.id.lot(), word.reference) : List.of();
        if (named.stream().anyMatch(this::isLaterOwn)) {
            return Stream.empty();
        }
        return (namesItsLine() ? Stream.of(view.line(word.id)) : view.on(word.id.lot()).stream())
                .filter(line -> line.all().stream().noneMatch(other -> isLaterOwn(other) || isFollower(other)))
                .flatMap(line -> line.all().stream()
                        .dropWhile(other -> !word.isWithdrawal() && isEarlierOwnWithdrawal(other.source()))
                        .limit(1))
                .filter(bid -> !bid.isWithdrawal() && (!byReference || named.contains(bid)));
    }

    private boolean isEarlierOwnWithdrawal(Word other) {
        return other.isWithdrawal() && view.turn(other) > 0 && view.turn(other) < view.turn(word);
    }

    /** A file's other rows have the same origin. */
    private boolean isFollower(Word other) {
        return other.hasOriginOf(word)
                && !view.isVoid(other)
                && other.amount.equals(word.amount)
                && (word.isWithdrawal() || view.reference(other).equals(word.reference));
    }

    private boolean isLaterOwn(Word other) {
        return view.turn(other) > view.turn(word) && !view.isVoid(other);
    }
}
