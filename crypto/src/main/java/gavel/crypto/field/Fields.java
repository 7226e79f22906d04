package gavel.crypto.field;

import java.time.Duration;

/** Chooses a field for each piece of work. All fields store numbers alike, so the choice may change at any time. */
@FunctionalInterface
public interface Fields {
    /** A field for this many independent computations. */
    Field<?> forCount(int count);

    /** Vectors once they are warm and the work fills enough lanes; otherwise longs. */
    static Fields fastest() {
        return count -> Warmer.INSTANCE.vectorsPay(count) ? new VectorField(count) : LongField.INSTANCE;
    }

    static Fields longsOnly() {
        return _ -> LongField.INSTANCE;
    }

    /** For tests and benchmarks: this is very slow until {@link #awaitVectors} has returned true. */
    static Fields vectorsOnly() {
        return VectorField::new;
    }

    /** Starts warming the vector code in the background, if this machine can use it. */
    static void warmUp() {
        Warmer.INSTANCE.start();
    }

    /** Warms the vector code and says whether it came into use in time. Returns at once where it never can. */
    static boolean awaitVectors(Duration timeout) throws InterruptedException {
        return Warmer.INSTANCE.await(timeout);
    }
}
