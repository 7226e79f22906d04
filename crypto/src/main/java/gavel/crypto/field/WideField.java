package gavel.crypto.field;

import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/** Up to 16 lanes of {@link Limbs} on 512-bit vectors, laid out [limb][lane]. */
final class WideField implements Field<long[]> {
    /** Two vectors, so that one's arithmetic fills the other's waits. */
    static final int LANES = 16;

    static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_512;

    /** The longs in this machine's vectors. */
    static final int MACHINE_WIDTH = LongVector.SPECIES_PREFERRED.length();

    static final int WIDTH = SPECIES.length();

    private final int lanes;

    /** The narrowest field that takes this many numbers at once, or else the widest. */
    WideField(int count) {
        lanes = Math.ceilDiv(Math.clamp(count, 1, LANES), WIDTH) * WIDTH;
    }

    @Override
    public int lanes() {
        return lanes;
    }

    @Override
    public long[] register() {
        return new long[Limbs.COUNT * LANES];
    }

    @Override
    public long[][] registers(int count) {
        return new long[count][Limbs.COUNT * LANES];
    }

    @Override
    public void multiply(long[] product, long[] a, long[] b) {
        for (int lane = 0; lane < lanes; lane += WIDTH) {
            WideProducts.multiply(product, null, null, 1, a, b, lane);
        }
    }

    @Override
    public void square(long[] square, long[] a) {
        for (int lane = 0; lane < lanes; lane += WIDTH) {
            WideProducts.square(square, null, null, 1, a, lane);
        }
    }

    @Override
    public void plusMinus(long[] sum, long[] difference, long[] c, int k, long[] a) {
        for (int lane = 0; lane < lanes; lane += WIDTH) {
            WideSums.plusMinus(sum, difference, c, k, a, lane);
        }
    }

    @Override
    public void plusMinusProduct(long[] sum, long @Nullable [] difference, long[] c, int k, long[] a, long[] b) {
        for (int lane = 0; lane < lanes; lane += WIDTH) {
            WideProducts.multiply(sum, difference, c, k, a, b, lane);
        }
    }

    @Override
    public void plusMinusSquare(long[] sum, long @Nullable [] difference, long[] c, int k, long[] a) {
        for (int lane = 0; lane < lanes; lane += WIDTH) {
            WideProducts.square(sum, difference, c, k, a, lane);
        }
    }

    @Override
    public void gather(long[] result, long[] from, int[] offsets, int shift) {
        for (int lane = 0; lane < lanes; lane++) {
            int at = offsets[lane] + shift;
            for (int limb = 0; limb < Limbs.COUNT; limb++) {
                result[lane + limb * LANES] = from[at + limb];
            }
        }
    }

    @Override
    public void load(long[] result, int lane, long[] from, int offset, long sign) {
        for (int limb = 0; limb < Limbs.COUNT; limb++) {
            result[lane + limb * LANES] = sign * from[offset + limb];
        }
    }

    @Override
    public void store(long[] a, int lane, long[] to, int offset) {
        for (int limb = 0; limb < Limbs.COUNT; limb++) {
            to[offset + limb] = a[lane + limb * LANES];
        }
    }

    @Override
    public void lookUp(long[] result, long[][] table, long[] digits, Parity parity) {
        for (int lane = 0; lane < lanes; lane += WIDTH) {
            WideSums.lookUp(result, table, digits, parity.factor, lane);
        }
    }

    @Override
    public void lookUpStored(long[] result, long[] table, int offset, long[] digits, Parity parity) {
        for (int lane = 0; lane < lanes; lane += WIDTH) {
            WideSums.lookUpStored(result, table, offset, digits, parity.factor, lane);
        }
    }
}
