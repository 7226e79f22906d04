package gavel.crypto.field;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/** The ways of choosing a field that every test of arithmetic runs under. */
public enum FieldKind {
    LONGS,
    VECTORS,
    /** Each field reads what the other stored, as happens when the vector code becomes warm. */
    ALTERNATING;

    public Fields fields() {
        if (this == LONGS) {
            return Fields.longsOnly();
        }
        awaitVectors();
        AtomicInteger turn = new AtomicInteger();
        return this == VECTORS
                ? Fields.vectorsOnly()
                : count ->
                        (turn.incrementAndGet() % 2 == 0 ? Fields.longsOnly() : Fields.vectorsOnly()).forCount(count);
    }

    private static void awaitVectors() {
        assumeTrue(Warmer.machineSuits(), "this machine does not use the vector field");
        try {
            assertThat(Fields.awaitVectors(Duration.ofMinutes(2)))
                    .as("the vector code became warm")
                    .isTrue();
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }
}
