package gavel.oracle.history;

/** What lies between a machine and the validators, from one of its commands until its next. */
public enum Fault {
    NONE,
    /** Nothing gets through. */
    OUTAGE,
    /** Entries are taken, and the account's entries cannot be read. */
    UNREAD,
    /** The same, until the first entry is sent. */
    LATE_READ,
    /** Entries stay on their way until they {@linkplain Step.Event#ARRIVE arrive}. */
    HELD,
    /** The same for a book's commit alone. */
    HELD_COMMIT,
    /** The first entries that can count are taken, and an outage begins before their receipts. */
    LOST_RECEIPT,
    /** Each answer takes seconds. */
    SLOW_ANSWERS,
    /** Each request takes seconds. */
    SLOW_QUESTIONS,
    /** Requests wait until the next step is over. */
    STALLED,
    /** The machine sleeps from the command's start until the next step is over, and its stopwatch stands still. */
    ASLEEP,
    /** A half-written key file turns up in the folder once an entry has been sent, and stays until the command ends. */
    DAMAGED_KEY;

    /** Whether every request is answered while the command waits, and nothing else happens meanwhile. */
    public boolean isFair() {
        return this == NONE || this == SLOW_ANSWERS || this == SLOW_QUESTIONS;
    }

    /** Whether the command may have to go by its folder. */
    public boolean blinds() {
        return this != NONE && this != HELD && this != HELD_COMMIT && this != LOST_RECEIPT && this != DAMAGED_KEY;
    }

    public boolean overlapsNext() {
        return this == STALLED || this == ASLEEP;
    }
}
