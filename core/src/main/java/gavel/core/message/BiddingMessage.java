package gavel.core.message;

import gavel.wire.Digest;

/** One auction's traffic inside a shard, from the first batch to the cut. A peer has one allowance for all of it. */
public sealed interface BiddingMessage extends Message permits LaneMessage, CloseMessage {
    Digest auction();
}
