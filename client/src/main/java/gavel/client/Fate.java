package gavel.client;

import gavel.protocol.api.Reason;
import gavel.protocol.lane.Rank;
import gavel.protocol.lane.Receipt;
import gavel.protocol.tally.ProvedRow;
import gavel.protocol.tally.RevealedRow;
import gavel.wire.Tag;
import java.util.Optional;

/**
 * What a client knows of one entry. {@link Bidding#send} gives Acknowledged, Refused or Unknown, and after the result
 * {@link Reader#fates} turns any of them into Revealed or Excluded.
 */
public sealed interface Fate {
    /** Present if the client holds proof that the entry is in the cut. */
    default Optional<Rank> rank() {
        return switch (this) {
            case Acknowledged(Receipt receipt) -> Optional.of(receipt.rank());
            case Revealed revealed -> Optional.of(revealed.row().rank());
            case Refused _, Excluded _, Unknown _ -> Optional.empty();
        };
    }

    /** What validators said against the entry, whether or not that is final. */
    default Optional<Reason> against() {
        return switch (this) {
            case Refused(Reason reason) -> Optional.of(reason);
            case Unknown(Optional<Reason> objection) -> objection;
            case Acknowledged _, Revealed _, Excluded _ -> Optional.empty();
        };
    }

    /** The entry will be in the revealed set. The receipt is verified. */
    @Tag(1)
    record Acknowledged(Receipt receipt) implements Fate {}

    /** The entry is in the revealed set. The proof is verified, and is the receipt of one in a lane's last batch. */
    @Tag(2)
    record Revealed(RevealedRow row, ProvedRow proof) implements Fate {}

    /** The entry never counts, whoever has a copy. The reason is true, and {@link Reason#isFinal final}. */
    @Tag(3)
    record Refused(Reason reason) implements Fate {}

    /** Final: 2q - n validators say that the slot is not in the revealed set. */
    @Tag(4)
    record Excluded() implements Fate {}

    /**
     * There is no receipt, but a copy may be in the cut, or may yet be taken unless the entry is withdrawn.
     *
     * @param objection why validators turned away every copy that was sent. It was true, and can pass
     */
    @Tag(5)
    record Unknown(Optional<Reason> objection) implements Fate {
        public Unknown() {
            this(Optional.empty());
        }

        public Unknown(Reason objection) {
            this(Optional.of(objection));
        }
    }
}
