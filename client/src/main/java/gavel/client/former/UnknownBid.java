package gavel.client.former;

import gavel.protocol.Money;
import gavel.protocol.tally.Status;
import gavel.wire.Digest;
import java.util.Optional;

/** A bid of the account that was sealed in another copy of its folder. Only that copy has its amount and reference. */
public record UnknownBid(Digest slot, String lot, Money deposit, OwnBid.State state, Optional<Status> status) {
    static UnknownBid of(OwnBid bid) {
        return new UnknownBid(bid.slot(), bid.lot(), bid.deposit(), bid.state(), bid.status());
    }

    /** For people, in the words of {@link OwnBid#describe}. */
    public String describe() {
        return OwnBid.describe(state, status);
    }
}
