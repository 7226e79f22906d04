package gavel.protocol.tally;

import gavel.wire.Tag;

/** What one validator can say of a slot of its shard once bidding is over. */
public sealed interface SlotFate {
    @Tag(1)
    record Included(ProvedRow proof) implements SlotFate {}

    /** The slot is not in the revealed set. This is one validator's word, and final once 2q - n have given it. */
    @Tag(2)
    record Excluded() implements SlotFate {}

    /** There is no result yet, or this validator does not hold its rows. */
    @Tag(3)
    record Unknown() implements SlotFate {}

    /** The proof of the earlier fate at this position has the slot's row too. Only a reader that asks for it gets this. */
    @Tag(4)
    record Beside(int fate) implements SlotFate {}
}
