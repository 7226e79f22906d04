package gavel.crypto.field;

/** Chooses a field for each piece of work. All fields store numbers alike, so the choice may change at any time. */
@FunctionalInterface
public interface Fields {
    /** A field for this many independent computations. */
    Field<?> forCount(int count);

    /** Vectors once they are warm and the work fills enough lanes; otherwise longs. */
    static Fields fastest() {
        return count -> Warmer.INSTANCE.vectorsPay(count) ? Warmer.vectorField(count) : LongField.INSTANCE;
    }

    /** Starts warming the vector code in the background, if this machine can use it. */
    static void warmUp() {
        Warmer.INSTANCE.start();
    }

    /** About how many times as long arithmetic takes here and now as with 512-bit vectors. */
    static int slowness() {
        return Warmer.INSTANCE.slowness();
    }

    static boolean vectorsAreWarm() {
        return Warmer.INSTANCE.isWarm();
    }
}
