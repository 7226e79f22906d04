package gavel.protocol.log;

import gavel.protocol.ledger.Outcome;
import java.util.Optional;

/**
 * One validator's answer to an order.
 *
 * @param proof see {@link Commit#outcome}. There is none for an order refused before the log, or one that was decided
 *     before this validator's oldest block; the outcome is then only its word
 */
public record OrderReply(Outcome outcome, Optional<Commit> proof) {}
