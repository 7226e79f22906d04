package gavel.oracle.model;

import gavel.oracle.history.Row;
import gavel.oracle.history.Step;

/**
 * What the exchange's orders have made of the auction.
 *
 * @param listing the latest, counted from 0
 * @param highestBefore the highest price of the listing before that
 * @param bars how many revocations and suspensions there have been
 * @param suspendedIn the latest listing that a suspension reached, or -1
 * @param northWithdrawnIn the latest listing from which the exchange withdrew that lot, or -1
 */
record Terms(
        int listing,
        Stage stage,
        int highestPrice,
        int highestBefore,
        int bars,
        int suspendedIn,
        int northWithdrawnIn) {
    static final Terms FIRST = new Terms(0, Stage.OPEN, Integer.MAX_VALUE, Integer.MAX_VALUE, 0, -1, -1);

    enum Stage {
        OPEN,
        CANCELLED,
        CLOSED
    }

    Terms after(Step.Event event) {
        return switch (event) {
            case CANCEL -> at(Stage.CANCELLED);
            case CLOSE -> stage == Stage.OPEN ? at(Stage.CLOSED) : this;
            case POSTPONE -> relisted(Integer.MAX_VALUE);
            case NARROW -> relisted(Step.Event.NARROW_RANGE);
            case REVOKE ->
                new Terms(listing, stage, highestPrice, highestBefore, bars + 1, suspendedIn, northWithdrawnIn);
            case SUSPEND -> new Terms(listing, stage, highestPrice, highestBefore, bars + 1, listing, northWithdrawnIn);
            case DROP_NORTH ->
                stage == Stage.OPEN
                        ? new Terms(listing, stage, highestPrice, highestBefore, bars, suspendedIn, listing)
                        : this;
            case ARRIVE, BACKUP, RESTART, SET_CLOCK, SLEW, NEXT_DAY -> this;
        };
    }

    /** The listing before, as a program takes it that has not heard of its end. */
    Terms earlier() {
        return new Terms(
                listing - 1, Stage.OPEN, highestBefore, Integer.MAX_VALUE, bars, suspendedIn, northWithdrawnIn);
    }

    /** Whether the account may bid in the latest listing. */
    boolean isOpen() {
        return stage == Stage.OPEN && suspendedIn != listing;
    }

    boolean lacks(String lot) {
        return lot.equals(Row.WHOLE) && northWithdrawnIn == listing;
    }

    boolean takes(Instruction instruction) {
        return isOpen()
                && instruction.kind() != Instruction.Kind.STOPPED
                && instruction.listing() == listing
                && !isBarred(instruction)
                && !lacks(instruction.place().lot());
    }

    boolean isBarred(Instruction instruction) {
        return instruction.bars() < bars || instruction.listing() <= suspendedIn;
    }

    boolean isCancelled(Instruction instruction) {
        return instruction.listing() < listing || stage == Stage.CANCELLED;
    }

    /** Whether the exchange has withdrawn this lot since the instruction. */
    boolean voids(Instruction instruction, String lot) {
        return lot.equals(Row.WHOLE) && instruction.listing() <= northWithdrawnIn;
    }

    private Terms at(Stage next) {
        return new Terms(listing, next, highestPrice, highestBefore, bars, suspendedIn, northWithdrawnIn);
    }

    private Terms relisted(int highest) {
        return new Terms(listing + 1, Stage.OPEN, highest, highestPrice, bars, suspendedIn, northWithdrawnIn);
    }
}
