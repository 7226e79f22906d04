package gavel.core.room;

import gavel.core.book.Book;
import gavel.core.lane.ShardLimits;
import gavel.crypto.sign.VerifyingKey;
import java.util.HashMap;
import java.util.Map;

/**
 * Shares out the room in one validator's lanes. An entry takes the room that is kept for its account's allowance or withdrawals. Past
 * that it takes common room, while its account has only a small part of what is left there.
 */
public final class Room {
    /** A batch takes room itself, and so does the one that records it. Its first entry pays for both. */
    static final int FOR_A_BATCH = 2 * ShardLimits.ENTRIES_PER_BATCH;

    private static final int PARTS_IF_BACKED = 40;
    private static final int PARTS_OTHERWISE = 500;

    /**
     * What there is now.
     *
     * @param limit this validator's part of the shard's limit
     * @param free what is left in this validator's lanes, with all that is kept
     * @param forBids how much of the whole is kept for allowances
     * @param forWithdrawals the same for withdrawals
     * @param spare the same for the batches and guards of accounts that may take no more common room
     * @param accounts how many may bid
     */
    record Supply(int limit, int free, int forBids, int forWithdrawals, int spare, int accounts) {
        boolean isUnderAPart(long own, int parts, int left) {
            return own * Math.min(parts, accounts) < left;
        }
    }

    /**
     * One entry's need.
     *
     * @param kept how many entries of this kind the validator keeps room for, under this key
     * @param backed how many entries its account's funds back, by the {@link Census}
     * @param ofAnEmptyBook whether it may be such a book's one member, which is a guard, or its commit
     */
    record Need(VerifyingKey key, Book.Kind kind, int kept, long backed, boolean beginsBatch, boolean ofAnEmptyBook) {}

    private enum Place {
        FOR_BIDS,
        FOR_WITHDRAWALS,
        COMMON
    }

    /** What each key has taken of each place. A thief's entries therefore do not count against the key that replaces its own. */
    private static final class Taken {
        private static final int PLACES = Place.values().length;

        final Map<VerifyingKey, int[]> byKey = new HashMap<>();
        final int[] total = new int[PLACES];

        @SuppressWarnings("EnumOrdinal")
        int by(VerifyingKey key, Place place) {
            int[] own = byKey.get(key);
            return own == null ? 0 : own[place.ordinal()];
        }

        @SuppressWarnings("EnumOrdinal")
        int left(Place place, int size) {
            return Math.max(0, size - total[place.ordinal()]);
        }

        @SuppressWarnings("EnumOrdinal")
        void add(VerifyingKey key, Place place, int weight) {
            byKey.computeIfAbsent(key, _ -> new int[PLACES])[place.ordinal()] += weight;
            total[place.ordinal()] += weight;
        }
    }

    private static final int BYTES_PER_KEY = 130;

    private final Taken inAll = new Taken();

    private int keysInLeases;

    /** What its own records take. */
    public long heapBytes() {
        return (long) BYTES_PER_KEY * (keysInLeases + inAll.byKey.size());
    }

    /** One auction's use of the room. */
    final class Lease {
        private final Taken here = new Taken();

        boolean fits(Need need, Supply supply) {
            return placeFor(need, supply) != Place.COMMON || hasCommonRoom(need, supply);
        }

        boolean isForAllowance(Need need, Supply supply) {
            return placeFor(need, supply) == Place.FOR_BIDS;
        }

        void take(Need need, Supply supply) {
            keysInLeases += here.byKey.containsKey(need.key()) ? 0 : 1;
            Place place = placeFor(need, supply);
            if (need.beginsBatch()) {
                add(need.key(), hasCommonRoom(need, supply) ? Place.COMMON : place, FOR_A_BATCH);
            }
            add(need.key(), place, 1);
        }

        /** The auction leaves memory. */
        void release() {
            for (VerifyingKey key : here.byKey.keySet()) {
                for (Place place : Place.values()) {
                    add(key, place, -here.by(key, place));
                }
            }
            keysInLeases -= here.byKey.size();
            here.byKey.clear();
        }

        private Place placeFor(Need need, Supply supply) {
            if (need.kind() == Book.Kind.WITHDRAWAL || need.ofAnEmptyBook()) {
                return here.by(need.key(), Place.FOR_WITHDRAWALS) < need.kept() ? Place.FOR_WITHDRAWALS : Place.COMMON;
            }
            return inAll.by(need.key(), Place.FOR_BIDS) < need.kept() && freeForBids(supply) > 0 ? Place.FOR_BIDS : Place.COMMON;
        }

        private void add(VerifyingKey key, Place place, int weight) {
            here.add(key, place, weight);
            inAll.add(key, place, weight);
        }
    }

    private boolean hasCommonRoom(Need need, Supply supply) {
        long own = inAll.by(need.key(), Place.COMMON);
        int left = freeForBids(supply) - inAll.left(Place.FOR_BIDS, supply.forBids());
        return supply.isUnderAPart(own, own < need.backed() ? PARTS_IF_BACKED : PARTS_OTHERWISE, left);
    }

    private int freeForBids(Supply supply) {
        return supply.free() - inAll.left(Place.FOR_WITHDRAWALS, supply.forWithdrawals());
    }
}
