package gavel.client.former;

import gavel.client.former.BidStore.Sealed;
import gavel.client.trader.Wish;
import gavel.protocol.Money;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.tally.ProvedRow;
import gavel.protocol.tally.RevealedRow;
import gavel.wire.Digest;
import gavel.wire.MerkleTree;
import gavel.wire.Tag;
import java.util.Optional;

/** Something that a {@link BidStore} has learnt about a slot. A new kind needs a new version of its files. */
public sealed interface Note {
    Digest slot();

    @Tag(1)
    record Received(Digest slot, int certificate, MerkleTree.Path path) implements Note {}

    /** It never counts. Only a release before 3.0.0 stored a reason here that is not final. */
    @Tag(2)
    record Refused(Digest slot, Reason reason) implements Note {}

    /** It was turned away for a reason that can pass. A validator may have kept a copy, so it is still in doubt. */
    @Tag(12)
    record TurnedAway(Digest slot, Reason reason) implements Note {}

    /** The proof is kept only where it is the receipt. */
    @Tag(3)
    record Revealed(Digest slot, RevealedRow row, Optional<ProvedRow> proof) implements Note {}

    @Tag(4)
    record Excluded(Digest slot) implements Note {}

    /** It is being sent, so its refusal or its being {@link Held} no longer says anything. */
    @Tag(5)
    record Resent(Digest slot) implements Note {}

    /** An entry of the account that the cluster has and that this folder did not seal. */
    @Tag(6)
    record Found(Digest slot, Entries entry, String lot) implements Note {
        /** The amount is sealed, so the wish's is a blank that must never be shown or compared. */
        Sealed asSealed() {
            Optional<Money> deposit = Optional.of(new Money(entry.depositCents(0)));
            return new Sealed(slot, entry, Wish.of(lot, Money.ZERO, deposit, ""));
        }
    }

    /** A change was given or repeated then, by this machine's clock. Another copy's may be in its way until it is {@link Checked}. */
    @Tag(7)
    record Given(Digest slot, long atNs) implements Note {}

    /** The validators' clocks were so far ahead of the time in the {@link Given} before this. */
    @Tag(13)
    record Skew(Digest slot, long aheadNs) implements Note {}

    /** Its rank among the changes of other copies is settled, so it is never sealed again. */
    @Tag(8)
    record Checked(Digest slot) implements Note {}

    /**
     * A new bid that was stored before a quorum could say whether another copy has placed it, and is not sent until then. Or one
     * with no receipt, on whose lot another copy has bid since.
     *
     * @param forced the trader allowed it from an old copy
     */
    @Tag(9)
    record Held(Digest slot, boolean forced) implements Note {}

    /** A quorum was compared with after the auction had ended, so the store lacks nothing. The slot is zero. */
    @Tag(10)
    record Complete(Digest slot) implements Note {}
}
