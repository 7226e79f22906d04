package gavel.protocol.opening;

import static gavel.protocol.opening.LinkRows.NONE;

import gavel.protocol.bid.BidKey;
import gavel.protocol.bid.BidKeys;
import gavel.protocol.bid.Link;

/** How far the links from one head have been followed. One thread at a time has it. */
abstract sealed class Chain {
    final LinkRows rows;

    /** The row that has opened, and whose link is followed next. */
    int source;

    long high;
    long low;

    /** The row that this link is tried on. */
    int target;

    Chain(LinkRows rows, int head, BidKey key) {
        this.rows = rows;
        this.source = head;
        this.high = key.high();
        this.low = key.low();
    }

    /** Finds the first target, and returns false if there is none. It may be called again, and then changes nothing. */
    abstract boolean begin();

    /** The position that the source's link names. */
    abstract long position();

    /** The row that most likely comes after the target, or any row. */
    abstract int ahead();

    /** Moves on from a target that has this key if it has opened, and returns false at the end. */
    abstract boolean advance(boolean opened, long keyHigh, long keyLow);

    final void aim(BidKeys keys, int lane) {
        keys.set(
                lane,
                high,
                low,
                position(),
                rows.maskedKey(source, 0),
                rows.maskedKey(source, 1),
                rows.startOfU(target));
    }

    /** Bids, each of which names the position of an earlier one. */
    static final class OfBids extends Chain {
        OfBids(LinkRows rows, int head, BidKey key) {
            super(rows, head, key);
            target = rows.next(head);
        }

        @Override
        boolean begin() {
            return target != NONE;
        }

        @Override
        long position() {
            return rows.position(target);
        }

        @Override
        int ahead() {
            return Math.max(0, rows.next(target));
        }

        @Override
        boolean advance(boolean opened, long keyHigh, long keyLow) {
            source = target;
            high = keyHigh;
            low = keyLow;
            target = rows.next(source);
            return opened && target != NONE;
        }
    }

    /** A set, from the highest index down. A key is tried on every entry at an index, and the first that it opens gives the next. */
    static final class OfMembers extends Chain {
        private final HeadTable table;

        /** Each has an index and then a row. */
        private long[] byIndex = {};

        private int at = NONE;

        // The first that has opened at the target's index.
        private int first = NONE;
        private long firstHigh;
        private long firstLow;

        OfMembers(HeadTable table, int commit, BidKey key) {
            super(table.rows, commit, key);
            this.table = table;
        }

        @Override
        boolean begin() {
            if (at == NONE) {
                byIndex = table.membersOf(source)
                        .mapToLong(member -> (long) rows.from(member) << Integer.SIZE | member)
                        .sorted()
                        .toArray();
                at = byIndex.length - 1;
            }
            target = at == NONE ? NONE : (int) byIndex[at];
            return target != NONE;
        }

        @Override
        long position() {
            return Link.NO_POSITION;
        }

        @Override
        int ahead() {
            return (int) byIndex[Math.max(0, at - 1)];
        }

        @Override
        boolean advance(boolean opened, long keyHigh, long keyLow) {
            if (opened && (first == NONE || rows.isBefore(target, first))) {
                first = target;
                firstHigh = keyHigh;
                firstLow = keyLow;
            }
            if (at == 0) {
                return false;
            }
            at--;
            if (first != NONE && byIndex[at] >> Integer.SIZE != byIndex[at + 1] >> Integer.SIZE) {
                source = first;
                high = firstHigh;
                low = firstLow;
                first = NONE;
            }
            target = (int) byIndex[at];
            return true;
        }
    }
}
