package gavel.node.watch;

/** Why a request is refused as busy as a whole. {@link gavel.core.host.Busy} has the causes for single entries. */
public enum Overload {
    /** Too many large bodies are arriving. */
    LARGE_BODIES,
    /** Clients hold all the memory that they may. */
    MEMORY,
    /** Too many questions about receipts are on their way to the core's thread. */
    LOOKUP_QUEUE,
    /** Too many requests wait for the thread that this one needs. */
    THREAD_QUEUE,
    /** The peers wait for this process's votes, and can answer sooner. */
    HOLDS_UP_PEERS,
    /** One account has used its share of a thread. */
    TIME_SHARE,
    /** Too many readers wait for a result. */
    RESULT_READERS,
    /** Too many of the exchange's orders wait, or the peers have no room for a listing yet. */
    ORDERS
}
