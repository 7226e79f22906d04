package gavel.protocol.lane;

import gavel.wire.Digest;

/** How far a lane is certified: the number and header digest of its last batch, and that certificate's stamp. */
public record Tip(LaneId lane, int number, Digest digest, long stampNs) {
    /** Whether this reaches at least as far as {@code other}, and with no later a stamp if just as far. */
    public boolean covers(Tip other) {
        return number != other.number ? number > other.number : stampNs <= other.stampNs;
    }
}
