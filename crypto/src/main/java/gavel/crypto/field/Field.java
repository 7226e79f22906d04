package gavel.crypto.field;

import org.jspecify.annotations.Nullable;

/**
 * The integers modulo 2^255 - 19. A register {@code E} holds one number in each lane, and every operation works on all
 * lanes, in a time that does not depend on the numbers or digits. A result may overwrite an operand.
 *
 * <p>Sums are not reduced, so callers must track <em>size</em>. A product, or a number that {@link Limbs} wrote, has
 * size 1. Sizes add under addition and subtraction, and storing never raises them. Past the two limits below, answers
 * are wrong for rare inputs and nothing throws. {@code SizeProofTest} checks every formula against them.
 */
public interface Field<E> {
    /** The largest size of any register. */
    int MAX_SIZE = 6;

    /** The largest product of the sizes of two factors. */
    int MAX_SIZE_PRODUCT = 13;

    /** A table has an entry for each magnitude of a signed 4-bit digit, 0 to 8. */
    int TABLE_ENTRIES = 9;

    /** What a negative digit does to the table entry that its magnitude selects. */
    enum Parity {
        EVEN(1),
        ODD(-1);

        final int factor;

        Parity(int factor) {
            this.factor = factor;
        }
    }

    int lanes();

    /** A new register of zeros. */
    E register();

    E[] registers(int count);

    void multiply(E product, E a, E b);

    void square(E square, E a);

    /** Computes c + ka and c - ka. Nearly every sum in a point formula comes with its difference. */
    void plusMinus(E sum, E difference, E c, int k, E a);

    /** Computes c + kab and, if it is wanted, c - kab, for little more than the product. The sum may not overwrite c. */
    void plusMinusProduct(E sum, @Nullable E difference, E c, int k, E a, E b);

    /** The same with the square of a. */
    void plusMinusSquare(E sum, @Nullable E difference, E c, int k, E a);

    /** Sets each lane to the number stored at {@code offsets[lane] + shift}. The offsets must be public. */
    void gather(E result, long[] from, int[] offsets, int shift);

    /** Sets one lane to a stored number times a sign, 1 or -1. */
    void load(E result, int lane, long[] from, int offset, long sign);

    /** Writes one lane as {@link Limbs}. */
    void store(E a, int lane, long[] to, int offset);

    /** The longs that {@link #spill} writes. */
    default int spillSize() {
        return Limbs.COUNT;
    }

    /** Like {@link #store}, in a form that only this kind of field can read. It needs no converting. */
    default void spill(E a, int lane, long[] to, int offset) {
        store(a, lane, to, offset);
    }

    /** Like {@link #gather}, for what {@link #spill} wrote. */
    default void gatherSpilled(E result, long[] from, int[] offsets, int shift) {
        gather(result, from, offsets, shift);
    }

    /** Sets each lane to that lane of the entry that its digit, from -8 to 8, selects. It reads every entry. */
    void lookUp(E result, E[] table, long[] digits, Parity parity);

    /** The same for a table that all lanes share: entries stored one after another from {@code offset}. */
    void lookUpStored(E result, long[] table, int offset, long[] digits, Parity parity);
}
