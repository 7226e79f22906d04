package gavel.core.admission;

import static gavel.core.admission.LineTops.NONE;
import static gavel.core.admission.LineTops.WITHDRAWN;

import gavel.core.admission.KeyTotals.Sum;
import gavel.core.admission.LineTops.Top;
import gavel.core.admission.PendingWalks.Walk;
import gavel.core.receipt.SlotIndex;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Edition;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.LotHistory;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.bid.Precedence;
import gavel.protocol.bid.Scope;
import gavel.protocol.bid.SlotTable;
import gavel.protocol.lane.CheckedBatch;
import gavel.wire.Digest;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * One process's running view of an auction's lines. A line holds the deposit of its <i>top</i>, the entry with the greatest
 * {@link Precedence}. An entry that the cut may leave out is a <i>doubt</i>, and its line holds enough for either outcome.
 * So does the line of a conditional change, until that is overridden. A bid holds nothing once a later entry with its
 * {@link Marks mark} is sure to count.
 *
 * <p>A set holds nothing until it is committed, so one that was stopped is in nobody's way. Its members and its commit are judged
 * by what the key would hold with the set in place of its present bids.
 *
 * <p>A sweep or a commit that reaches many lines frees their deposits only as its {@link PendingWalks walk} goes on.
 *
 * <p>It goes by keys and knows nothing of accounts. An account has one key that counts in an auction, so a revocation only
 * changes which key is asked about, and it does not matter whether an entry or the order arrives here first.
 */
public final class Book implements DepositCounter {
    enum Kind {
        /** Any bid that is no change. */
        BID,

        /** It replaces a bid that stands, with no greater deposit. Prices are sealed, so a lower one shows no more than that. */
        CHANGE,

        /** It takes back a bid that stands. */
        WITHDRAWAL,

        /** A withdrawal of a line that shows no bid here. It still stops one that is on its way. */
        GUARD,

        /** It completes a set, and is on no line. */
        COMMIT
    }

    /**
     * What an entry would do to its line.
     *
     * @param isCopy whether its slot is in the book already. Its kind is then the one that it had when it came
     * @param addedCents how much more its key would hold. For a part of a set that is once the set counts
     */
    record Effect(Kind kind, boolean isCopy, long addedCents) {}

    /** A line's doubts that override its top: the greatest of them, their largest deposit as a top has it, and any mark that all have. */
    private record Doubt(Precedence greatest, long cents, int mark) {
        Doubt and(Doubt other) {
            return new Doubt(
                    greatest.overrides(other.greatest) ? greatest : other.greatest,
                    Math.max(cents, other.cents),
                    mark == other.mark ? mark : NONE);
        }
    }

    /** A commit's own work must be bounded, so the tally alone judges the rest. */
    private static final int MEMBERS_WEIGHED = 256;

    private final SlotIndex slots;
    private final boolean holdsDeposits;
    private final boolean hasMarks;
    private final KeyTotals keys;
    private final LineTops lines;
    private final StagedSets sets;
    private final Marks marks;
    private final PendingWalks walks = new PendingWalks();
    private final Floors floors;
    /** The sets that sweep once they are whole. */
    private final BitSet sweepingSets = new BitSet();

    private final Map<Integer, Doubt> doubts = new HashMap<>();

    /** By slot number, as are the next two. */
    private final BitSet seen = new BitSet();

    private final BitSet tookBackABid = new BitSet();
    private final BitSet doubtedOnNoLine = new BitSet();

    private final BitSet withdrawnLots = new BitSet();

    /**
     * @param holdsDeposits false under a credit limit, where the tally ignores them
     * @param salt secret from bidders
     */
    public Book(SlotIndex slots, boolean holdsDeposits, Edition rules, long salt, PagedRows.Overflow overflow) {
        this.slots = slots;
        this.holdsDeposits = holdsDeposits;
        this.keys = new KeyTotals(salt, overflow);
        this.lines = new LineTops(salt, overflow);
        this.sets = new StagedSets(salt, overflow);
        this.hasMarks = LotHistory.hasMarks(rules);
        this.marks = new Marks(lines, salt, overflow);
        this.floors = new Floors(lines, walks, this::cover);
    }

    @Override
    public long heldCents(VerifyingKey key) {
        return keys.get(keys.find(key), Sum.HELD_CENTS);
    }

    @Override
    public OptionalInt changeCount(VerifyingKey key) {
        int number = keys.find(key);
        return keys.get(number, Sum.DOUBTS) > 0 || walks.has(number)
                ? OptionalInt.empty()
                : OptionalInt.of((int) keys.get(number, Sum.CHANGES));
    }

    PendingWalks walks() {
        return walks;
    }

    /** Runs {@code then} once the entries so far have freed all that they will: those of this key, or else of every one. */
    void afterWalks(Optional<VerifyingKey> key, Runnable then) {
        walks.after(key.map(keys::find).map(List::of).orElseGet(walks::keys), then);
    }

    int bidCount(VerifyingKey key) {
        return (int) keys.get(keys.find(key), Sum.BIDS);
    }

    boolean has(Digest slot) {
        int number = slots.find(slot);
        return number != SlotTable.ABSENT && seen.get(number);
    }

    /** It changes nothing, so the entry need not have been checked. */
    Effect effect(Digest slot, Entries entries, int index) {
        if (entries.isCommit(index)) {
            return new Effect(Kind.COMMIT, has(slot), has(slot) ? 0 : addedByItsSet(entries, index));
        }
        Precedence precedence = entries.precedence(index, slot);
        if (has(slot)) {
            return new Effect(kind(precedence, tookBackABid.get(slots.find(slot))), true, 0);
        }
        int line = lines.find(keys.find(entries.key(index)), entries.lot(index), entries.line(index, slot));
        long cents = depositCents(entries, index);
        return new Effect(
                kind(precedence, takesBackABid(line, precedence, entries, index)),
                false,
                entries.isMember(index) ? addedByItsSet(entries, index) : addedTo(line, precedence, cents));
    }

    private long addedTo(int line, Precedence precedence, long cents) {
        return rises(line, precedence) ? Math.max(0, cents - heldCents(line)) : 0;
    }

    /** Only its commit shows that a set is no book, and leaves the key's other lines standing. */
    private long addedByItsSet(Entries entries, int index) {
        int key = keys.find(entries.key(index));
        int set = sets.find(key, entries.revision(index), entries.tag(index));
        long asABook = sets.cents(set) + liveCents(entries, index) - keys.get(key, Sum.HELD_CENTS);
        if (!entries.isCommit(index) || entries.scope(index).equals(Scope.SWEEP)) {
            return Math.max(0, asABook);
        }
        long lineByLine = sets.waiting(set)
                .limit(MEMBERS_WEIGHED)
                .mapToObj(sets::member)
                .filter(member -> !withdrawnLots.get(lines.lot(member.line())))
                .mapToLong(member -> addedTo(member.line(), precedence(asTop(member)), member.deposit()))
                .reduce(0, (sum, cents) -> Math.min(sum + cents, MAX_HELD_CENTS));
        return Math.max(asABook, lineByLine);
    }

    private static Kind kind(Precedence precedence, boolean takesBackABid) {
        if (precedence.withdrawal()) {
            return takesBackABid ? Kind.WITHDRAWAL : Kind.GUARD;
        }
        return takesBackABid ? Kind.CHANGE : Kind.BID;
    }

    private boolean takesBackABid(int line, Precedence precedence, Entries entries, int index) {
        if (isByMark(entries, index)) {
            int mark = marks.find(keys.find(entries.key(index)), entries.lot(index), entries.mark(index));
            return mark != NONE
                    && (mayHaveABid(line, mark, precedence.revision())
                            || mayHaveABid(marks.line(mark), mark, precedence.revision()));
        }
        long depositCents = depositCents(entries, index);
        return mayShowABid(line)
                && rises(line, precedence)
                && (precedence.withdrawal() || depositCents <= Math.max(heldCents(line), waitingCents(line)));
    }

    /** The deposit of the line's greatest waiting entry. */
    private long waitingCents(int line) {
        return lines.staged(line) == NONE
                ? WITHDRAWN
                : sets.member(lines.staged(line)).deposit();
    }

    @Override
    public void prefetch(CheckedBatch checked, int from, int to) {
        Entries entries = checked.batch().entries();
        slots.prefetch(from, to, checked::slot);
        keys.prefetch(entries, from, to);
        lines.prefetch(from, to, i -> entries.line(i, checked.slot(i)).of(keys.find(entries.key(i)), entries.lot(i)));
    }

    @Override
    public void count(Digest slot, Entries entries, int index) {
        enter(slot, entries, index, true);
    }

    @Override
    public void hold(Digest slot, Entries entries, int index) {
        enter(slot, entries, index, false);
    }

    /** From now on the lines of these lots hold nothing. They include all that it was given before. */
    public void withdraw(List<Integer> lots) {
        if (lots.size() == withdrawnLots.cardinality()) {
            return;
        }
        BitSet all = new BitSet();
        lots.forEach(all::set);
        for (int line = 0; line < lines.size(); line++) {
            if (all.get(lines.lot(line))) {
                keys.add(lines.key(line), Sum.HELD_CENTS, -heldCents(line));
            }
        }
        withdrawnLots.or(all);
    }

    private void enter(Digest slot, Entries entries, int index, boolean isCertain) {
        int number = slots.add(slot);
        int key = keys.add(entries.key(index));
        boolean isNew = !seen.get(number);
        seen.set(number);
        Precedence precedence = entries.precedence(index, slot);
        Scope scope = entries.scope(index);
        boolean isByMark = isByMark(entries, index);
        boolean waits = precedence.tag() != Entries.NO_TAG || (scope instanceof Scope.Conditional && !isByMark);
        int set = waits ? sets.set(key, precedence.revision(), precedence.tag()) : NONE;
        boolean sweeps = isCertain && scope.equals(Scope.SWEEP);
        if (entries.isCommit(index) || isByMark) {
            boolean isDoubted = !isCertain && (isNew || doubtedOnNoLine.get(number));
            keys.add(key, Sum.DOUBTS, Boolean.compare(isDoubted, doubtedOnNoLine.get(number)));
            doubtedOnNoLine.set(number, isDoubted);
        }
        if (entries.isCommit(index)) {
            sets.commit(set, isCertain ? entries.commit(index).count() : 0);
            sweepingSets.set(set, sweeps || sweepingSets.get(set));
        } else {
            int knownLines = lines.size();
            int line = lines.add(key, entries.lot(index), entries.line(index, slot));
            if ((line == knownLines || walks.has(key)) && !entries.isPlain(index)) {
                cover(line);
            }
            int knownMarks = marks.count();
            boolean hasMark = hasMarks && entries.mark(index) != Entries.NO_MARK && !entries.isPlain(index);
            int mark = hasMark ? marks.add(line, entries.mark(index)) : NONE;
            if (isNew) {
                keys.add(key, Sum.BIDS, precedence.withdrawal() ? 0 : 1);
                keys.add(key, Sum.CHANGES, (line < knownLines ? 1 : 0) + (hasMark && mark < knownMarks ? 1 : 0));
                tookBackABid.set(number, takesBackABid(line, precedence, entries, index));
            }
            if (isByMark) {
                follow(mark, line, isCertain ? precedence.revision() : 0);
                return;
            }
            long beforeCents = heldCents(line);
            long cents = Math.min(depositCents(entries, index), mostCents(key, beforeCents));
            Top entry = new Top(precedence.revision(), number, set, precedence.withdrawal() ? WITHDRAWN : cents);
            int doubtedLines = doubts.size();
            if (set != NONE) {
                if (isNew) {
                    stage(line, entry, mark, entries.isMember(index));
                    sets.addCents(set, liveCents(entries, index));
                }
            } else if (isCertain) {
                raise(line, entry, mark, true);
            } else if (rises(line, precedence)) {
                doubts.merge(line, new Doubt(precedence, entry.deposit(), mark), Doubt::and);
            }
            keys.add(key, Sum.DOUBTS, doubts.size() - doubtedLines);
            keys.add(key, Sum.HELD_CENTS, heldCents(line) - beforeCents);
            if (!entries.isMember(index)) {
                follow(mark, line, isCertain && !waits ? precedence.revision() : 0);
            }
        }
        if (set != NONE) {
            if (sets.isWhole(set)) {
                walks.begin(key, new Walk(() -> sets.takeWaiting(set), member -> release(key, sets.member(member))));
                if (sweepingSets.get(set)) {
                    sweep(key, Floors.EVERY_LOT, precedence.revision(), number);
                }
            }
        } else if (sweeps) {
            sweep(key, entries.lot(index), precedence.revision(), number);
        }
    }

    private void sweep(int key, int lot, long revision, int slot) {
        if (floors.lift(key, lot, new Top(revision - 1, slot, NONE, WITHDRAWN))) {
            keys.add(key, Sum.CHANGES, 1);
        }
    }

    private void cover(int line) {
        floors.over(line)
                .filter(_ -> !showsAPlainBid(line))
                .ifPresent(floor -> raiseAndCount(lines.key(line), line, floor, NONE, false));
        endByMark(line);
    }

    /**
     * Ends the bids that an entry's mark ends, and notes where the mark is now.
     *
     * @param revision the entry's, or 0 unless it is sure to count
     */
    private void follow(int mark, int line, long revision) {
        if (mark == NONE) {
            return;
        }
        int former = marks.line(mark);
        if (marks.lift(mark, revision) && marks.mayBeOnSeveralLines(mark)) {
            floors.coverAll(lines.key(line), lines.lot(line));
        }
        endByMark(line);
        if (former != line) {
            endByMark(former);
            if (mayHaveABid(line, mark, Long.MAX_VALUE)) {
                marks.move(mark, line, mayHaveABid(former, mark, Long.MAX_VALUE));
            }
        }
    }

    private void endByMark(int line) {
        long beforeCents = heldCents(line);
        int doubtedLines = doubts.size();
        lines.top(line).ifPresent(top -> marks.judgeTop(line, top.revision()));
        if (doubt(line)
                .filter(doubt -> marks.ends(doubt.mark(), doubt.greatest().revision()))
                .isPresent()) {
            doubts.remove(line);
        }
        int staged = lines.staged(line);
        if (staged != NONE
                && marks.ends(sets.heldMark(staged), asTop(sets.member(staged)).revision())) {
            lines.setStaged(line, NONE);
        }
        keys.add(lines.key(line), Sum.DOUBTS, doubts.size() - doubtedLines);
        keys.add(lines.key(line), Sum.HELD_CENTS, heldCents(line) - beforeCents);
    }

    /** Whether the line has a bid that an entry with this mark and revision would end. */
    private boolean mayHaveABid(int line, int mark, long revision) {
        int staged = line == NONE ? NONE : lines.staged(line);
        return (marks.of(line) == mark && lines.top(line).orElseThrow().revision() < revision)
                || doubt(line)
                        .filter(doubt -> doubt.mark() == mark
                                && doubt.cents() != WITHDRAWN
                                && doubt.greatest().revision() < revision)
                        .isPresent()
                || (staged != NONE
                        && sets.heldMark(staged) == mark
                        && stagedCents(line) != WITHDRAWN
                        && asTop(sets.member(staged)).revision() < revision);
    }

    private boolean isByMark(Entries entries, int index) {
        return hasMarks && Scope.isByMark(entries.scope(index), entries.isWithdrawal(index), entries.mark(index));
    }

    private boolean showsAPlainBid(int line) {
        return lines.top(line)
                .map(Top::revision)
                .or(() -> doubt(line).map(doubt -> doubt.greatest().revision()))
                .equals(Optional.of(0L));
    }

    private void stage(int line, Top entry, int mark, boolean isMember) {
        int member = sets.add(new StagedSets.Member(entry.set(), line, entry.slot(), entry.deposit(), mark));
        if (rises(line, precedence(entry))) {
            long cents = Math.max(stagedCents(line), isMember ? Math.min(0, entry.deposit()) : entry.deposit());
            int heldMark = lines.staged(line) == NONE || sets.heldMark(lines.staged(line)) == mark ? mark : NONE;
            if (!isBelowStaged(line, entry)) {
                lines.setStaged(line, member);
            }
            sets.hold(lines.staged(line), cents, heldMark);
        }
    }

    private void release(int key, StagedSets.Member member) {
        long cents = Math.min(member.deposit(), mostCents(key, heldCents(member.line())));
        raiseAndCount(
                key,
                member.line(),
                new Top(sets.revision(member.set()), member.slot(), member.set(), cents),
                member.mark(),
                !sweepingSets.get(member.set()));
        follow(member.mark(), member.line(), sets.revision(member.set()));
        keys.add(key, Sum.CHANGES, 1);
    }

    private void raiseAndCount(int key, int line, Top entry, int mark, boolean mayInherit) {
        long beforeCents = heldCents(line);
        int doubtedLines = doubts.size();
        raise(line, entry, mark, mayInherit);
        keys.add(key, Sum.DOUBTS, doubts.size() - doubtedLines);
        keys.add(key, Sum.HELD_CENTS, heldCents(line) - beforeCents);
    }

    /** Makes a certain entry its line's top, unless it is overridden. */
    private void raise(int line, Top entry, int mark, boolean mayInherit) {
        Precedence precedence = precedence(entry);
        boolean inherits = mayInherit && mark == NONE && !precedence.withdrawal();
        int markOfBid = precedence.withdrawal() ? NONE : mark;
        if (rises(line, precedence)) {
            if (inherits) {
                lines.top(line).ifPresent(below -> marks.inherit(line, below.revision()));
            } else {
                marks.setTop(line, markOfBid);
            }
            lines.setTop(line, entry);
            if (!isBelowStaged(line, entry)) {
                lines.setStaged(line, NONE);
            }
            if (doubt(line)
                    .filter(doubt -> !doubt.greatest().overrides(precedence))
                    .isPresent()) {
                doubts.remove(line);
            }
        } else if (!inherits) {
            marks.interpose(line, entry.revision(), markOfBid);
        }
    }

    private boolean rises(int line, Precedence precedence) {
        return lines.top(line).map(top -> precedence.overrides(precedence(top))).orElse(true);
    }

    private boolean isBelowStaged(int line, Top entry) {
        int staged = lines.staged(line);
        return staged != NONE && precedence(asTop(sets.member(staged))).overrides(precedence(entry));
    }

    private Top asTop(StagedSets.Member member) {
        return new Top(sets.revision(member.set()), member.slot(), member.set(), member.deposit());
    }

    private Precedence precedence(Top entry) {
        long tag = entry.set() == NONE ? Entries.NO_TAG : sets.tag(entry.set());
        return new Precedence(entry.revision(), tag, entry.deposit() == WITHDRAWN, slots.slot(entry.slot()));
    }

    private boolean mayShowABid(int line) {
        return line != NONE
                && (lines.top(line)
                                .filter(top -> top.deposit() != WITHDRAWN && !marks.isEnded(line))
                                .isPresent()
                        || doubt(line)
                                .filter(doubt -> doubt.cents() != WITHDRAWN)
                                .isPresent()
                        || stagedCents(line) != WITHDRAWN);
    }

    private long heldCents(int line) {
        if (line == NONE || withdrawnLots.get(lines.lot(line))) {
            return 0;
        }
        long undecidedCents = Math.max(
                stagedCents(line),
                doubt(line).map(doubt -> Math.max(0, doubt.cents())).orElse(0L));
        Optional<Top> top = lines.top(line);
        return top.isPresent() && !marks.isEnded(line) ? Math.max(top.get().deposit(), undecidedCents) : undecidedCents;
    }

    /** What a line that holds so much may hold instead, so that its key's sum cannot overflow. */
    private long mostCents(int key, long lineCents) {
        return MAX_HELD_CENTS - keys.get(key, Sum.HELD_CENTS) + lineCents;
    }

    /** What the line holds for the bids that wait on it, or {@code WITHDRAWN} if none does. */
    private long stagedCents(int line) {
        return lines.staged(line) == NONE ? WITHDRAWN : sets.heldCents(lines.staged(line));
    }

    private Optional<Doubt> doubt(int line) {
        return doubts.isEmpty() ? Optional.empty() : Optional.ofNullable(doubts.get(line));
    }

    private long liveCents(Entries entries, int index) {
        return withdrawnLots.get(entries.lot(index)) ? 0 : depositCents(entries, index);
    }

    private long depositCents(Entries entries, int index) {
        return holdsDeposits ? entries.depositCents(index) : 0;
    }
}
