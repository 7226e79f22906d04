package gavel.protocol.tally;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.SlotTable;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.ledger.Bidders;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * One shard's cut in rank order, with every rule applied that needs no amount. An entry's <em>position</em> is its
 * place in that order. Immutable once made.
 *
 * <ul>
 *   <li>A slot counts once: at its earliest well-signed copy, or at its earliest copy if none is well signed.
 *   <li>Each well-signed bid takes its deposit from what its account has left, or is unfunded.
 *   <li>Of an account's entries that name one slot, the first wins and the rest are void. The named bid may rank
 *       earlier or later; a replacement of a bid that never arrived is an ordinary bid.
 *   <li>A replacement is judged with the old deposit freed. If it is unfunded, it has named nothing.
 * </ul>
 */
public final class Standings {
    private static final int NOBODY = -1;
    private static final int POSITION = 0;
    private static final int ACCOUNT = 0;
    private static final byte[] NO_NAME = Wire.encode("");
    private static final Standing[] STANDINGS = Standing.values();
    private static final byte SPARE_COPY = -1;
    private static final Comparator<CheckedBatch> RANK_ORDER =
            Comparator.comparing(checked -> checked.batch().rank(0));

    private record Claim(int account, Digest slot) {}

    private final Bidders bidders;
    private final int shard;
    private final List<CheckedBatch> batches;
    private final int[] batchStarts;
    private final SlotTable slots;
    private final SlotTable keys;
    private final byte[][] encodedNames;
    private final byte[][] encodedRanks;

    private final int[] batchOf;
    private final int[] accounts;
    private final int[] lots;
    private final long[] depositCents;
    private final BitSet namesSlot = new BitSet();

    /** A {@link Standing}'s ordinal, or {@link #SPARE_COPY}. */
    private final byte[] standings;

    /**
     * Applies the rules.
     *
     * @param cut every batch in the shard's cut, in any order
     * @param salt secret from bidders. It changes no outcome.
     */
    public Standings(List<CheckedBatch> cut, Bidders bidders, int shard, long salt) {
        this.bidders = bidders;
        this.shard = shard;
        this.batches = cut.stream()
                .filter(checked -> checked.batch().entries().count() > 0)
                .sorted(RANK_ORDER)
                .toList();
        this.batchStarts = new int[batches.size() + 1];
        for (int batch = 0; batch < batches.size(); batch++) {
            batchStarts[batch + 1] = batchStarts[batch] + entries(batch).count();
        }
        int size = batchStarts[batches.size()];
        this.slots = new SlotTable(1, salt);
        this.keys = new SlotTable(1, salt);
        this.batchOf = new int[size];
        this.accounts = new int[size];
        this.lots = new int[size];
        this.depositCents = new long[size];
        this.standings = new byte[size];
        this.encodedNames = new byte[bidders.count()][];
        this.encodedRanks = new byte[batches.size()][];
        for (int batch = 0; batch < batches.size(); batch++) {
            read(batch);
        }
        for (int position = 0; position < size; position++) {
            countOnce(position);
        }
        new Funds().judgeAll();
    }

    /** How many entries the cut has, spare copies included. */
    int size() {
        return standings.length;
    }

    int shard() {
        return shard;
    }

    /** Whether this is the copy at which its slot counts. */
    boolean counts(int position) {
        return standings[position] != SPARE_COPY;
    }

    /** The position at which the slot counts, or {@link SlotTable#ABSENT}. */
    int find(Digest slot) {
        int number = slots.find(slot);
        return number == SlotTable.ABSENT ? number : (int) slots.get(number, POSITION);
    }

    int lot(int position) {
        return lots[position];
    }

    long depositCents(int position) {
        return depositCents[position];
    }

    Standing standing(int position) {
        return STANDINGS[standings[position]];
    }

    Digest slot(int position) {
        return batches.get(batchOf[position]).slot(index(position));
    }

    Page.Row row(int position) {
        return new Page.Row(
                slot(position),
                accounts[position] == NOBODY ? "" : bidders.name(accounts[position]),
                new Money(depositCents[position]),
                batches.get(batchOf[position]).batch().rank(index(position)),
                named(position),
                standing(position));
    }

    /** Writes the {@link Wire} encoding of {@link #row} with no object made, which takes half the time. */
    void encodeRow(int position, ByteBuffer out) {
        byte[] rank = encodedRanks[batchOf[position]];
        out.put(batches.get(batchOf[position]).slots(), index(position) * Digest.SIZE, Digest.SIZE)
                .put(accounts[position] == NOBODY ? NO_NAME : encodedNames[accounts[position]])
                .putLong(depositCents[position])
                .put(rank, 0, rank.length - Integer.BYTES)
                .putInt(index(position));
        Optional<Digest> named = named(position);
        out.put((byte) (named.isPresent() ? 1 : 0));
        named.ifPresent(slot -> out.put(slot.bytes()));
        out.put(standings[position]);
    }

    /** Puts amounts that come by lane into rank order. */
    long[] byPosition(Function<LaneId, long[]> byLane) {
        Map<LaneId, long[]> lanes = new HashMap<>();
        long[] cents = new long[size()];
        for (int batch = 0; batch < batches.size(); batch++) {
            BatchHeader header = batches.get(batch).batch().header();
            System.arraycopy(
                    lanes.computeIfAbsent(header.lane(), byLane),
                    header.first(),
                    cents,
                    batchStarts[batch],
                    header.count());
        }
        return cents;
    }

    /** Short loops that each miss the cache in one place let the processor overlap the misses. */
    private void read(int batch) {
        CheckedBatch checked = batches.get(batch);
        Entries entries = checked.batch().entries();
        int start = batchStarts[batch];
        encodedRanks[batch] = Wire.encode(checked.batch().rank(0));
        for (int index = 0; index < entries.count(); index++) {
            batchOf[start + index] = batch;
            lots[start + index] = entries.lot(index);
            depositCents[start + index] = entries.depositCents(index);
            if (entries.replaces(index).isPresent()) {
                namesSlot.set(start + index);
            }
        }
        for (int index = 0; index < entries.count(); index++) {
            int account = account(entries.key(index));
            accounts[start + index] = account;
            // A well-signed entry is void until its turn at the funds says otherwise.
            boolean wellSigned = account != NOBODY && checked.wellSigned().get(index);
            set(start + index, wellSigned ? Standing.VOID : Standing.BAD_SIGNATURE);
        }
    }

    /** The ledger's own lookup follows five pointers, so each key is put to it once. */
    private int account(VerifyingKey key) {
        int seen = keys.size();
        int number = keys.add(new Digest(key.w0(), key.w1(), key.w2(), key.w3()));
        if (number == seen) {
            int account = bidders.number(key);
            boolean known = account >= 0 && bidders.shard(account) == shard;
            keys.set(number, ACCOUNT, known ? account : NOBODY);
            if (known) {
                encodedNames[account] = Wire.encode(bidders.name(account));
            }
        }
        return (int) keys.get(number, ACCOUNT);
    }

    /** Leaves the entry's slot counted at the right copy so far. */
    private void countOnce(int position) {
        int seen = slots.size();
        int number = slots.add(slot(position));
        if (number < seen) {
            int earlier = (int) slots.get(number, POSITION);
            if (!isWellSigned(position) || isWellSigned(earlier)) {
                standings[position] = SPARE_COPY;
                return;
            }
            standings[earlier] = SPARE_COPY;
        }
        slots.set(number, POSITION, position);
    }

    /** The walk in rank order that gives each well-signed slot its standing. */
    private final class Funds {
        private final long[] leftCents = new long[bidders.count()];
        private final Set<Claim> claimed = new HashSet<>();
        private final BitSet withdrawn = new BitSet();

        void judgeAll() {
            Arrays.setAll(leftCents, bidders::fundsCents);
            for (int position = 0; position < size(); position++) {
                if (isWellSigned(position)) {
                    set(position, namesSlot.get(position) ? judgeNaming(position) : judgeBid(position, 0));
                }
            }
        }

        private Standing judgeBid(int position, long freedCents) {
            if (withdrawn.get(position)) {
                return Standing.WITHDRAWN;
            }
            if (depositCents[position] > leftCents[accounts[position]] + freedCents) {
                return Standing.UNFUNDED;
            }
            leftCents[accounts[position]] -= depositCents[position];
            return Standing.FUNDED;
        }

        private Standing judgeNaming(int position) {
            Claim claim = new Claim(accounts[position], named(position).orElseThrow());
            if (claimed.contains(claim)) {
                return withdrawn.get(position) ? Standing.WITHDRAWN : Standing.VOID;
            }
            int old = find(claim.slot());
            boolean ownBid = old != SlotTable.ABSENT
                    && accounts[old] == claim.account()
                    && isWellSigned(old)
                    && !isWithdrawal(old);
            long freedCents = ownBid && standing(old) == Standing.FUNDED ? depositCents[old] : 0;
            Standing standing;
            if (isWithdrawal(position)) {
                standing = ownBid ? Standing.APPLIED : Standing.VOID;
            } else {
                standing = judgeBid(position, freedCents);
            }
            if (standing != Standing.UNFUNDED) {
                claimed.add(claim);
                leftCents[claim.account()] += freedCents;
                if (ownBid) {
                    withdrawn.set(old);
                    set(old, Standing.WITHDRAWN);
                }
            }
            return standing;
        }
    }

    private boolean isWellSigned(int position) {
        return counts(position) && standing(position) != Standing.BAD_SIGNATURE;
    }

    private boolean isWithdrawal(int position) {
        return entries(batchOf[position]).isWithdrawal(index(position));
    }

    private Optional<Digest> named(int position) {
        return namesSlot.get(position) ? entries(batchOf[position]).replaces(index(position)) : Optional.empty();
    }

    private void set(int position, Standing standing) {
        standings[position] = (byte) standing.ordinal();
    }

    private Entries entries(int batch) {
        return batches.get(batch).batch().entries();
    }

    private int index(int position) {
        return position - batchStarts[batchOf[position]];
    }
}
