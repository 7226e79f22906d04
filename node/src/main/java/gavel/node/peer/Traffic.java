package gavel.node.peer;

import java.util.concurrent.atomic.LongAdder;

/** Totals over all links since the process started. */
public final class Traffic {
    final LongAdder sentBytes = new LongAdder();
    final LongAdder receivedBytes = new LongAdder();
    final LongAdder dropped = new LongAdder();
    final LongAdder givenUp = new LongAdder();
    final LongAdder malformed = new LongAdder();

    public long sentBytes() {
        return sentBytes.sum();
    }

    public long receivedBytes() {
        return receivedBytes.sum();
    }

    /** Messages given up because a peer was out of reach or was not reading, or because they had gone stale here. */
    public long dropped() {
        return dropped.sum();
    }

    /** Connections that were closed because nothing arrived on them. */
    public long givenUp() {
        return givenUp.sum();
    }

    /** Messages from peers that could not be decoded. An honest peer sends none. */
    public long malformed() {
        return malformed.sum();
    }
}
