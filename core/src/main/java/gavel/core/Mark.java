package gavel.core;

/** A short cut or a brake that leaves little or no trace in the traffic. The simulator counts them, to show its reach. */
public enum Mark {
    /** Told the peers which signatures it has found good. */
    GAVE_WORD,
    /** Was far behind, and asked for their word. */
    ASKED_FOR_WORD,
    /** Left a batch to its lane's checkers for the moment. */
    AWAITED_WORD,
    /** Took a batch's signatures on others' word. */
    TRUSTED_SIGNATURES,
    /** Took a chunk's amounts on its witnesses' word. */
    TRUSTED_AMOUNTS,
    /** Started a round of bulk without waiting for the beat. */
    SKIPPED_THE_BEAT,
    /** Left entries for a later batch. */
    FILLED_A_BATCH,
    /** Put off checking entries, because a full batch was waiting. */
    PAUSED_CHECKS,
    /** Refused an entry, because its queue was full. */
    FILLED_A_QUEUE,
    /** Gave a lane's last batch its receipts from votes on the cut. */
    RECEIPTS_FROM_THE_CUT
}
