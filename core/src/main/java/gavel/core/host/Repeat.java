package gavel.core.host;

/** What a process sends again while it has had no effect. A real process counts each for its metrics. */
public enum Repeat {
    /** An owner's question for the votes on its batches. */
    ASK_VOTES,
    /** The question for the peers' tips, before a judgement by the book. */
    ASK_TIPS,
    /** A question for something that proves itself. It stretches with slow replies alone, since the next peer may be the honest one. */
    FETCH,
    REPORT,
    CUT,
    /** A question for the certificates or the signatures behind a report or a cut. */
    ASK_BACKING,
    /** The vote that the whole cut is combined. */
    HELD,
    ASK_RELEASES,
    /** The votes on a tally, and the list of what is held. */
    TALLY,
    /** A command that waits for a block. */
    COMMAND,
    /** The proposal and the votes of the log's present round. */
    LOG_VOTES,
    /** The wish for another leader. */
    WISH,
    /** Where the log stands here, to peers that differ. */
    LOG_STATUS,
    CHECKPOINT
}
