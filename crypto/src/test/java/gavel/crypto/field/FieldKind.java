package gavel.crypto.field;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/** The ways of choosing a field that every test of arithmetic runs under. */
public enum FieldKind {
    LONGS,
    VECTORS,
    /** Each field reads what the other stored, as happens when the vector code becomes warm. */
    ALTERNATING;

    private static final Fields ON_LONGS = _ -> LongField.INSTANCE;
    private static final Fields ON_VECTORS = Warmer::vectorField;

    /** After one wait in vain, later tests fail at once. */
    private static volatile boolean gaveUp;

    public Fields fields() {
        if (this == LONGS) {
            return ON_LONGS;
        }
        awaitVectors();
        AtomicInteger turn = new AtomicInteger();
        return this == VECTORS
                ? ON_VECTORS
                : count -> (turn.incrementAndGet() % 2 == 0 ? ON_LONGS : ON_VECTORS).forCount(count);
    }

    public static void awaitVectors() {
        assumeTrue(Warmer.machineSuits(), "this machine does not use the vector field");
        Fields.warmUp();
        long endNs = System.nanoTime() + Duration.ofMinutes(2).toNanos();
        while (!Fields.vectorsAreWarm() && !gaveUp) {
            LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
            gaveUp = System.nanoTime() - endNs > 0;
        }
        assertThat(Fields.vectorsAreWarm()).as("the vector code became warm").isTrue();
    }
}
