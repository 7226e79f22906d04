package gavel.core.lane;

/** What one auction's lanes must know of the heap that they share with other auctions. */
public interface SharedHeap {
    /** The room that a validator's lanes take in the other auctions, with its part of what all the lots take. */
    int takenElsewhere(int owner);

    /** How many of their entries there are no withdrawals. */
    default int bidsElsewhere(int owner) {
        return 0;
    }

    /** How many of them may still need a check or shares. */
    default int unsharedElsewhere(int owner) {
        return 0;
    }

    /** Whether the other auctions have counted the deposits and the room that their entries took before this start. */
    default boolean isFiledElsewhere() {
        return true;
    }

    /** Whether even certified batches must be done without, since there is no memory for them. */
    boolean isExhausted();

    /** Whether this owner's stored batches are read into memory. */
    default boolean loads(int owner) {
        return true;
    }

    /** Whether they are read whole, to see which are there, and not taken from the index of their headers. */
    default boolean readsEveryBatch() {
        return false;
    }

    /** How much of those fits, in entries. A larger heap may have stored them. */
    default int mostToLoad() {
        return Integer.MAX_VALUE;
    }
}
