package gavel.client.trader;

import gavel.client.trader.OwnBid.State;
import gavel.protocol.bid.LineRules;
import gavel.protocol.bid.Scope;
import gavel.protocol.lane.Rank;
import gavel.protocol.ledger.Stage;
import gavel.protocol.tally.RevealedRow;
import gavel.protocol.tally.Status;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One line in a {@link View}: what has been said on it, and what of that stands. */
final class LineView {
    static final String UNCOVERED = "it is above the deposit that the bid has now, so it cannot win: replace it";

    private final View view;
    private final LineId id;

    /** Highest first: the present listing's, and then those from before. */
    private final List<Word> words;

    private final List<Word> earlier;
    private final Optional<Word> firm;

    LineView(View view, LineId id, List<Word> present, List<Word> earlier) {
        this.view = view;
        this.id = id;
        this.words = earlier.isEmpty()
                ? present
                : Stream.concat(present.stream(), earlier.stream()).toList();
        this.earlier = earlier;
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

    /** The last word, whether or not it has its receipt. One that is sure to have failed is as if never said. */
    Optional<Word> top() {
        return first(word -> !isOut(word));
    }

    /** Whether that is a bid. */
    boolean isWanted() {
        return top().filter(word -> !word.isWithdrawal()).isPresent();
    }

    /** The highest word that is known to count. */
    Optional<Word> firm() {
        return firm;
    }

    /** What a new word must be above, even if the line's bid has yet to be placed again. */
    long highestRevision() {
        return Math.max(Math.max(revision(words), revision(earlier)), revision(view.sweeps(id.lot())));
    }

    /** The words that may prove to be the last in the cut, highest first. */
    Stream<Word> possibleTops() {
        return firm.map(this::downTo).orElse(words).stream().filter(word -> view.counts(word) && !isOut(word));
    }

    /** The bids that stand if just the right entries in doubt arrive, highest first. */
    Stream<Word> possibleBids() {
        return possibleTops()
                .filter(word -> !word.isWithdrawal())
                .filter(word -> above(word).noneMatch(later -> ends(later, word)));
    }

    Optional<Word> possibleBid() {
        return possibleBids().findFirst();
    }

    /** Whether a bid with no date may stand on it, which no sweep ends. Only listings from before 6.0.0 have those. */
    boolean mayHavePlainBid() {
        return possibleBids().anyMatch(bid -> bid.precedence.revision() == 0);
    }

    /** The cancelled listings' last word. */
    Optional<Word> earlierTop() {
        return earlier.stream().filter(word -> !isOut(word)).findFirst();
    }

    /** The same if it is a bid. */
    Optional<Word> earlierBid() {
        return earlierTop().filter(word -> !word.isWithdrawal());
    }

    /**
     * The bid that some machine would copy, unless something is known to have taken its place, or the present listing is cancelled
     * too. Only this folder knows of a withdrawal that never arrived.
     */
    private Optional<Word> waitingBid() {
        return earlier.stream()
                .filter(word -> !isOut(word) && !word.isUnsharedWithdrawal())
                .findFirst()
                .filter(word ->
                        !word.isWithdrawal() && firm.isEmpty() && view.auction().stage() != Stage.CANCELLED);
    }

    /** The bid that may stand, or else the one that waits. */
    Optional<Word> liveBid() {
        return possibleBid().or(this::waitingBid);
    }

    /** The bids that have been given for it, but for those that are sure to have failed. Highest first. */
    Stream<Word> givenBids() {
        return words.stream().filter(word -> !word.isWithdrawal() && !isOut(word));
    }

    /** The words down to this one, highest first. There are none if it is not on the line. */
    List<Word> downTo(Word word) {
        return words.subList(0, words.indexOf(word) + 1);
    }

    /** The words that override this one, highest first. */
    Stream<Word> above(Word word) {
        return words.stream().takeWhile(other -> !other.equals(word));
    }

    /** Whether it is a word of this folder's that has no receipt, and that no later one makes needless. A book is never sent again. */
    boolean awaits(Word word) {
        if (!word.isOwn() || word.isInSet() || word.listing.isOld() || !isPending(word) || view.isVoid(word)) {
            return false;
        } else if (word.sweeps()) {
            return view.sweeps(id.lot()).contains(word);
        }
        return word.isByMark()
                || (words.contains(word) && above(word).allMatch(it -> isOut(it) || it.endsOnlyItsBid()));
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
                .or(this::liveBid)
                .or(() -> first(word -> !word.isWithdrawal()));
    }

    Optional<OwnBid> bid() {
        return shown().map(this::bid);
    }

    /** Any bid on this line, as the trader is shown it. */
    OwnBid bid(Word word) {
        return bid(word, words.indexOf(word));
    }

    /** The same for all that are such, lowest first. */
    Stream<OwnBid> bids(Predicate<Word> such) {
        return IntStream.iterate(words.size() - 1, at -> at >= 0, at -> at - 1)
                .filter(at -> !words.get(at).isWithdrawal() && such.test(words.get(at)))
                .mapToObj(at -> bid(words.get(at), at));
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

    /** @param at its place among the words, or -1 */
    private OwnBid bid(Word word, int at) {
        State state = state(word, at);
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
                view.references().of(word),
                state,
                stands && firm.equals(Optional.of(word))
                        ? tieRank(word)
                        : word.rank().filter(_ -> view.counts(word)),
                word.status().filter(_ -> state == State.REVEALED),
                word.against.filter(_ -> inDoubt),
                stands && at > 0 ? change(words.subList(0, at)) : Optional.empty(),
                remark(word, state));
    }

    /** Of the words above a bid, the highest that is pending, or else the highest if that has failed. */
    private Optional<OwnBid.Change> change(List<Word> above) {
        return above.stream()
                .filter(this::isPending)
                .findFirst()
                .or(() -> Optional.of(above.getFirst()).filter(word -> view.counts(word) && isOut(word)))
                .map(word -> new OwnBid.Change(
                        word.isWithdrawal(),
                        word.amount.map(Ask::price),
                        word.amount.flatMap(Ask::quantity),
                        isOut(word),
                        word.against,
                        word.slot,
                        word.isInSet()));
    }

    private State state(Word word, int at) {
        List<Word> nearestFirst = words.subList(0, Math.max(0, at)).reversed();
        Optional<Word> ending =
                nearestFirst.stream().filter(later -> ends(later, word)).findFirst();
        // A void entry's row does not say whether the trader had taken it back, nor whether a commit counted.
        boolean putOut = word.status().filter(LineView::meansPutOut).isPresent()
                || (word.isVoided()
                        && nearestFirst.stream()
                                .anyMatch(later -> (later.isProven() || later.isCommit()) && ends(later, word)));
        if (word.revealed.isPresent() && !putOut && word.listing.equals(view.present())) {
            return State.REVEALED;
        } else if (at < 0) {
            return State.EXCLUDED;
        } else if (isOut(word) && ending.filter(Word::isWithdrawal).isEmpty()) {
            return view.counts(word) && !word.excluded ? State.REFUSED : State.EXCLUDED;
        } else if (ending.filter(Word::isUnsharedWithdrawal).isPresent()
                && view.isOpen()
                && !view.isVoid(word)
                && waitingBid().equals(Optional.of(word))) {
            return State.UNCONFIRMED;
        } else if (ending.isPresent() || putOut) {
            return ending.map(Word::isWithdrawal).orElse(true) ? State.WITHDRAWN : State.REPLACED;
        } else if (nearestFirst.stream().anyMatch(this::isPending) || mayBePlacedUnseen(word) || mayNotOpen(word)) {
            return State.UNCONFIRMED;
        } else if (!view.counts(word)) {
            return view.isOpen() && !view.isVoid(word) ? State.WAITING : State.EXCLUDED;
        }
        return word.isProven() && !mayHaveLapsed(word, at) ? State.ACKNOWLEDGED : State.UNCONFIRMED;
    }

    private Optional<String> remark(Word word, State state) {
        if (state == State.UNCONFIRMED && mayNotOpen(word)) {
            return Optional.of("another entry under your key has a false link to it, so it may not open: replace it");
        } else if (state == State.UNCONFIRMED && mayBePlacedUnseen(word)) {
            return Optional.of("the folder has not read the new listing, where it may have been placed again");
        } else if (state == State.UNCONFIRMED
                && waitingBid().equals(Optional.of(word))
                && earlierBid().isEmpty()) {
            return Optional.of(
                    "its withdrawal had no receipt when the listing was cancelled, so another machine may place it again: withdraw it here too");
        } else if (state == State.ACKNOWLEDGED && word.exceedsItsDeposit()) {
            return Optional.of(UNCOVERED);
        } else if (view.counts(word) || (state != State.WAITING && state != State.EXCLUDED)) {
            return Optional.empty();
        }
        return view.whyVoid(word)
                .or(() -> Optional.of(
                        word.listing.equals(view.present())
                                ? "the listing was cancelled"
                                : "it has not been placed again since the postponement"));
    }

    /** A word that counts needs its receipt for that. A cancelled listing gives none. */
    private boolean ends(Word later, Word bid) {
        if (!view.counts(later)) {
            return !view.counts(bid) && !isOut(later);
        }
        return later.mark == bid.mark ? later.isProven() : settles(words, later);
    }

    /** Whether it is sure to have failed. One that a cancellation cut off may be on validators' disks, and be placed again. */
    private boolean isOut(Word word) {
        if (view.counts(word)) {
            return word.hasFailed() && !word.wasCutOff();
        }
        // A void withdrawal is refused when it is sent again, though it may have counted.
        return word.wasRefusedForItself() && !(word.isWithdrawal() && word.isVoided());
    }

    private boolean isPending(Word word) {
        return view.counts(word) && !word.isProven() && !isOut(word);
    }

    /** Whether it is a conditional change, and a word with no receipt may have ended its bid before it. */
    private boolean mayHaveLapsed(Word word, int at) {
        return word.scope() instanceof Scope.Conditional(long seen, boolean _)
                && words.subList(at + 1, words.size()).stream()
                        .takeWhile(other -> other.precedence.revision() > seen)
                        .anyMatch(other -> isPending(other) && (other.isWithdrawal() || other.mark != word.mark));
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

    /** A book looks at every line several times, and a stream would cost more than all the rest. */
    private Optional<Word> first(Predicate<Word> such) {
        for (Word word : words) {
            if (such.test(word)) {
                return Optional.of(word);
            }
        }
        return Optional.empty();
    }

    private static long revision(List<Word> highestFirst) {
        return highestFirst.isEmpty() ? 0 : highestFirst.getFirst().precedence.revision();
    }

    private static boolean meansPutOut(Status status) {
        return status == Status.WITHDRAWN || status == Status.VOID || status == Status.APPLIED;
    }
}
