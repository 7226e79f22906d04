package gavel.core.book;

import static gavel.core.book.LineTops.NONE;
import static gavel.core.book.LineTops.WITHDRAWN;

import gavel.core.book.KeyTotals.Sum;
import gavel.core.book.LineTops.Top;
import gavel.core.book.PendingWalks.Walk;
import gavel.core.book.Scales.Gain;
import gavel.core.lane.ShardLimits;
import gavel.core.receipt.SlotIndex;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Edition;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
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
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * One process's running view of an auction's lines. A line holds the deposit of its <i>top</i>, the entry with the greatest
 * {@link Precedence}. An entry that the cut may leave out is a <i>doubt</i>, and its line holds enough for either outcome.
 * {@link Conditions} judges the conditional changes. A bid holds nothing once a later entry with its
 * {@link Marks mark} is sure to count.
 *
 * <p>A set takes neither funds nor allowance until it is committed, so one that was stopped is in nobody's way. Its members and its commit are judged
 * by what the key would hold with the set in place of its present bids.
 *
 * <p>A sweep or a commit that reaches many lines frees their deposits only as its {@link PendingWalks walk} goes on.
 *
 * <p>It goes by keys and knows nothing of accounts. An account has one key that counts in an auction, so a revocation only
 * changes which key is asked about, and it does not matter whether an entry or the order arrives here first.
 */
public final class Book implements DepositCounter {
    public enum Kind {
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
     * @param leastAllowance the least with which its key may send it
     * @param needsWeighing whether those two may be too high, until the commit has its members and has been {@linkplain #weigh weighed}
     */
    public record Effect(Kind kind, boolean isCopy, long addedCents, int leastAllowance, boolean needsWeighing) {}

    /** A line's doubts that override its top: the greatest of them, their largest deposit as a top has it, and any mark that all have. */
    private record Doubt(Precedence greatest, long cents, int mark) {
        Doubt and(Doubt other) {
            return new Doubt(
                    greatest.overrides(other.greatest) ? greatest : other.greatest,
                    Math.max(cents, other.cents),
                    mark == other.mark ? mark : NONE);
        }
    }

    private final SlotIndex slots;
    private final boolean holdsDeposits;
    private final boolean hasMarks;
    private final KeyTotals keys;
    private final LineTops lines;
    private final StagedSets sets;
    private final Marks marks;
    private final PendingWalks walks = new PendingWalks();
    private final Floors floors;
    private final Conditions conditions;
    private final Scales scales = new Scales(walks);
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
        this.conditions = new Conditions(lines, floors, marks, hasMarks, salt, overflow);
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

    public int bidCount(VerifyingKey key) {
        return (int) keys.get(keys.find(key), Sum.BIDS);
    }

    boolean has(Digest slot) {
        int number = slots.find(slot);
        return number != SlotTable.ABSENT && seen.get(number);
    }

    /** It changes nothing, so the entry need not have been checked. */
    public Effect effect(Digest slot, Entries entries, int index) {
        Precedence precedence = entries.precedence(index, slot);
        if (has(slot)) {
            Kind kind = entries.isCommit(index) ? Kind.COMMIT : kind(precedence, tookBackABid.get(slots.find(slot)));
            return new Effect(kind, true, 0, 0, false);
        }
        int key = keys.find(entries.key(index));
        if (entries.isCommit(index)) {
            return effectOfCommit(key, slot, entries, index);
        }
        int line = lines.find(key, entries.lot(index), entries.line(index, slot));
        Kind kind = kind(precedence, takesBackABid(line, precedence, entries, index));
        int set = entries.isMember(index) ? sets.find(key, precedence.revision(), precedence.tag()) : NONE;
        // Until its commit is judged, a set may be a book that ends all the key's other bids.
        boolean mayEndAll = entries.isMember(index) && !sets.isCommitted(set);
        long addedCents = entries.isMember(index)
                ? sets.cents(set) + liveCents(entries, index) - (mayEndAll ? keys.get(key, Sum.HELD_CENTS) : 0)
                : rises(line, precedence) ? depositCents(entries, index) - heldCents(line) : 0;
        int bids = bidsWith(key, set) + 1;
        int newBids = kind == Kind.CHANGE ? 0 : mayEndAll ? sets.uncountedBids(set) + 1 : bids;
        return new Effect(
                kind,
                false,
                Math.max(0, addedCents),
                precedence.withdrawal() ? 0 : leastAllowance(newBids, bids),
                false);
    }

    private Effect effectOfCommit(int key, Digest slot, Entries entries, int index) {
        int set = sets.find(key, entries.revision(index), entries.tag(index));
        Optional<Scales.Weight> weight = scales.of(key, new Scales.Commit(slot, sets.arrived(set)));
        boolean endsAll =
                entries.scope(index).equals(Scope.SWEEP) && entries.revision(index) > keys.get(key, Sum.LATEST);
        Gain most = new Gain(sets.cents(set) - (endsAll ? keys.get(key, Sum.HELD_CENTS) : 0), sets.uncountedBids(set));
        Gain gain = weight.map(Scales.Weight::gain).orElse(most);
        long addedCents = Math.max(0, endsAll ? most.cents() : gain.cents());
        // Members in other lanes come a moment late. An empty book has just one, and must never wait.
        int count = entries.commit(index).count();
        int missing = count == 1 ? 0 : Math.clamp((long) count - sets.arrived(set), 0, ShardLimits.ENTRIES_PER_SHARD);
        int bids = most.bids() + missing == 0 ? 0 : bidsWith(key, set) + missing;
        return new Effect(
                Kind.COMMIT,
                false,
                addedCents,
                leastAllowance(addedCents > 0 || gain.bids() > 0 || missing > 0 ? bids : 0, bids),
                missing > 0 || weight.filter(it -> it.version() == version(key)).isEmpty());
    }

    /** Changes may go on for as many again, so that an account which has used its allowance can lower every price. */
    private static int leastAllowance(int asNewBids, int asChanges) {
        return Math.max(asNewBids, Math.ceilDiv(asChanges, 2));
    }

    private int bidsWith(int key, int set) {
        return (int) keys.get(key, Sum.BIDS) + sets.uncountedBids(set);
    }

    private long version(int key) {
        return keys.get(key, Sum.BIDS) + keys.get(key, Sum.CHANGES);
    }

    /** Begins to find the exact effect of a sound commit. */
    public void weigh(Digest slot, Entries commit) {
        int key = keys.add(commit.key(0));
        int set = sets.find(key, commit.revision(0), commit.tag(0));
        long sweepsBelow = commit.scope(0).equals(Scope.SWEEP) ? commit.revision(0) : 0;
        IntPredicate isSwept = line ->
                !showsAPlainBid(line) && lines.top(line).map(Top::revision).orElse(0L) < sweepsBelow;
        Scales.Part swept = new Scales.Part(
                () -> sweepsBelow == 0 ? IntStream.empty() : lines.ofKey(key),
                line -> isSwept.test(line) ? ending(line) : Gain.NOTHING);
        Scales.Part members = new Scales.Part(() -> sets.waiting(set), number -> {
            StagedSets.Member member = sets.member(number);
            return rises(member.line(), precedence(asTop(member)))
                    ? placing(member).plus(isSwept.test(member.line()) ? Gain.NOTHING : ending(member.line()))
                    : Gain.NOTHING;
        });
        scales.weigh(key, new Scales.Commit(slot, sets.arrived(set)), version(key), List.of(swept, members));
    }

    private Gain ending(int line) {
        return new Gain(-heldCents(line), topIsABid(line) ? -1 : 0);
    }

    private Gain placing(StagedSets.Member member) {
        return member.deposit() == WITHDRAWN || marks.ends(member.mark(), sets.revision(member.set()))
                ? Gain.NOTHING
                : new Gain(withdrawnLots.get(lines.lot(member.line())) ? 0 : member.deposit(), 1);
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
        if (!mayShowABid(line) || !rises(line, precedence)) {
            return false;
        }
        long depositCents = depositCents(entries, index);
        if (!precedence.withdrawal() && !entries.isMember(index) && mayWaitInVain(line)) {
            return (topIsABid(line) || doubt(line).isPresent() || conditions.mayStand(line))
                    && depositCents <= heldCents(line);
        }
        return precedence.withdrawal() || depositCents <= Math.max(heldCents(line), waitingCents(line));
    }

    /** Whether the line's greatest waiting entry is a conditional change, or in a set that has taken no allowance yet. */
    private boolean mayWaitInVain(int line) {
        if (lines.staged(line) == NONE) {
            return false;
        }
        int set = sets.member(lines.staged(line)).set();
        return sets.tag(set) == Entries.NO_TAG || sets.uncountedBids(set) > 0;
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
        if (entries.isCommit(index) && isNew && !isCertain) {
            holdForCommit(key, slot, entries.only(index));
        }
        Precedence precedence = entries.precedence(index, slot);
        Scope scope = entries.scope(index);
        boolean isByMark = isByMark(entries, index);
        boolean waits = precedence.tag() != Entries.NO_TAG || (scope instanceof Scope.Conditional && !isByMark);
        int set = waits ? sets.set(key, precedence.revision(), precedence.tag()) : NONE;
        boolean sweeps = isCertain && scope.equals(Scope.SWEEP);
        if (!entries.isMember(index)) {
            long revision = entries.isPlain(index) ? Long.MAX_VALUE : precedence.revision();
            keys.add(key, Sum.LATEST, Math.max(0, revision - keys.get(key, Sum.LATEST)));
        }
        if (entries.isCommit(index) || scope instanceof Scope.Conditional) {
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
                keys.add(key, Sum.BIDS, precedence.withdrawal() || entries.isMember(index) ? 0 : 1);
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
                    stage(line, entry, mark, scope);
                    if (entries.isMember(index) && !precedence.withdrawal()) {
                        sets.addBid(set, liveCents(entries, index));
                    }
                }
                if (isCertain && scope instanceof Scope.Conditional) {
                    conditions.confirm(line, precedence.revision());
                }
            } else if (isCertain) {
                raise(line, entry, mark, true);
            } else if (rises(line, precedence)) {
                doubts.merge(line, new Doubt(precedence, entry.deposit(), mark), Doubt::and);
            }
            conditions.judge(line, doubt(line).isPresent());
            keys.add(key, Sum.DOUBTS, doubts.size() - doubtedLines);
            keys.add(key, Sum.HELD_CENTS, heldCents(line) - beforeCents);
            if (!entries.isMember(index)) {
                follow(mark, line, isCertain && !waits ? precedence.revision() : 0);
            }
        }
        if (set != NONE) {
            if (entries.isCommit(index) || sets.isCommitted(set)) {
                keys.add(key, Sum.BIDS, sets.takeUncountedBids(set));
            }
            if (sets.isWhole(set)) {
                walks.begin(key, new Walk(() -> sets.takeWaiting(set), member -> release(key, sets.member(member))));
                if (sweepingSets.get(set)) {
                    sweep(key, Floors.EVERY_LOT, precedence.revision(), number);
                }
            }
            if (entries.isCommit(index) && isCertain) {
                freeForCommit(key, new Top(precedence.revision(), number, set, WITHDRAWN));
            }
        } else if (sweeps) {
            sweep(key, entries.lot(index), precedence.revision(), number);
        }
    }

    /** A commit that the cut may leave out holds what it would add, as a doubt on a line that no entry can name. */
    private void holdForCommit(int key, Digest slot, Entries entry) {
        Precedence commit = entry.precedence(0, slot);
        // A book's sum is nearly always exact. A small set's costs less to make so than its signature does.
        if (!entry.scope(0).equals(Scope.SWEEP)
                && sets.arrived(sets.find(key, commit.revision(), commit.tag())) < PendingWalks.TURN) {
            weigh(slot, entry);
        }
        long addedCents = effectOfCommit(key, slot, entry, 0).addedCents();
        scales.forget(key);
        if (addedCents > 0) {
            int line = lines.add(key, Floors.EVERY_LOT, new Line(commit.revision(), commit.tag()));
            if (doubt(line).isEmpty() && lines.top(line).isEmpty()) {
                doubts.put(line, new Doubt(commit, Math.min(addedCents, mostCents(key, 0)), NONE));
                keys.add(key, Sum.DOUBTS, 1);
                keys.add(key, Sum.HELD_CENTS, heldCents(line));
            }
        }
    }

    /** That ends once its members hold their own deposits. */
    private void freeForCommit(int key, Top commit) {
        int line = lines.find(key, Floors.EVERY_LOT, new Line(commit.revision(), sets.tag(commit.set())));
        if (doubt(line).isPresent()) {
            walks.after(List.of(key), () -> raiseAndCount(key, line, commit, NONE, false));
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
        lines.top(line).ifPresent(top -> {
            marks.judgeTop(line, top.revision());
            // A top that had been ended may hold again.
            long mostCents = mostCents(lines.key(line), beforeCents);
            if (top.deposit() > mostCents) {
                lines.setTop(line, new Top(top.revision(), top.slot(), top.set(), mostCents));
            }
        });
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
        conditions.judge(line, doubt(line).isPresent());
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
                        && aBidWaits(line)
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

    private void stage(int line, Top entry, int mark, Scope scope) {
        int member = sets.add(new StagedSets.Member(entry.set(), line, entry.slot(), entry.deposit(), mark));
        if (rises(line, precedence(entry))) {
            if (scope instanceof Scope.Conditional condition) {
                conditions.add(line, entry, condition, mark);
            }
            boolean aBid = aBidWaits(line) || entry.deposit() != WITHDRAWN;
            int heldMark = lines.staged(line) == NONE || sets.heldMark(lines.staged(line)) == mark ? mark : NONE;
            if (!isBelowStaged(line, entry)) {
                lines.setStaged(line, member);
            }
            sets.hold(lines.staged(line), aBid, heldMark);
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
        conditions.judge(line, doubt(line).isPresent());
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
                && (topIsABid(line)
                        || doubt(line)
                                .filter(doubt -> doubt.cents() != WITHDRAWN)
                                .isPresent()
                        || aBidWaits(line));
    }

    private long heldCents(int line) {
        if (line == NONE || withdrawnLots.get(lines.lot(line))) {
            return 0;
        }
        Optional<Top> top = lines.top(line);
        long topCents =
                top.isPresent() && !marks.isEnded(line) ? Math.max(0, top.get().deposit()) : 0;
        return Math.max(
                conditions.heldCents(line, topCents),
                doubt(line).map(Doubt::cents).orElse(0L));
    }

    private boolean topIsABid(int line) {
        return lines.top(line)
                .filter(top -> top.deposit() != WITHDRAWN && !marks.isEnded(line))
                .isPresent();
    }

    /** What a line that holds so much may hold instead, so that its key's sum cannot overflow. */
    private long mostCents(int key, long lineCents) {
        return MAX_HELD_CENTS - keys.get(key, Sum.HELD_CENTS) + lineCents;
    }

    private boolean aBidWaits(int line) {
        return lines.staged(line) != NONE && sets.holdsABid(lines.staged(line));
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
