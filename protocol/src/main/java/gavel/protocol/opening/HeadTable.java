package gavel.protocol.opening;

import static gavel.protocol.opening.LinkRows.NONE;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.bid.Cells;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Link;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.bid.SlotTable;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.opening.LinkRows.Lane;
import gavel.wire.Digest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Works out a shard's {@link Heads} as its batches come, by these rules. They use no stamp and no funds, and give the same
 * whatever the order in which the lanes arrive.
 *
 * <ul>
 *   <li>A link counts if both of its ends are well-signed bids of one key, and in no set.
 *   <li>A position that a link counts to is no head. Of several such links, the one at the lowest position decides.
 *   <li>A set's members and a barred key's entries get no shares at all.
 * </ul>
 *
 * <p>All of this goes by position, so a second copy of a bid is opened by itself. For one thread at a time.
 */
public final class HeadTable {
    // A set's columns. Each is a row's number plus one.
    private static final int LAST_MEMBER = 0;
    private static final int COMMIT = 1;

    /** Links may name positions that never come. This many are tried again for each new entry, at most. */
    private static final int RETRIES_PER_ENTRY = 16;

    final LinkRows rows;
    final Map<LaneId, Lane> lanes = new HashMap<>();

    private final Map<Long, Lane> lanesByStart = new HashMap<>();
    private final Predicate<VerifyingKey> isBarred;
    private final SlotTable keyNumbers;
    private final SlotTable sets;
    private final BitSet barredKeys = new BitSet();
    private final BitSet inSets = new BitSet();

    /** The links whose targets are not here yet: a row and a position for each. */
    private long[] early = {};

    private int earlyWords;
    private long filedSinceRetry;

    /** {@code salt} is secret from bidders, and changes no outcome. */
    public HeadTable(Predicate<VerifyingKey> isBarred, long salt, PagedRows.Overflow overflow) {
        this.rows = new LinkRows(overflow);
        this.isBarred = isBarred;
        this.keyNumbers = new SlotTable(0, salt, overflow);
        this.sets = new SlotTable(COMMIT + 1, salt, overflow);
    }

    /** Of a whole cut. */
    public static HeadTable of(Collection<List<CheckedBatch>> lanes, Predicate<VerifyingKey> isBarred) {
        HeadTable table = new HeadTable(isBarred, new SecureRandom().nextLong(), PagedRows.Overflow.NONE);
        lanes.forEach(lane -> lane.forEach(table::add));
        return table;
    }

    /** Each lane's batches must come in their order. */
    public void add(CheckedBatch checked) {
        Entries entries = checked.batch().entries();
        Lane lane = lane(checked.batch().header().lane());
        for (int index = 0; index < entries.count(); index++) {

            if (index % Cells.AT_ONCE == 0) {
                keyNumbers.prefetchKeys(entries, index, Math.min(entries.count(), index + Cells.AT_ONCE));
            }
            int row = rows.add(lane);
            if (!entries.isOld() && checked.wellSigned().get(index) && entries.isSealed(index)) {
                addSealed(row, entries, index);
            }
        }
        filedSinceRetry += entries.count();
    }

    /** Asks again which keys are barred. */
    public void reviewBars() {
        for (int number = 0; number < keyNumbers.size(); number++) {
            Digest words = keyNumbers.slot(number);
            barredKeys.set(number, isBarred.test(new VerifyingKey(words.w0(), words.w1(), words.w2(), words.w3())));
        }
        for (Lane lane : lanes.values()) {
            IntStream.range(0, lane.length)
                    .map(lane::row)
                    .filter(row -> rows.key(row) != NONE && barredKeys.get(rows.key(row)))
                    .forEach(this::forbid);
        }
    }

    /** While more batches may come. They may include a few that a link has already taken away. */
    public Heads headsSoFar() {
        if (filedSinceRetry * RETRIES_PER_ENTRY >= earlyWords / 2) {
            retryEarlyLinks();
        }
        return copy();
    }

    /** Once it has the whole cut. */
    public Heads finalHeads() {
        retryEarlyLinks();
        return copy();
    }

    boolean isInSet(int row) {
        return inSets.get(row);
    }

    /** The sealed members that this commit opens. A copy at a later position opens none, so each has one outcome. */
    IntStream membersOf(int commit) {
        int set = rows.next(commit);
        return sets.get(set, COMMIT) - 1 == commit
                ? IntStream.iterate((int) sets.get(set, LAST_MEMBER) - 1, member -> member != NONE, rows::next)
                : IntStream.empty();
    }

    private void addSealed(int row, Entries entries, int index) {
        int key = number(entries.key(index));
        rows.fill(row, entries, index, key);
        if (barredKeys.get(key)) {
            forbid(row);
        }
        if (entries.tag(index) != Entries.NO_TAG) {
            addToSet(row, entries, index, sets.add(new Digest(key, entries.revision(index), entries.tag(index), 0)));
        } else if (entries.hasLink(index)) {
            rows.lane(row).linking.set(rows.place(row));
            link(row, entries.link(index).position());
        }
    }

    private void addToSet(int row, Entries entries, int index, int set) {
        inSets.set(row);
        if (entries.isCommit(index)) {
            int first = (int) sets.get(set, COMMIT) - 1;
            rows.setNext(row, set);
            if (first == NONE || rows.isBefore(row, first)) {
                sets.set(set, COMMIT, row + 1L);
            }
        } else {
            forbid(row);
            rows.setFrom(row, entries.memberIndex(index));
            rows.setNext(row, (int) sets.get(set, LAST_MEMBER) - 1);
            sets.set(set, LAST_MEMBER, row + 1L);
        }
    }

    private void link(int row, long position) {
        Lane lane = lanesByStart.get(Link.laneStart(position));
        long place = position - Link.laneStart(position);
        if (lane == null || place >= lane.length) {
            early = earlyWords < early.length ? early : Arrays.copyOf(early, 2 * earlyWords + 2);
            early[earlyWords++] = row;
            early[earlyWords++] = position;
            return;
        }
        int target = lane.row((int) place);
        int rival = rows.from(target);
        if (rows.key(target) == rows.key(row) && !inSets.get(target) && (rival == NONE || rows.isBefore(row, rival))) {
            if (rival != NONE) {
                rows.setNext(rival, NONE);
            }
            rows.setNext(row, target);
            rows.setFrom(target, row);
            lane.needless.set((int) place);
        }
    }

    /** Those that are still early are written back over those that have been read. */
    private void retryEarlyLinks() {
        int words = earlyWords;
        earlyWords = 0;
        filedSinceRetry = 0;
        for (int at = 0; at < words; at += 2) {
            link((int) early[at], early[at + 1]);
        }
    }

    private void forbid(int row) {
        rows.lane(row).needless.set(rows.place(row));
        rows.lane(row).forbidden.set(rows.place(row));
    }

    private Heads copy() {
        Map<LaneId, Heads.OfLane> copies = new HashMap<>();
        lanes.forEach((id, lane) -> copies.put(
                id,
                new Heads.OfLane(lane.length, (BitSet) lane.needless.clone(), (BitSet) lane.forbidden.clone(), (BitSet)
                        lane.linking.clone())));
        return new Heads(copies);
    }

    private Lane lane(LaneId id) {
        Lane lane = lanes.computeIfAbsent(id, _ -> new Lane(id, lanes.size()));
        if (Link.position(id, 0) != Link.NO_POSITION) {
            lanesByStart.putIfAbsent(Link.position(id, 0), lane);
        }
        return lane;
    }

    private int number(VerifyingKey key) {
        int known = keyNumbers.size();
        int number = keyNumbers.add(SlotTable.words(key));
        if (number == known) {
            barredKeys.set(number, isBarred.test(key));
        }
        return number;
    }
}
