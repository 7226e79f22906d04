package gavel.crypto.group;

import gavel.crypto.field.Field;
import gavel.crypto.field.Field.Parity;
import gavel.crypto.field.Limbs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Field operations as expressions, so that the encodings read like their specifications. Each result is a register
 * that lasts until {@link #recycle}. A condition is an int with a bit for each lane. All of it takes constant time.
 */
final class Algebra<E> {
    /** A root r of 1/a in the lanes where a is a non-zero square, and elsewhere of SQRT_M1/a, or 0. Of either sign. */
    record InverseRoot<E>(E r, int wasSquare) {}

    final E zero;
    final E one;
    final E d;
    final E sqrtM1;

    private final Field<E> field;
    private final int lanes;
    private final List<E> registers = new ArrayList<>();
    private int used;
    private final E unused;
    private final E[] choices;
    private final long[] digits;
    private final long[] limbs;
    private final int[] limbOffsets;
    private final long[] words = new long[4];

    Algebra(Field<E> field) {
        this.field = field;
        lanes = field.lanes();
        zero = field.register();
        one = Constant.ONE.in(field);
        d = Constant.D.in(field);
        sqrtM1 = Constant.SQRT_M1.in(field);
        unused = field.register();
        choices = Arrays.copyOf(field.registers(0), Field.TABLE_ENTRIES);
        digits = new long[lanes];
        limbs = new long[lanes * Limbs.COUNT];
        limbOffsets = new int[lanes];
        Arrays.setAll(limbOffsets, lane -> lane * Limbs.COUNT);
    }

    void recycle() {
        used = 0;
    }

    /** The low 255 bits of each of the first {@code count} encodings, or of as many as there are lanes. */
    E read(byte[] from, int offset, int stride, int count) {
        for (int lane = 0; lane < Math.min(lanes, count); lane++) {
            for (int i = 0; i < words.length; i++) {
                words[i] = LittleEndian.get(from, offset + lane * stride + 8 * i);
            }
            Limbs.fromWords(words, limbs, limbOffsets[lane]);
        }
        E result = next();
        field.gather(result, limbs, limbOffsets, 0);
        return result;
    }

    /** Writes the lanes as consecutive encodings from {@code first} on, as far as there is room. */
    void write(E a, int topBits, byte[] to, int first) {
        for (int lane = 0; lane < Math.min(lanes, to.length / Element.SIZE - first); lane++) {
            reduce(a, lane);
            words[3] |= (long) (topBits >>> lane) << 63;
            for (int i = 0; i < words.length; i++) {
                LittleEndian.put(to, (first + lane) * Element.SIZE + 8 * i, words[i]);
            }
        }
    }

    E times(E a, E b) {
        E result = next();
        field.multiply(result, a, b);
        return result;
    }

    E square(E a) {
        E result = next();
        field.square(result, a);
        return result;
    }

    E plus(E a, E b) {
        E result = next();
        field.plusMinus(result, unused, a, 1, b);
        return result;
    }

    E minus(E a, E b) {
        E result = next();
        field.plusMinus(unused, result, a, 1, b);
        return result;
    }

    E negate(E a) {
        return minus(zero, a);
    }

    E choose(int condition, E ifSet, E otherwise) {
        Arrays.fill(choices, otherwise);
        choices[1] = ifSet;
        for (int lane = 0; lane < lanes; lane++) {
            digits[lane] = (long) condition >>> lane & 1;
        }
        E result = next();
        field.lookUp(result, choices, digits, Parity.EVEN);
        return result;
    }

    E negateIf(int condition, E a) {
        return choose(condition, negate(a), a);
    }

    E abs(E a) {
        return negateIf(isNegative(a), a);
    }

    /** A number counts as negative if its least residue is odd. */
    int isNegative(E a) {
        int condition = 0;
        for (int lane = 0; lane < lanes; lane++) {
            reduce(a, lane);
            condition |= ((int) words[0] & 1) << lane;
        }
        return condition;
    }

    int isZero(E a) {
        int condition = 0;
        for (int lane = 0; lane < lanes; lane++) {
            reduce(a, lane);
            condition |= Constant.isZero(words[0] | words[1] | words[2] | words[3]) << lane;
        }
        return condition;
    }

    /** The power p - 2, which is 8(p - 5)/8 + 3. */
    E invert(E a) {
        return shiftIn(rootPower(a), 3, times(square(a), a));
    }

    InverseRoot<E> inverseRoot(E a) {
        E r = rootPower(a);
        E fourthRootOfOne = times(a, square(r));
        int wasSquare = 0;
        int flipped = 0;
        for (int lane = 0; lane < lanes; lane++) {
            reduce(fourthRootOfOne, lane);
            int minusOne = Constant.MINUS_ONE.matches(words);
            wasSquare |= (minusOne | Constant.ONE.matches(words)) << lane;
            flipped |= (minusOne | Constant.MINUS_SQRT_M1.matches(words)) << lane;
        }
        return new InverseRoot<>(choose(flipped, times(r, sqrtM1), r), wasSquare);
    }

    /** The power (p - 5)/8 = 2^252 - 3. Each onesN is the power 2^N - 1. */
    private E rootPower(E a) {
        E ones2 = shiftIn(a, 1, a);
        E ones5 = shiftIn(shiftIn(ones2, 2, ones2), 1, a);
        E ones10 = shiftIn(ones5, 5, ones5);
        E ones25 = shiftIn(shiftIn(ones10, 10, ones10), 5, ones5);
        E ones50 = shiftIn(ones25, 25, ones25);
        E ones100 = shiftIn(ones50, 50, ones50);
        E ones250 = shiftIn(shiftIn(ones100, 100, ones100), 50, ones50);
        return shiftIn(ones250, 2, a);
    }

    /** The power of {@code high}, moved up by some bits, plus the power of {@code low}. */
    private E shiftIn(E high, int bits, E low) {
        E result = square(high);
        for (int i = 1; i < bits; i++) {
            field.square(result, result);
        }
        field.multiply(result, result, low);
        return result;
    }

    private void reduce(E a, int lane) {
        field.store(a, lane, limbs, 0);
        Limbs.toWords(limbs, 0, words);
    }

    private E next() {
        if (used == registers.size()) {
            registers.add(field.register());
        }
        return registers.get(used++);
    }
}
