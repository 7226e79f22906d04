package gavel.protocol.ledger;

/** How far the log has taken an auction. It is OPEN until the close entry, whatever the clocks say. */
public enum Stage {
    OPEN,
    CLOSED,
    UNLOCKED,
    SETTLED,
    CANCELLED
}
