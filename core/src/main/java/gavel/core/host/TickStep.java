package gavel.core.host;

/** The steps of a tick, in order. Each begins where the one before ends, so together they are the whole tick. */
public enum TickStep {
    /** Verifies and stores the batches and votes that came before the tick. */
    PREPARE,
    /** Waits for the slowest peers, and for the events that are ahead on the core's thread. */
    GATHER,
    /** Verifies and stores what came meanwhile. */
    READ,
    /** Decides the votes and acks, and writes down what they rest on. */
    DECIDE,
    /** Signs them. */
    SIGN,
    /** Checks the latest entries, for this tick's batch. */
    CHECK,
    /** Waits for what is left of the disk's sync, which began before the signing. */
    SYNC,
    /** Admits entries, and makes and signs the batch. */
    PROPOSE,
    /** Sends the tick, and counts its own votes and acks. */
    SEND
}
