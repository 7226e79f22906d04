package gavel.client.trader;

import gavel.client.trader.Origin.Reach;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Scope;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What the trader meant by a word that the folder stored without a read: a new bid, or a change of a bid, a line or a lot. It
 * names a bid by its mark, and never takes a likely one for it. {@link Dating} supplies the date, and seals what this finds.
 */
final class Instruction {
    enum Fate {
        /** It is to be sealed over its targets. */
        APPLIES,
        /** A later instruction has taken its place, or it only repeats another machine's. */
        SUPERSEDED,
        /** Its bid had ended, or another bid had the line that it was to take. */
        LAPSED,
        /** A book had put other steps in its bid's place, and nothing says whether one of them is meant. */
        AMBIGUOUS
    }

    /**
     * @param targets the words whose lines and marks its entries take. The word itself is one if it stays where it is
     * @param earlier the last words before it, of all that those entries reach
     * @param later the words after it, of the same
     */
    record Resolution(Fate fate, List<Word> targets, List<Word> earlier, List<Word> later) {}

    private final View view;
    private final Word word;
    private final LineView line;
    private final long turn;

    /** The word, and then the bid's earlier amounts that never got a date. It does their work too. */
    private final List<Word> run;

    Instruction(View view, Word word) {
        this.view = view;
        this.word = word;
        this.line = view.line(word.id);
        this.turn = view.turn(word);
        this.run = word.isWithdrawal()
                ? List.of(word)
                : Stream.concat(
                                Stream.of(word),
                                view.sealedOn(word.id)
                                        .filter(own -> !own.equals(word) && view.turn(own) <= turn)
                                        .sorted(Comparator.comparingLong(view::turn)
                                                .thenComparing(view.order())
                                                .reversed())
                                        .takeWhile(
                                                own -> own.isUntimed() && !own.isWithdrawal() && own.mark == word.mark))
                        .toList();
    }

    /** The entries that do the word's work by now. Those that have followed its bid come first. */
    static List<Word> sealsOf(View view, Word word) {
        return word.isUntimed()
                ? Stream.concat(followers(view, word), Stream.of(lastSealInPlace(view, word)))
                        .distinct()
                        .toList()
                : List.of(word);
    }

    /** Whether the word lacks its date, and nothing has been sealed in its place. */
    static boolean isOpen(View view, Word word) {
        return word.isUntimed()
                && view.takesChanges()
                && !view.isVoid(word)
                && !word.wasRefusedForItself()
                && !hasOtherSeals(view, word);
    }

    static boolean hasOtherSeals(View view, Word word) {
        return !sealsOf(view, word).equals(List.of(word));
    }

    /** Its date by its own machine's stopwatch, if that could tell. */
    static Optional<Long> estimate(Word word) {
        return word.origin()
                .unread()
                .filter(Origin.Unread::hasEstimate)
                .map(it -> Revision.at(it.dateNs()).value());
    }

    private static Word lastSealInPlace(View view, Word word) {
        return view.sealedOn(word.id)
                .filter(other ->
                        other.hasOriginOf(word) && (other.sealedMark == word.sealedMark || other.name() == word.name()))
                .max(view.order())
                .orElse(word);
    }

    private static Stream<Word> followers(View view, Word word) {
        return word.reaches(Reach.ITS_REFERENCE)
                ? (word.isNamed() || word.isWithdrawal()
                                ? view.ofBid(word)
                                : view.wordsOn(word.id.lot()).filter(other -> other.mark != Word.GUARD))
                        .filter(other -> other.hasOriginOf(word) && !other.reaches(Reach.ITS_REFERENCE))
                        .map(other -> lastSealInPlace(view, other))
                        .sorted(Comparator.comparing(other -> other.id.equals(word.id)))
                : Stream.empty();
    }

    /** The first words of the bid, if the instruction is to place one. */
    Optional<Word> placed() {
        return Optional.of(run.getLast()).filter(first -> first.reaches(Reach.NOTHING));
    }

    /** Whether the folder had the other word on this one's line when the instruction was given. */
    boolean hadSeen(Word other) {
        Word first = run.getLast();
        return first.scope() instanceof Scope.Conditional(long seen, boolean _)
                ? other.precedence.revision() <= seen
                : view.order().compare(other, first) < 0;
    }

    /** @param date other machines' words came before it just if their revisions are lower */
    Resolution resolve(long date) {
        Resolution placing = placed().isPresent() && findsRoom(date) ? over(List.of(word), date) : asChange(date);
        return placing.fate == Fate.LAPSED && isRepeat() ? nothing(Fate.SUPERSEDED) : placing;
    }

    /** The same if its bid only doubles another machine's, which a new amount is then meant for. */
    Resolution resolveAsDouble(long date) {
        if (word.isNamed() || word.reaches(Reach.NOTHING)) {
            return asChange(date);
        }
        List<Word> bids = standingAt(date).filter(this::isDoubled).toList();
        return bids.size() == 1 ? over(bids, date) : nothing(Fate.AMBIGUOUS);
    }

    private Resolution asChange(long date) {
        if (word.reaches(Reach.ITS_LOT) || word.reaches(Reach.ITS_LINE)) {
            return ending(List.of(word), word.sweeps() ? view.on(word.id.lot()).stream() : Stream.of(line), date);
        }
        List<Word> bids = word.reaches(Reach.NOTHING)
                ? List.of()
                : Optional.of(bidsAt(date)).filter(some -> !some.isEmpty()).orElseGet(() -> soleRowAt(date));
        boolean isAmbiguous = bids.isEmpty() && isLostInABook(date);
        if (view.isByMark(word) && !isAmbiguous) {
            Stream<Word> otherMarks = bids.stream().filter(bid -> bid.mark != word.mark);
            return ending(Stream.concat(Stream.of(word), otherMarks).toList(), lines(), date);
        } else if (!bids.isEmpty()) {
            return over(bids, date);
        } else if (word.isWithdrawal()
                && !isAmbiguous
                && before(line, date).limit(1).allMatch(Word::isWithdrawal)) {
            return over(List.of(word), date);
        }
        if (isAmbiguous) {
            boolean isMoot =
                    isClarified(date) || view.on(word.id.lot()).stream().noneMatch(LineView::isWanted);
            return nothing(isMoot ? Fate.SUPERSEDED : Fate.AMBIGUOUS);
        }
        return nothing(isDecided(date) ? Fate.SUPERSEDED : Fate.LAPSED);
    }

    /** A new bid gives way to another machine's on its line, and does not bring back one that it repeats. */
    private boolean findsRoom(long date) {
        List<Word> unseen = unseen(date);
        Word first = run.getLast();
        long placedAt = first.hasOriginOf(word) ? date : estimate(first).orElse(0L);
        boolean standsElsewhere = view.hasMarks()
                && lines().filter(other -> !other.id().equals(word.id))
                        .flatMap(other -> before(other, date).limit(1))
                        .anyMatch(bid -> !bid.isWithdrawal() && bid.mark == word.mark);
        return line.top().equals(Optional.of(word))
                || endsAnotherBid(date)
                || (!standsElsewhere
                        && unseen.stream()
                                .limit(1)
                                .allMatch(last -> last.isWithdrawal() && last.precedence.revision() < placedAt)
                        && unseen.stream()
                                .filter(other -> !other.sweeps())
                                .noneMatch(other -> other.mark == word.mark || other.hasWordsOf(first)));
    }

    /** A numbered row ends the bid that it saw on its line as soon as it arrives. If it then gave way, the line would have neither. */
    private boolean endsAnotherBid(long date) {
        return beneath(date)
                .dropWhile(other -> other.endsOnlyItsBid() && other.mark == word.mark)
                .limit(1)
                .anyMatch(bid -> !bid.isWithdrawal() && bid.mark != word.mark && view.counts(bid) && hadSeen(bid));
    }

    /** Whether the other bid has had the words that this one was placed with. */
    private boolean isDoubled(Word bid) {
        return placed().filter(
                        first -> view.line(bid.id).ofBidUpTo(bid).stream().anyMatch(first::hasWordsOf))
                .isPresent();
    }

    private boolean isRepeat() {
        return word.reaches(Reach.NOTHING)
                && lines().flatMap(LineView::own).anyMatch(other -> !run.contains(other) && other.hasWordsOf(word));
    }

    /** The bid as it stood at that date. Only an auction whose marks name no bids can have it on several lines. */
    private List<Word> bidsAt(long date) {
        if (word.mark == Entries.NO_MARK
                && unseen(date).stream().anyMatch(other -> other.isWithdrawal() || other.mark != word.mark)) {
            return List.of();
        }
        List<Word> bids = (word.reaches(Reach.ITS_REFERENCE) ? lines() : Stream.of(line))
                .flatMap(it -> (it.id().equals(word.id) ? beneath(date) : before(it, date)).limit(1))
                .filter(bid ->
                        !bid.isWithdrawal() && (view.isOneBid(word, bid) || (bid.id.equals(word.id) && isDoubled(bid))))
                .toList();
        return bids.size() > 1 && !word.isWithdrawal()
                ? bids.stream().filter(bid -> bid.id.equals(word.id)).toList()
                : bids;
    }

    /** What came before it on its line. A new amount is stored right over the folder's own withdrawals only while they lack receipts, and then takes their place. */
    private Stream<Word> beneath(long date) {
        return before(line, date)
                .dropWhile(earlier -> !word.isWithdrawal()
                        && placed().isEmpty()
                        && earlier.source().isWithdrawal()
                        && isFromThisFolder(earlier.source()));
    }

    /** A new amount that named only the lot is also for a book's only bid there, if neither has a reference. */
    private List<Word> soleRowAt(long date) {
        if (word.isNamed() || word.isWithdrawal() || !word.reaches(Reach.ITS_REFERENCE)) {
            return List.of();
        }
        List<Word> bids = standingAt(date).limit(2).toList();
        return bids.stream()
                .filter(bid -> bids.size() == 1 && !bid.isNamed())
                .filter(bid -> view.line(bid.id).ofBidUpTo(bid).stream().anyMatch(Word::isInSet))
                .toList();
    }

    private Stream<Word> standingAt(long date) {
        return view.on(word.id.lot()).stream()
                .flatMap(it -> before(it, date).limit(1))
                .filter(last -> !last.isWithdrawal());
    }

    /** Whether its bid may live on as a row with no reference. It goes by marks alone. To follow a step whose amount is unchanged would show validators that it is. */
    private boolean isLostInABook(long date) {
        LineView last = view.ofBid(word)
                .filter(bid -> !bid.isWithdrawal() && !run.contains(bid) && !isLater(bid, date))
                .max(view.order())
                .map(bid -> view.line(bid.id))
                .orElse(line);
        List<Word> before = before(last, date).toList();
        int at = (int)
                before.stream().takeWhile(other -> other.mark != word.mark).count();
        if (at == 0
                || at == before.size()
                || before.get(at).isWithdrawal()
                || before.get(at).isUntimed()) {
            return false;
        }
        return word.isNamed()
                ? before.subList(0, at).stream().noneMatch(other -> other.isWithdrawal() || other.isNamed())
                : before.get(at - 1).isInSet() && standingAt(date).findAny().isPresent();
    }

    /** Whether the trader has since said what it wants on its line, or of its bid. */
    private boolean isDecided(long date) {
        return Stream.concat(lines().flatMap(it -> it.highest().stream()), view.sealedOn(word.id))
                .anyMatch(other -> isLater(other, date));
    }

    /** Whether the whole lot has since been set, or this folder has given such an instruction again for a bid that it saw. */
    private boolean isClarified(long date) {
        Stream<Word> again = view.wordsOn(word.id.lot())
                .filter(other -> isFromThisFolder(other) && !other.isUntimed() && !other.isNamed())
                .filter(other -> other.isWithdrawal() || !word.isWithdrawal());
        return Stream.concat(view.floor(word.id.lot()).stream(), again).anyMatch(other -> isLater(other, date));
    }

    /** An entry for a bid's line overrides all that is there, so it is not sealed where a later word is. */
    private Resolution over(List<Word> bids, long date) {
        List<Word> targets = bids.stream()
                .filter(bid -> after(view.line(bid.id), date).findAny().isEmpty())
                .filter(bid -> view.floor(bid.id.lot())
                        .filter(sweep -> isLater(sweep, date))
                        .isEmpty())
                .toList();
        return targets.isEmpty()
                ? nothing(Fate.SUPERSEDED)
                : ending(targets, targets.stream().map(bid -> view.line(bid.id)), date);
    }

    private Resolution ending(List<Word> targets, Stream<LineView> reach, long date) {
        List<LineView> lines = reach.toList();
        return new Resolution(
                Fate.APPLIES,
                targets,
                lines.stream().flatMap(it -> before(it, date).limit(1)).toList(),
                lines.stream().flatMap(it -> after(it, date)).toList());
    }

    private static Resolution nothing(Fate fate) {
        return new Resolution(fate, List.of(), List.of(), List.of());
    }

    /** Its own, and those that its bid has had. */
    private Stream<LineView> lines() {
        return Stream.concat(Stream.of(word), view.ofBid(word))
                .map(it -> it.id)
                .distinct()
                .map(view::line);
    }

    /** What came before it on its line without the folder's knowledge, highest first. */
    private List<Word> unseen(long date) {
        return beneath(date)
                .takeWhile(other -> !isFromThisFolder(other) && !hadSeen(other))
                .toList();
    }

    private Stream<Word> before(LineView on, long date) {
        return others(on).dropWhile(other -> isLater(other, date));
    }

    private Stream<Word> after(LineView on, long date) {
        return others(on)
                .takeWhile(other -> isLater(other, date))
                .filter(other -> !other.endsOnlyItsBid() || other.mark == word.mark);
    }

    private Stream<Word> others(LineView on) {
        return on.all().stream()
                .filter(other -> !run.contains(other.source())
                        && !(other.hasOriginOf(word) && (other.mark == word.mark || other.sweeps())));
    }

    /** The folder knows the order of its own instructions, whatever their revisions are so far. */
    private boolean isLater(Word other, long date) {
        return view.turn(other) > turn
                || (!isFromThisFolder(other) && other.precedence.revision() >= date && !hadSeen(other));
    }

    private boolean isFromThisFolder(Word other) {
        return other.wasSeenWhenSealed() && view.turn(other) > 0;
    }
}
