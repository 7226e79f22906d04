package gavel.core.recovery;

/** What an organisation says of a process's present machine, as it lets another take over. */
public enum Takeover {
    /** It will not answer again. The new one counts as faulty until it has refilled. */
    GONE,

    /** It still runs. The new one waits until that has stopped voting and has told all that it promised. */
    RUNNING
}
