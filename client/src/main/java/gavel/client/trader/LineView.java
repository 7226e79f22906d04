package gavel.client.trader;

import gavel.client.trader.OwnBid.State;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.LineRules;
import gavel.protocol.bid.Scope;
import gavel.protocol.lane.Rank;
import gavel.protocol.ledger.Stage;
import gavel.protocol.tally.RevealedRow;
import gavel.protocol.tally.Status;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One line in a {@link View}: what has been said on it, and what of that stands. */
final class LineView {
    static final String UNSHARED =
            "no validator is known to hold its last change, so another machine may place the bid again as it was";
    static final String UNCOVERED = "it is above the deposit that the bid has now, so it cannot win: replace it";
    static final String UNTIMED =
            "it was given while no quorum answered, so an earlier instruction may yet override it: give it again";

    private final View view;
    private final LineId id;

    /** Highest first. */
    private final List<Word> words;

    private final Optional<Word> firm;

    LineView(View view, LineId id, List<Word> highestFirst) {
        this.view = view;
        this.id = id;
        this.words = withoutIdleSweeps(highestFirst);
        this.firm = first(word -> view.counts(word) && settles(words, word));
    }

    /**
     * Whether the word has its receipt, and leaves nothing below it on the line standing. One that ends a bid by its mark does not,
     * if that bid has no receipt and was to take another's place.
     */
    static boolean settles(List<Word> line, Word word) {
        if (!word.isProven() || !word.endsOnlyItsBid()) {
            return word.isProven();
        }
        Set<Long> ended = new HashSet<>();
        for (Word below : line.subList(line.indexOf(word), line.size())) {
            if (below.isProven() && below.listing.equals(word.listing)) {
                if (!below.endsOnlyItsBid()) {
                    return below.isWithdrawal() || ended.contains(below.mark);
                }
                ended.add(below.mark);
            }
        }
        return true;
    }

    LineId id() {
        return id;
    }

    /** Every word, highest first. */
    List<Word> all() {
        return words;
    }

    /** The same without the sweeps that are on other lines, or on none. */
    Stream<Word> own() {
        return words.stream().filter(word -> word.id.equals(id));
    }

    /** The last word, whether or not it counts. */
    Optional<Word> top() {
        return first(_ -> true);
    }

    /** What a new word must be above. */
    Optional<Word> highest() {
        return view.floor(id.lot())
                .filter(floor -> words.isEmpty() || view.order().compare(floor, words.getFirst()) > 0)
                .or(this::top);
    }

    /** The highest word that is known to count. */
    Optional<Word> firm() {
        return firm;
    }

    /** The words of the trader's down to this one, highest first. */
    List<Word> downTo(Word word) {
        return words.subList(0, words.indexOf(word) + 1);
    }

    /** The words that override this one, highest first. */
    Stream<Word> above(Word word) {
        return words.stream().takeWhile(other -> !other.equals(word));
    }

    /** What {@link Dating} has put in the word's place, or else the word. */
    Word lastSealOf(Word word) {
        return word.isUntimed()
                ? above(word)
                        .filter(other -> word.hasOriginOf(other) && word.mark == other.mark)
                        .findFirst()
                        .orElse(word)
                : word;
    }

    /** The words that this one overrides, highest first. */
    Stream<Word> below(Word word) {
        return words.stream().dropWhile(other -> !other.equals(word)).skip(1);
    }

    /** Whether the last word is a bid. */
    boolean isWanted() {
        return top().filter(word -> !word.isWithdrawal()).isPresent();
    }

    /**
     * Whether a withdrawal of this bid, the line's last, is to end the whole line and not only its mark. The bid may have yet to take another's
     * place, or be known to the tally by its line alone. Or a program may have a new price for it on its way, with no mark.
     */
    boolean goesWith(Word bid) {
        boolean displaces = firm.filter(other -> !other.isWithdrawal() && other.mark != bid.mark)
                .isPresent();
        boolean mayBeInABook = view.staged().getOrDefault(id.lot(), Map.of()).containsKey(id.line());
        return first(word -> !word.endsOnlyItsBid())
                        .filter(last -> !last.isWithdrawal())
                        .equals(Optional.of(bid))
                && (displaces || bid.sealedMark == Entries.NO_MARK || !(bid.isNamed() || mayBeInABook));
    }

    /** Whether there is a bid to change: one that may stand, or that may be placed again. */
    boolean isLive() {
        return isWanted() || possibleBid().isPresent() || (isUntimed() && shown().isPresent()) || hasUnsharedChange();
    }

    /** Whether a bid of a cancelled listing has a change that other machines may not see when they place it again. */
    boolean hasUnsharedChange() {
        return view.takesChanges()
                && top().filter(top -> !top.isShared() && !top.wasRefusedForItself() && !view.isVoid(top))
                        .isPresent()
                && words.stream()
                        .filter(Word::isShared)
                        .findFirst()
                        .filter(word -> !word.isWithdrawal() && !view.counts(word))
                        .isPresent();
    }

    /** Whether its last word lacks its date, or has a receipt only without it. */
    boolean isUntimed() {
        return view.isOpen()
                && top().filter(top -> lacksDate(top)
                                || firm.filter(it -> lacksDate(it) && it.hasOriginOf(top))
                                        .isPresent())
                        .isPresent();
    }

    private boolean lacksDate(Word word) {
        return word.isUntimed();
    }

    /** The highest bid that stands if just the right entries in doubt arrive. */
    Optional<Word> possibleBid() {
        return firm.map(this::downTo).orElse(words).stream()
                .filter(word -> view.counts(word) && !word.hasFailed() && !word.isWithdrawal())
                .filter(word -> above(word).noneMatch(later -> view.counts(later) && ends(later, word)))
                .findFirst();
    }

    private boolean ends(Word later, Word bid) {
        return later.mark == bid.mark ? later.isProven() : settles(words, later);
    }

    /** The words about the line's present bid. A withdrawn line may have been taken by a new one. */
    List<Word> ofPresentBid() {
        return top().map(this::ofBidUpTo).orElse(List.of());
    }

    /** The word and the earlier ones about its bid, highest first. */
    List<Word> ofBidUpTo(Word word) {
        int start = words.indexOf(word);
        if (start < 0) {
            return List.of(word);
        }
        int end = start + 1;
        while (end < words.size() && continues(words.get(end - 1), words.get(end))) {
            end++;
        }
        return words.subList(start, end);
    }

    /** The entry that shows the line in a list. It is empty if the line has had only withdrawals. */
    Optional<Word> shown() {
        // Before 4.0.0 a change without funds left the bid below it standing, so the result is asked first.
        Optional<Word> valid = view.present().hasRows()
                ? first(word -> word.status()
                        .filter(status -> status == Status.WON || status == Status.LOST)
                        .isPresent())
                : Optional.empty();
        return valid.or(() -> firm.filter(word -> !word.isWithdrawal()))
                .or(this::possibleBid)
                .or(() -> first(word -> !word.isWithdrawal()));
    }

    Optional<OwnBid> bid() {
        return shown().map(this::bid);
    }

    /**
     * Whether it is a last word or sweep of this folder's that is to be sent without a new request. A bid that does not count waits
     * for the trader to place it again, unless it overrides one that may stand. A book waits whole.
     */
    boolean awaits(Word word) {
        if (!word.isOwn()
                || word.isProven()
                || view.isVoid(word)
                || (view.isWide(word) ? view.hasHeir(word) : !isLastAnywhere(word))) {
            return false;
        }
        return view.counts(word)
                ? !word.hasFailed() && !word.listing.isOld()
                : view.isOpen()
                        && !word.isInSet()
                        && (word.isWithdrawal()
                                || possibleBid().filter(this::hasWaited).isPresent());
    }

    /** Whether it was placed again. Any other bid of the present listing is a new one, and no earlier change is meant for it. */
    private boolean hasWaited(Word bid) {
        return bid.sealedMark == Entries.NO_MARK
                || words.stream().anyMatch(old -> !view.counts(old) && view.isOneBid(bid, old));
    }

    /** Whether it is the last word here, or on a line from which it has moved its bid. */
    private boolean isLastAnywhere(Word word) {
        return top().equals(Optional.of(word))
                || isOnlyUnderOthersEnds(word)
                || view.ofBid(word)
                        .anyMatch(other ->
                                view.line(other.id).top().map(Word::source).equals(Optional.of(word)));
    }

    /** Whether all that lies above it leaves its work undone, which is to end what is below it. */
    private boolean isOnlyUnderOthersEnds(Word word) {
        boolean endsAnother = firm.filter(
                        bid -> !bid.isWithdrawal() && downTo(bid).contains(word))
                .isPresent();
        return (endsAnother || (word.isWithdrawal() && words.contains(word)))
                && above(word)
                        .allMatch(end -> word.isWithdrawal()
                                ? end.endsOnlyItsBid() || (view.counts(word) && !view.counts(end))
                                : end.endsOnlyItsBid() && end.isProven());
    }

    /** Any bid on this line, as the trader is shown it. */
    OwnBid bid(Word word) {
        State state = state(word);
        boolean stands = state == State.ACKNOWLEDGED || state == State.UNCONFIRMED || state == State.REVEALED;
        boolean inDoubt = !word.isProven() && (state == State.UNCONFIRMED || state == State.REFUSED);
        return new OwnBid(
                word.slot,
                id.lot(),
                id.line().toString(),
                word.amount.map(Ask::price),
                word.amount.flatMap(Ask::quantity),
                word.revealed
                        .filter(_ -> state == State.REVEALED)
                        .flatMap(it -> it.row().megawatts())
                        .map(RevealedRow.Megawatts::filled),
                word.deposit,
                view.reference(word),
                state,
                stands && firm.equals(Optional.of(word))
                        ? tieRank(word)
                        : word.rank().filter(_ -> view.counts(word)),
                word.status().filter(_ -> state == State.REVEALED),
                word.against.filter(_ -> inDoubt),
                top().filter(top -> stands && view.counts(word) && !top.equals(word) && !firm.equals(top()))
                        // The same instruction with its true date is no change of the trader's.
                        .filter(top -> !(top.hasFailed() && top.hasOriginOf(word) && top.saysTheSame(word)))
                        .map(top -> new OwnBid.Change(
                                top.isWithdrawal(),
                                top.amount.map(Ask::price),
                                top.amount.flatMap(Ask::quantity),
                                !isPending(top),
                                top.against)),
                remark(word, state));
    }

    /** A book looks at every line several times, and a stream would cost more than all the rest. */
    private Optional<Word> first(Predicate<Word> such) {
        for (Word word : words) {
            if (such.test(word)) {
                return Optional.of(word);
            }
        }
        return Optional.empty();
    }

    /** A sweep is no news on a line that was firmly withdrawn before it. */
    private List<Word> withoutIdleSweeps(List<Word> all) {
        int own = 0;
        while (own < all.size() - 1 && !all.get(own).id.equals(id)) {
            own++;
        }
        if (own == 0) {
            return all;
        }
        Word last = all.get(own);
        boolean ended = last.isWithdrawal() && settles(all, last) && !last.isUntimed() && view.counts(last);
        return ended ? all.subList(own, all.size()) : all;
    }

    private State state(Word word) {
        boolean putOut = word.status().filter(LineView::meansPutOut).isPresent();
        if (word.revealed.isPresent() && !putOut && word.listing.equals(view.present())) {
            return State.REVEALED;
        }
        int position = top().equals(Optional.of(word))
                ? 0
                : Collections.binarySearch(words, word, view.order().reversed());
        if (position < 0) {
            return State.EXCLUDED;
        }
        // Nearest first. Any later word ends one that does not count, but only a proven word ends one that does.
        List<Word> above = words.subList(0, position).reversed();
        Optional<Word> ending = above.stream()
                .filter(later -> !view.counts(word) || (view.counts(later) && ends(later, word)))
                .findFirst();
        if (view.counts(word) && word.hasFailed() && !word.wasCutOff()) {
            return word.excluded ? State.EXCLUDED : State.REFUSED;
        } else if (isUntimed() && ending.equals(firm) && ending.equals(top()) && !isWanted()) {
            return State.UNCONFIRMED;
        } else if (hasUnsharedChange() && !(isWanted() && view.isOpen()) && shown().equals(Optional.of(word))) {
            return State.UNCONFIRMED;
        } else if (ending.isPresent() || putOut) {
            return ending.map(Word::isWithdrawal).orElse(true) ? State.WITHDRAWN : State.REPLACED;
        } else if (mayBePlacedUnseen(word) || mayNotOpen(word)) {
            return State.UNCONFIRMED;
        } else if (!view.counts(word)) {
            return view.isOpen() && !view.isVoid(word) ? State.WAITING : State.EXCLUDED;
        }
        boolean sure = word.isProven() && !(word.isUntimed() && view.isOpen()) && !mayHaveLapsed(word);
        return sure && above.stream().noneMatch(this::isPending) ? State.ACKNOWLEDGED : State.UNCONFIRMED;
    }

    /** Whether it is a conditional change, and a word with no receipt may have ended its bid before it. */
    private boolean mayHaveLapsed(Word word) {
        return word.scope() instanceof Scope.Conditional(long seen, boolean _)
                && below(word)
                        .takeWhile(other -> other.precedence.revision() > seen)
                        .anyMatch(other -> view.counts(other) && isPending(other) && !continues(word, other));
    }

    private static boolean meansPutOut(Status status) {
        return status == Status.WITHDRAWN || status == Status.VOID || status == Status.APPLIED;
    }

    /** A listing that the folder has never read, as for lack of its key, is not an empty one. */
    private boolean mayBePlacedUnseen(Word word) {
        return view.age(word) > 0
                && view.present().lastRead().isEmpty()
                && view.auction().stage() != Stage.CANCELLED;
    }

    private boolean mayNotOpen(Word word) {
        return view.counts(word) && word.listing.falseLinks().cutsOff(word);
    }

    private boolean isPending(Word word) {
        return view.counts(word) ? word.wasCutOff() || (!word.isProven() && !word.hasFailed()) : view.isOpen();
    }

    private Optional<String> remark(Word word, State state) {

        if (state == State.UNCONFIRMED && isUntimed() && firm.equals(top())) {
            return Optional.of(UNTIMED);
        } else if (state == State.UNCONFIRMED && mayNotOpen(word)) {
            return Optional.of("another entry under your key has a false link to it, so it may not open: replace it");
        } else if (state == State.UNCONFIRMED && mayBePlacedUnseen(word)) {
            return Optional.of("the folder has not read the new listing, where it may have been placed again");
        } else if (hasUnsharedChange() && shown().equals(Optional.of(word))) {
            return Optional.of(UNSHARED);

        } else if (state == State.ACKNOWLEDGED && word.exceedsItsDeposit()) {
            return Optional.of(UNCOVERED);
        } else if (view.counts(word) || (state != State.WAITING && state != State.EXCLUDED)) {
            return Optional.empty();
        } else if (view.isVoid(word)) {
            return view.whyVoid(word);
        }
        return Optional.of(
                word.listing.equals(view.present())
                        ? "the listing was cancelled"
                        : "it has not been placed again since the postponement");
    }

    /**
     * Whether the two words are about one bid, if nothing lies between them. A book deals its rows that have no reference to any of a
     * lot's lines, so with no mark to go by, only an unchanged one is known to be the same bid.
     */
    boolean continues(Word later, Word earlier) {
        if (later.isWithdrawal()) {
            return !later.id.equals(id)
                    || later.sweeps()
                    || later.mark == Entries.NO_MARK
                    || later.mark == Word.GUARD
                    || view.isOneBid(later, earlier);
        } else if (earlier.isWithdrawal()) {
            return false;
        }
        return sharesMark(later, earlier) || (later.isInSet() && later.hasWordsOf(earlier));
    }

    /** The present bid's words, as far down as marks alone show them to be one bid's. No amount has a part in it. */
    List<Word> ofPresentMark() {
        List<Word> bid = ofPresentBid();
        int end = Math.min(1, bid.size());
        while (end < bid.size() && sharesMark(bid.get(end - 1), bid.get(end))) {
            end++;
        }
        return bid.subList(0, end);
    }

    /** The words that a withdrawal may be sealed for, as about the present bid. Once that has ended, no amount has a part in it. */
    List<Word> ofBidToWithdraw() {
        List<Word> bid = ofPresentBid();
        int end = isLive() ? bid.size() : Math.min(1, bid.size());
        while (end < bid.size() && (bid.get(end - 1).isWithdrawal() || sharesMark(bid.get(end - 1), bid.get(end)))) {
            end++;
        }
        return bid.subList(0, end);
    }

    private boolean sharesMark(Word later, Word earlier) {
        boolean isDealt = later.isInSet()
                && later.mark == Entries.NO_MARK
                && view.on(id.lot()).stream()
                        .anyMatch(other -> !other.id.equals(id) && other.shown().isPresent());
        return !isDealt && view.isOneBid(later, earlier);
    }

    /** Whether a book has ended this bid, which has no reference, and so may live on as any of the lot's others. */
    boolean isLostInABook(Word bid) {
        int at = words.indexOf(bid);
        while (at > 0 && !words.get(at - 1).isWithdrawal() && continues(words.get(at - 1), words.get(at))) {
            at--;
        }
        return !bid.isNamed()
                && at > 0
                && words.get(at - 1).isInSet()
                && view.on(id.lot()).stream().anyMatch(LineView::isLive);
    }

    /** By the tally's rule for {@link LineRules#tieEntry ties}, of a word that has its receipt. */
    Optional<Rank> tieRank(Word standing) {
        Rank earliest = standing.rank().orElseThrow();
        for (Word word : words.subList(words.indexOf(standing), words.size())) {
            if (view.counts(word) && word.isProven()) {
                if (!standing.saysTheSame(word)) {
                    break;
                }
                Optional<Rank> ofTheRest = word.listing.tieRank(word);
                earliest = Collections.min(
                        List.of(earliest, ofTheRest.or(word::rank).orElseThrow()));
                if (ofTheRest.isPresent()) {
                    break;
                }
            }
        }
        return Optional.of(earliest);
    }
}
