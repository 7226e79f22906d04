package gavel.core.host;

/** A short cut or a brake that leaves little or no trace in the traffic. The simulator counts them to show its reach, and a real process for its metrics. */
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
    /** Acked a batch's aim, a tick before its record. */
    ACKED_AN_AIM,
    /** Gave receipts for a batch that it had proposed. */
    RECEIPTS_FOR_ITS_OWN_LANE,
    /** Gave receipts for a batch of another lane. */
    RECEIPTS_FOR_ANOTHER_LANE,
    /** Took an entry for its own lane after waiting in vain for another's receipts. */
    PROPOSED_A_COPY,
    /** Took a request for which it stood by, since the validator that had it was behind in the ticks. */
    STOOD_IN,
    /** Gave entries that its lane was too slow for to another validator. */
    PASSED_ENTRIES_ON,
    /** Left entries for a later batch. */
    FILLED_A_BATCH,
    /** Sent a batch while its own tick waited for a slow disk. */
    PROPOSED_DURING_A_SYNC,
    /** Entries waited for the tick in which all owners propose. */
    AWAITED_A_WAVE,
    /** Put off checking entries, because a full batch was waiting. */
    PAUSED_CHECKS,
    /** Refused an entry, because its queue was full. */
    FILLED_A_QUEUE,
    /** Gave receipts after the cut. */
    RECEIPTS_FROM_THE_CUT
}
