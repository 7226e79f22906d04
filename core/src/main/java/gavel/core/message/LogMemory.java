package gavel.core.message;

import gavel.protocol.log.Body;
import gavel.protocol.log.LogState;
import java.util.Optional;

/**
 * What a process that has just started must learn of the log from a peer.
 *
 * @param lockedBody the body of the state's lock, which binds nobody without it
 */
public record LogMemory(LogState state, Optional<Body> lockedBody) {
    public static final LogMemory EMPTY = new LogMemory(LogState.EMPTY, Optional.empty());
}
