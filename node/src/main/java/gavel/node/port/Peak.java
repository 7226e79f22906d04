package gavel.node.port;

/**
 * Charges a connection, until it closes, for the most that one of its tables has held at once. A table that has grown
 * keeps its size when it empties. For the connection's event loop.
 */
final class Peak {
    /** So many are part of what any connection costs. */
    static final int FREE = 64;

    static final int BYTES_FOR_EACH = 48;

    private final Caller caller;
    private final Quota heldBytes;
    private int most = FREE;

    Peak(Caller caller, Quota heldBytes) {
        this.caller = caller;
        this.heldBytes = heldBytes;
    }

    void reach(int size) {
        if (size > most && caller.isOpen()) {
            if (most == FREE) {
                var _ = caller.channel()
                        .closeFuture()
                        .addListener(_ -> heldBytes.give(caller, (long) BYTES_FOR_EACH * (most - FREE)));
            }
            long more = (long) BYTES_FOR_EACH * (size - most);
            most = size;
            heldBytes.take(caller, more);
        }
    }
}
