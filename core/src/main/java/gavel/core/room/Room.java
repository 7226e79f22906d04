package gavel.core.room;

import gavel.core.book.Book;
import gavel.core.lane.ShardLimits;
import gavel.crypto.sign.VerifyingKey;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Shares out the room in one validator's lanes, for all the auctions in memory. There is one rule. An entry takes the room
 * that is <i>kept</i> for its account. Past that it takes <i>common</i> room, while its account has only a small part
 * of what is left there. So the greedy stop while others can still begin. Its changes are then counted apart, so that it
 * can still lower its prices. When all of that is gone, it can still set an empty book, which withdraws everything.
 *
 * <p>Only what this validator proposes counts here. An account therefore pays for its own copies and never for a liar's,
 * and nothing depends on how soon this validator learns of the others' entries. journal/room.md has the reasons.
 */
public final class Room {
    /** A batch takes room itself, and so does the one that records it. Its first entry pays for both. */
    static final int FOR_A_BATCH = 2 * ShardLimits.ENTRIES_PER_BATCH;

    /** With a third of the free room, an account can use its default allowance even with heaps of 512 MB. */
    private static final int PARTS_OF_COMMON = 3;

    /** The last ninth of the lanes goes in parts so small that 40,000 accounts can still place their first bids. */
    private static final int LAST_PART = 9;

    private static final int PARTS_OF_THE_LAST = 500;

    /** Such a part of the lanes is an account's <i>portion</i>, which a hundred greedy accounts cannot take from it. */
    private static final int PORTIONS = 280;

    private static final int GREEDY_ACCOUNTS = 100;

    /** What those can get, which leaves room for a standard day. */
    private static final int PERCENT_FOR_THE_GREEDY = 61;

    /**
     * Beyond their portions that is a pool. So that a handful cannot empty it, an account with more than a few portions must
     * leave this much there, and one whose funds do not back its entries twice as much.
     */
    private static final int PERCENT_TO_LEAVE = 6;

    private static final int FEW_PORTIONS = 8;

    /** Accounts with over a 500th of the lanes each are large. Once they have this, one needs the funds to back its entries. */
    private static final int PERCENT_FOR_THE_UNBACKED = 25;

    /** Such a part of the lanes may go to the changes of accounts that have had their part of the common room. */
    private static final int PART_FOR_CHANGES = 16;

    /** New bids leave this part, so that a shard which is full of them still takes some changes. */
    private static final int PART_ONLY_FOR_CHANGES = 64;

    /** What an account may take in an auction, however much it has in others. */
    private static final int FIRST_IN_AN_AUCTION = 16;

    /** The guards and commits that an account can still send when it has no room. */
    private static final int SPARE_GUARDS = 16;

    /** What an account may take for the members of empty books when it has nothing else, and as much for their commits. */
    private static final int FOR_EMPTY_BOOKS = 4 * (1 + FOR_A_BATCH);

    /** Withdrawals that come one at a time take more than is kept for them, but must leave this part of the lanes. */
    private static final int PART_ONLY_FOR_EMPTY_BOOKS = 32;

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
        SPARE,
        /** The same room, counted apart so that batches use up no account's guards. */
        SPARE_FOR_BATCHES,
        COMMON,
        /** The same room, past an account's part of it. */
        COMMON_FOR_CHANGES,
        /** The last resort, by which an account withdraws all its bids. */
        FOR_EMPTY_MEMBERS,
        /** Counted apart, so that books which stopped can never use up the room to commit one of them. */
        FOR_EMPTY_COMMITS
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

    /** The keys of the large accounts, and all the common room that they have. */
    private final Set<VerifyingKey> large = new HashSet<>();

    private int takenByTheLarge;
    private int takenPastPortions;
    private int keysInLeases;

    /** What its own records take. */
    public long heapBytes() {
        return (long) BYTES_PER_KEY * (keysInLeases + inAll.byKey.size());
    }

    /** One auction's use of the room. */
    final class Lease {
        private final Taken here = new Taken();
        private int mostOfASmallAccount;
        private int portion;

        boolean fits(Need need, Supply supply) {
            return placeFor(need, supply) != Place.COMMON || hasCommonRoom(need, supply);
        }

        boolean isForAllowance(Need need, Supply supply) {
            return placeFor(need, supply) == Place.FOR_BIDS;
        }

        /** It takes the room whether or not the entry {@link #fits}, since an earlier boot's entries have it already. */
        void take(Need need, Supply supply) {
            keysInLeases += here.byKey.containsKey(need.key()) ? 0 : 1;
            mostOfASmallAccount = supply.limit() / PARTS_OF_THE_LAST;
            portion = supply.limit() / PORTIONS;
            Place place = placeFor(need, supply);
            if (need.beginsBatch()) {
                add(need.key(), placeForBatch(need, place, supply), FOR_A_BATCH);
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
            VerifyingKey key = need.key();
            Book.Kind kind = need.kind();
            if (kind == Book.Kind.WITHDRAWAL) {
                boolean isKept = here.by(key, Place.FOR_WITHDRAWALS) < need.kept()
                        && supply.free() > supply.limit() / PART_ONLY_FOR_EMPTY_BOOKS;
                return isKept ? Place.FOR_WITHDRAWALS : Place.COMMON;
            }
            if (inAll.by(key, Place.FOR_BIDS) < need.kept() && freeForBids(supply) > 0) {
                return Place.FOR_BIDS;
            }
            if (kind == Book.Kind.BID || hasCommonRoom(need, supply)) {
                return Place.COMMON;
            }
            if (kind != Book.Kind.CHANGE && here.by(key, Place.SPARE) < SPARE_GUARDS && hasSpareRoom(supply)) {
                return Place.SPARE;
            }
            if (kind != Book.Kind.GUARD && hasRoomForChanges(key, supply)) {
                return Place.COMMON_FOR_CHANGES;
            }
            Place last = kind == Book.Kind.COMMIT ? Place.FOR_EMPTY_COMMITS : Place.FOR_EMPTY_MEMBERS;
            return need.ofAnEmptyBook() && here.by(key, last) < FOR_EMPTY_BOOKS ? last : Place.COMMON;
        }

        /** What is kept is promised in entries, however they are batched, so it pays for a batch only if nothing else can. */
        private Place placeForBatch(Need need, Place ofEntry, Supply supply) {
            if (ofEntry == Place.COMMON || hasCommonRoom(need, supply)) {
                return Place.COMMON;
            }
            return ofEntry != Place.COMMON_FOR_CHANGES && hasSpareRoom(supply) ? Place.SPARE_FOR_BATCHES : ofEntry;
        }

        private void add(VerifyingKey key, Place place, int weight) {
            here.add(key, place, weight);
            inAll.add(key, place, weight);
            if (place == Place.COMMON) {
                int own = inAll.by(key, place);
                takenPastPortions += Math.max(own, portion) - Math.max(own - weight, portion);
                if (large.remove(key)) {
                    takenByTheLarge -= own - weight;
                }
                if (own > mostOfASmallAccount) {
                    large.add(key);
                    takenByTheLarge += own;
                }
            }
        }

        private boolean hasCommonRoom(Need need, Supply supply) {
            int common = commonLeft(supply);
            int beforeTheLast = common - supply.limit() / LAST_PART;
            long own = inAll.by(need.key(), Place.COMMON);
            int forChanges = inAll.left(Place.COMMON_FOR_CHANGES, supply.limit() / PART_ONLY_FOR_CHANGES);
            return supply.isUnderAPart(own, PARTS_OF_THE_LAST, common - forChanges)
                    || (supply.isUnderAPart(own, PARTS_OF_COMMON, beforeTheLast) && mayBeLarge(own, need, supply))
                    || (beforeTheLast > 0 && here.by(need.key(), Place.COMMON) < FIRST_IN_AN_AUCTION);
        }
    }

    private boolean mayBeLarge(long own, Need need, Supply supply) {
        long limit = supply.limit();
        long portion = limit / PORTIONS;
        boolean isBacked = own < need.backed();
        int toLeave = !isBacked ? 2 * PERCENT_TO_LEAVE : own < FEW_PORTIONS * portion ? 0 : PERCENT_TO_LEAVE;
        long pool = limit * (PERCENT_FOR_THE_GREEDY - toLeave) / 100
                - portion * Math.min(GREEDY_ACCOUNTS, supply.accounts());
        return (own < portion || takenPastPortions < pool)
                && (isBacked || takenByTheLarge < limit * PERCENT_FOR_THE_UNBACKED / 100);
    }

    /** It goes in the same parts as the rest of the common room. */
    private boolean hasRoomForChanges(VerifyingKey key, Supply supply) {
        int most = supply.limit() / PART_FOR_CHANGES;
        int left = Math.min(commonLeft(supply), inAll.left(Place.COMMON_FOR_CHANGES, most));
        long own = inAll.by(key, Place.COMMON_FOR_CHANGES);
        return supply.isUnderAPart(own, PARTS_OF_THE_LAST, left)
                || supply.isUnderAPart(own, PARTS_OF_COMMON, left - most / LAST_PART);
    }

    private int commonLeft(Supply supply) {
        return freeForBids(supply) - inAll.left(Place.FOR_BIDS, supply.forBids());
    }

    private boolean hasSpareRoom(Supply supply) {
        return spareLeft(supply) > 0;
    }

    private int spareLeft(Supply supply) {
        return inAll.left(Place.SPARE, inAll.left(Place.SPARE_FOR_BATCHES, supply.spare()));
    }

    private int freeForBids(Supply supply) {
        return supply.free() - inAll.left(Place.FOR_WITHDRAWALS, supply.forWithdrawals()) - spareLeft(supply);
    }
}
