package gavel.core.message;

import gavel.wire.Digest;
import gavel.wire.Tag;

/** How a process that has just started learns what it may have forgotten. */
public sealed interface RecoveryMessage extends Message {
    /** Asks which of the sender's boots the peer knows. The nonce is new at each start. */
    @Tag(2)
    record Hello(Digest nonce) implements RecoveryMessage {}
}
