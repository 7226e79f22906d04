package gavel.rehearsal.workload;

/** How an account gives its instructions. */
public enum TraderKind {
    /** It sends entries that were sealed beforehand, and reads nothing. */
    NONE,

    /** A program that stays up. */
    PROGRAM,

    /** The same, with a desk's page open beside it. */
    DESK,

    /** A command with new connections for each instruction, run inside the load host. */
    COMMAND,

    /** The same, but each bid starts {@code gavel bid place}. */
    PROCESS;

    public boolean isCold() {
        return this == COMMAND || this == PROCESS;
    }
}
