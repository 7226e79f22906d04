package gavel.core.book;

import static gavel.protocol.table.EntryTable.NONE;

import gavel.core.book.KeyTotals.Sum;
import gavel.core.book.LineTops.Part;
import gavel.core.book.PendingWalks.Walk;
import gavel.core.book.Scales.Gain;
import gavel.core.lane.ShardLimits;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.bid.Precedence;
import gavel.protocol.bid.Scope;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.table.EntryTable;
import gavel.wire.Digest;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * One process's running view of an auction's lines. A line holds the deposit of its <i>top</i>, the entry with the greatest
 * {@link Precedence}. An entry that the cut may leave out is a <i>doubt</i>, and its line holds enough for either outcome.
 * Rows, keys, lines and sets go by their numbers in the {@link EntryTable}.
 *
 * <p>A set takes neither funds nor allowance until it is committed, so one that was stopped is in nobody's way. Its members and its commit are judged
 * by what the key would hold with the set in place of its present bids.
 *
 * <p>A sweep or a commit that reaches many lines frees their deposits only as its {@link PendingWalks walk} goes on.
 *
 * <p>It goes by keys and knows nothing of accounts. An account has one key that counts in an auction, so a revocation only
 * changes which key is asked about, and it does not matter whether an entry or the order arrives here first.
 */
public class Book implements DepositCounter {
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

    private final EntryTable table;
    private final boolean holdsDeposits;
    private final KeyTotals keys;
    private final LineTops lines;
    private final StagedSets sets;
    private final PendingWalks walks = new PendingWalks();
    private final Floors floors;
    private final Scales scales = new Scales(walks);

    /** By row, as are the next two. */
    private final BitSet seen = new BitSet();

    private final BitSet tookBackABid = new BitSet();
    private final BitSet doubtedCommits = new BitSet();

    /** By key and then by date, what each commit that the cut may leave out holds. That is what it would add. */
    private final Map<Integer, NavigableMap<Precedence, Long>> heldForCommits = new HashMap<>();

    private final BitSet withdrawnLots = new BitSet();

    @SuppressWarnings("UnusedVariable") // The compiler would drop reads whose values go nowhere.
    private long prefetched;

    /** @param holdsDeposits false under a credit limit, where the tally ignores them */
    public Book(EntryTable table, boolean holdsDeposits, PagedRows.Overflow overflow) {
        this.table = table;
        this.holdsDeposits = holdsDeposits;
        this.keys = new KeyTotals(overflow);
        this.lines = new LineTops(keys, table.salt(), overflow);
        this.sets = new StagedSets(overflow);
        this.floors = new Floors(table, lines, walks, this::review, overflow);
    }

    @Override
    public long heldCents(VerifyingKey key) {
        return keys.get(table.findKey(key), Sum.HELD_CENTS);
    }

    @Override
    public OptionalInt changeCount(VerifyingKey key) {
        int number = table.findKey(key);
        return hasDoubts(number) || walks.has(number)
                ? OptionalInt.empty()
                : OptionalInt.of((int) keys.get(number, Sum.CHANGES));
    }

    protected boolean hasDoubts(int key) {
        return keys.get(key, Sum.DOUBTS) > 0;
    }

    protected final boolean isWhole(int set) {
        return sets.isWhole(set);
    }

    PendingWalks walks() {
        return walks;
    }

    /** Runs {@code then} once the entries so far have freed all that they will: those of this key, or else of every one. */
    void afterWalks(Optional<VerifyingKey> key, Runnable then) {
        walks.after(key.map(table::findKey).map(List::of).orElseGet(walks::keys), then);
    }

    public int bidCount(VerifyingKey key) {
        return (int) keys.get(table.findKey(key), Sum.BIDS);
    }

    /** It changes nothing, so the entry need not have been checked. */
    public Effect effect(Digest slot, Entries entries, int index) {
        Precedence precedence = entries.precedence(index, slot);
        int row = table.find(slot);
        if (row != NONE && seen.get(row)) {
            Kind kind = entries.isCommit(index) ? Kind.COMMIT : kind(precedence, tookBackABid.get(row));
            return new Effect(kind, true, 0, 0, false);
        }
        int key = table.findKey(entries.key(index));
        if (entries.isCommit(index)) {
            return effectOfCommit(key, slot, entries, index);
        }
        int line = table.findLine(key, slot, entries, index);
        boolean isMember = entries.isMember(index);
        boolean rises = rises(key, entries.lot(index), line, precedence);
        long depositCents = depositCents(entries, index);
        Kind kind = kind(precedence, rises && takesBackABid(line, precedence.withdrawal(), isMember, depositCents));
        int set = isMember ? table.findSet(key, precedence.revision(), precedence.tag()) : NONE;
        // Until its commit is judged, a set may be a book that ends all the key's other bids.
        boolean mayEndAll = isMember && !sets.isCommitted(set);
        long addedCents = isMember
                ? sets.cents(set)
                        + (withdrawnLots.get(entries.lot(index)) ? 0 : depositCents)
                        - (mayEndAll ? keys.get(key, Sum.HELD_CENTS) : 0)
                : rises ? depositCents - lines.heldCents(line) : 0;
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
        int set = table.findSet(key, entries.revision(index), entries.tag(index));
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
        int key = table.addKey(commit.key(0));
        int set = table.findSet(key, commit.revision(0), commit.tag(0));
        long sweepsBelow = commit.scope(0).equals(Scope.SWEEP) ? commit.revision(0) : 0;
        IntPredicate isSwept = line -> {
            int top = lines.get(line, Part.TOP);
            int shown = top == NONE ? lines.get(line, Part.DOUBT) : top;
            return (shown == NONE || !table.isPlain(shown)) && (top == NONE ? 0 : table.revision(top)) < sweepsBelow;
        };
        Scales.Part swept = new Scales.Part(
                () -> sweepsBelow == 0 ? IntStream.empty() : lines.ofKey(key),
                line -> isSwept.test(line) ? ending(line) : Gain.NOTHING);
        Scales.Part members = new Scales.Part(() -> sets.waiting(set), member -> {
            int line = table.line(member);
            Gain placing = table.isWithdrawal(member) ? Gain.NOTHING : new Gain(liveCents(member), 1);
            return rises(member) ? placing.plus(isSwept.test(line) ? Gain.NOTHING : ending(line)) : Gain.NOTHING;
        });
        scales.weigh(key, new Scales.Commit(slot, sets.arrived(set)), version(key), List.of(swept, members));
    }

    private Gain ending(int line) {
        return new Gain(-lines.heldCents(line), topIsABid(line) ? -1 : 0);
    }

    private static Kind kind(Precedence precedence, boolean takesBackABid) {
        if (precedence.withdrawal()) {
            return takesBackABid ? Kind.WITHDRAWAL : Kind.GUARD;
        }
        return takesBackABid ? Kind.CHANGE : Kind.BID;
    }

    /** Of an entry that would be its line's top. */
    private boolean takesBackABid(int line, boolean isWithdrawal, boolean isMember, long depositCents) {
        if (!topIsABid(line) && lines.get(line, Part.DEAREST_DOUBT) == NONE && !lines.aBidWaits(line)) {
            return false;
        }
        int staged = lines.get(line, Part.STAGED);
        if (!isWithdrawal && !isMember && staged != NONE && sets.uncountedBids(table.set(staged)) > 0) {
            // That member's set has taken no allowance yet, and may never come to count.
            return (topIsABid(line) || lines.get(line, Part.DOUBT) != NONE) && depositCents <= lines.heldCents(line);
        }
        return isWithdrawal || depositCents <= Math.max(lines.heldCents(line), depositCents(staged));
    }

    @Override
    public void count(CheckedBatch filed, int from, int to) {
        int[] rows = table.rows(filed.batch().header());
        prefetch(rows, from, to);
        Entries entries = filed.batch().entries();
        for (int i = from; i < to; i++) {
            if (table.isWellSigned(rows[i])) {
                enter(table.original(rows[i]), entries, i, true);
            }
        }
    }

    /** Short loops keep the most reads in flight. */
    private void prefetch(int[] rows, int from, int to) {
        int[] itsKeys = new int[to - from];
        int[] tops = new int[to - from];
        for (int i = 0; i < tops.length; i++) {
            itsKeys[i] = table.key(rows[from + i]);
            tops[i] = table.line(rows[from + i]);
        }
        long sum = 0;
        for (int i = 0; i < tops.length; i++) {
            sum += keys.get(itsKeys[i], Sum.HELD_CENTS);
            tops[i] = lines.get(tops[i], Part.TOP);
        }
        prefetched = sum;
        table.prefetchWhole(tops);
    }

    @Override
    public void count(Digest slot, Entries entries, int index) {
        enter(table.addAhead(slot, entries, index), entries, index, true);
    }

    @Override
    public void hold(Digest slot, Entries entries, int index) {
        enter(table.addAhead(slot, entries, index), entries, index, false);
    }

    /** From now on the lines of these lots hold nothing. They include all that it was given before. */
    public void withdraw(List<Integer> lots) {
        if (lots.size() != withdrawnLots.cardinality()) {
            lots.forEach(withdrawnLots::set);
            lines.all().filter(line -> withdrawnLots.get(table.lotOfLine(line))).forEach(this::review);
        }
    }

    /** Takes an entry by the first row of its slot. */
    protected void enter(int row, Entries entries, int index, boolean isCertain) {
        int key = table.key(row);
        boolean isNew = !seen.get(row);
        seen.set(row);
        if (table.isCommit(row)) {
            enterCommit(row, entries.only(index), isNew, isCertain);
        } else {
            enterOnItsLine(row, isNew, isCertain);
        }
        if (!table.isMember(row)) {
            long revision = table.isPlain(row) ? Long.MAX_VALUE : table.revision(row);
            keys.add(key, Sum.LATEST, Math.max(0, revision - keys.get(key, Sum.LATEST)));
        }
    }

    private void enterOnItsLine(int row, boolean isNew, boolean isCertain) {
        int key = table.key(row);
        int line = table.line(row);
        boolean isMember = table.isMember(row);
        boolean isWithdrawal = table.isWithdrawal(row);
        if (!lines.add(line, key, table.lot(row)) && isNew) {
            keys.add(key, Sum.CHANGES, 1);
            if (rises(row) && takesBackABid(line, isWithdrawal, isMember, depositCents(row))) {
                tookBackABid.set(row);
            }
        }
        if (isMember) {
            if (isNew) {
                stage(row);
            }
            advance(key, table.set(row));
            return;
        }
        keys.add(key, Sum.BIDS, isNew && !isWithdrawal ? 1 : 0);
        if (!isCertain) {
            doubt(row);
        } else {
            raise(row);
            if (table.isSweep(row)) {
                sweep(row);
            }
        }
    }

    private void enterCommit(int row, Entries entry, boolean isNew, boolean isCertain) {
        int key = table.key(row);
        int set = table.set(row);
        if (isNew && !isCertain) {
            holdForCommit(row, entry);
            doubtedCommits.set(row);
            keys.add(key, Sum.DOUBTS, 1);
        } else if (isCertain) {
            keys.add(key, Sum.DOUBTS, doubtedCommits.get(row) ? -1 : 0);
            doubtedCommits.clear(row);
            sets.commit(set, table.placeInSet(row));
            if (table.isSweep(row)) {
                sets.setSweep(set, row);
            }
        }
        keys.add(key, Sum.BIDS, sets.takeUncountedBids(set));
        advance(key, set);
        if (isCertain && heldForCommits.containsKey(key)) {
            // By then its members hold their own deposits.
            walks.after(
                    List.of(key),
                    () -> freeCommits(key, all -> all.subMap(table.date(row), true, table.date(row), true)));
        }
    }

    private void holdForCommit(int row, Entries entry) {
        int key = table.key(row);
        int set = table.set(row);
        // A book's sum is nearly always exact. A small set's costs less to make so than its signature does.
        if (!table.isSweep(row) && sets.arrived(set) < PendingWalks.TURN) {
            weigh(table.slot(row), entry);
        }
        long cents = Math.min(effectOfCommit(key, table.slot(row), entry, 0).addedCents(), roomCents(key));
        scales.forget(key);
        if (cents > 0
                && heldForCommits.computeIfAbsent(key, _ -> new TreeMap<>()).putIfAbsent(table.date(row), cents)
                        == null) {
            keys.add(key, Sum.DOUBTS, 1);
            keys.add(key, Sum.HELD_CENTS, cents);
        }
    }

    private void freeCommits(int key, UnaryOperator<NavigableMap<Precedence, Long>> which) {
        heldForCommits.computeIfPresent(key, (_, all) -> {
            Map<Precedence, Long> freed = which.apply(all);
            keys.add(key, Sum.DOUBTS, -freed.size());
            freed.values().forEach(cents -> keys.add(key, Sum.HELD_CENTS, -cents));
            freed.clear();
            return all.isEmpty() ? null : all;
        });
    }

    private void stage(int member) {
        int line = table.line(member);
        sets.add(table.set(member), member);
        if (!table.isWithdrawal(member)) {
            sets.addBid(table.set(member), liveCents(member));
        }
        if (rises(member)) {
            lines.setABidWaits(line, lines.aBidWaits(line) || !table.isWithdrawal(member));
            keepGreater(line, Part.STAGED, member);
        }
    }

    /** Lets the members that wait count, if their set is whole. */
    private void advance(int key, int set) {
        if (sets.isCommitted(set)) {
            keys.add(key, Sum.BIDS, sets.takeUncountedBids(set));
        }
        if (sets.isWhole(set)) {
            walks.begin(key, new Walk(() -> sets.takeWaiting(set), member -> {
                raise(member);
                if (table.isSweep(member)) {
                    sweep(member);
                }
                keys.add(key, Sum.CHANGES, 1);
            }));
            if (sets.sweep(set) != NONE) {
                sweep(sets.sweep(set));
            }
        }
    }

    private void sweep(int row) {
        if (floors.lift(row)) {
            keys.add(table.key(row), Sum.CHANGES, 1);
            if (table.isCommit(row)) {
                freeCommits(table.key(row), all -> all.headMap(table.date(row), false));
            }
        }
    }

    private void raise(int row) {
        keepGreater(table.line(row), Part.TOP, row);
        review(table.line(row));
    }

    private void doubt(int row) {
        int line = table.line(row);
        if (rises(row)) {
            keys.add(table.key(row), Sum.DOUBTS, lines.get(line, Part.DOUBT) == NONE ? 1 : 0);
            keepGreater(line, Part.DOUBT, row);
            if (!table.isWithdrawal(row) && depositCents(row) > depositCents(lines.get(line, Part.DEAREST_DOUBT))) {
                lines.set(line, Part.DEAREST_DOUBT, row);
            }
            review(line);
        }
    }

    private void keepGreater(int line, Part part, int row) {
        int known = lines.get(line, part);
        if (known == NONE || table.overrides(row, known)) {
            lines.set(line, part, row);
        }
    }

    /** Forgets what can no longer come to stand on the line, and has it hold enough for the rest. */
    private void review(int line) {
        int key = table.keyOfLine(line);
        if (isBuried(lines.get(line, Part.STAGED))) {
            lines.set(line, Part.STAGED, NONE);
        }
        if (isBuried(lines.get(line, Part.DOUBT))) {
            lines.set(line, Part.DOUBT, NONE);
            lines.set(line, Part.DEAREST_DOUBT, NONE);
            keys.add(key, Sum.DOUBTS, -1);
        }
        long beforeCents = lines.heldCents(line);
        long topCents = topIsABid(line) ? liveCents(lines.get(line, Part.TOP)) : 0;
        long cents = Math.min(
                Math.max(topCents, liveCents(lines.get(line, Part.DEAREST_DOUBT))), roomCents(key) + beforeCents);
        lines.setHeldCents(line, cents);
        keys.add(key, Sum.HELD_CENTS, cents - beforeCents);
    }

    private boolean isBuried(int row) {
        return row != NONE && !rises(row);
    }

    /** Whether the entry would be its line's top, and is not swept. */
    private boolean rises(int row) {
        int top = lines.get(table.line(row), Part.TOP);
        return (top == NONE || (top != row && table.overrides(row, top))) && !floors.end(row);
    }

    /** The same for one that has no row. */
    private boolean rises(int key, int lot, int line, Precedence entry) {
        int top = lines.get(line, Part.TOP);
        return (top == NONE || entry.overrides(table.precedence(top)))
                && !floors.end(key, lot, entry.revision(), entry.tag());
    }

    private boolean topIsABid(int line) {
        int top = lines.get(line, Part.TOP);
        return top != NONE && !table.isWithdrawal(top) && !floors.end(top);
    }

    /** What the key may hold in addition, so that its sum cannot overflow. */
    private long roomCents(int key) {
        return MAX_HELD_CENTS - keys.get(key, Sum.HELD_CENTS);
    }

    /** What the entry holds if it stands. */
    protected final long liveCents(int row) {
        return row == NONE || withdrawnLots.get(table.lot(row)) ? 0 : depositCents(row);
    }

    protected final long depositCents(Entries entries, int index) {
        return holdsDeposits ? entries.depositCents(index) : 0;
    }

    /** Less than any for {@code NONE}. */
    private long depositCents(int row) {
        return row == NONE ? -1 : holdsDeposits ? table.depositCents(row) : 0;
    }
}
