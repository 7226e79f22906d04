package gavel.oracle.history;

import java.time.Duration;

/** What lies between a machine and the validators, from one of its commands until its next. */
public enum Fault {
    NONE,
    /** Nothing gets through. */
    OUTAGE,
    /** Entries would be taken, but neither the time nor the account's entries can be read. */
    UNREAD,
    /** The time can be read, but not the account's entries. */
    ONLY_TIME,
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
    /** The same for entries alone. */
    STALLED_ENTRIES,
    /** Nothing gets through until the next step is over. */
    BRIEF_OUTAGE,
    /** The machine sleeps from the command's start until the next step is over, and its stopwatch stands still. */
    ASLEEP,
    /** The same, from the moment when validators have answered its read. */
    DROWSY,
    /** A half-written key file turns up in the folder once an entry has been sent, and stays until the command ends. */
    DAMAGED_KEY;

    /** Whether every request is answered while the command waits, and nothing else happens meanwhile. */
    public boolean isFair() {
        return this == NONE || this == SLOW_ANSWERS || this == SLOW_QUESTIONS;
    }

    public boolean tellsTheTime() {
        return this != OUTAGE && this != UNREAD;
    }

    /** Whether the account's entries can be read before any is sent. */
    public boolean showsBids() {
        return tellsTheTime() && this != ONLY_TIME && this != LATE_READ;
    }

    public boolean sleeps() {
        return this == ASLEEP || this == DROWSY;
    }

    public boolean overlapsNext() {
        return sleeps() || this == STALLED || this == STALLED_ENTRIES || this == BRIEF_OUTAGE;
    }

    /** What it adds to each round trip. */
    public Duration delay() {
        return this == SLOW_ANSWERS || this == SLOW_QUESTIONS ? Duration.ofMillis(2500) : Duration.ZERO;
    }
}
