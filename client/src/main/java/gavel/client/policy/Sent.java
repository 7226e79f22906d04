package gavel.client.policy;

import java.util.concurrent.atomic.LongAdder;

/** Why a client sends something. Each reason counts what all of this process's clients have sent for it. Thread-safe. */
public enum Sent {
    FIRST_TRY,
    STANDBY,
    /** In place of a request that was refused, or whose connection closed. */
    PASSED_ON,
    /** No validator has said that it has the entries. */
    FURTHER_TRY,
    /** One has, and the receipt is late. */
    OFFER,
    PING,
    DIAL,
    FURTHER_READ;

    @SuppressWarnings("ImmutableEnumChecker")
    private final LongAdder count = new LongAdder();

    public long total() {
        return count.sum();
    }

    public void count() {
        count.increment();
    }
}
