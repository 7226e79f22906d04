package gavel.core.message;

import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.CertificateBundle;
import gavel.protocol.lane.Promise;
import gavel.wire.Digest;
import gavel.wire.Tag;
import java.util.List;
import java.util.Optional;

/** How a process that has started learns which batches it owes in an auction that has no cut. */
public sealed interface HoldingsMessage extends Message {
    /** Registers the boot, and asks which of these the receiver does not hold. */
    @Tag(165)
    record AskHeld(Boot boot, Digest auction, List<BatchId> batches) implements HoldingsMessage {}

    /** The sender held none of these when it already knew of the receiver's boot with this number. */
    @Tag(166)
    record NotHeld(int boot, Digest auction, List<BatchId> batches) implements HoldingsMessage {}

    /** Only a process whose log has the cancellation answers. */
    @Tag(167)
    record AskLastTips(Digest auction) implements HoldingsMessage {}

    /**
     * The sender's highest certificate in each lane, or none if it has archived the auction.
     *
     * @param above the batches of version 1 just above those. Such a batch had its receipts before anyone stored its certificate
     */
    @Tag(168)
    record LastTips(Digest auction, Optional<CertificateBundle> tips, List<Promise> above) implements HoldingsMessage {
        @Override
        public boolean bulk() {
            return true;
        }
    }
}
