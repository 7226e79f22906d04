package gavel.crypto.field;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/**
 * Up to 16 lanes of {@link Limbs} on the Vector API, laid out [limb][lane].
 *
 * <p>Vector code is fast only as C2 compiles it; otherwise every step allocates, and it is hundreds of times slower. So
 * all of it is in five routines, in {@link VectorProducts} and {@link VectorSums}, that {@link Warmer} can get compiled
 * and keep compiled. Each one takes and returns no vector and calls no helper, so that it needs no inlining of ours;
 * has no branch on data, and none that warming does not take, so that no input can deoptimise it; and is longer than
 * the 325 bytes that C2 will inline, so that its one compiled copy serves every caller, however cold.
 */
final class VectorField implements Field<double[]> {
    /** Two 512-bit vectors, so that one's arithmetic fills the other's waits. */
    static final int LANES = 16;

    static final VectorSpecies<Double> SPECIES =
            DoubleVector.SPECIES_PREFERRED.length() > 8 ? DoubleVector.SPECIES_512 : DoubleVector.SPECIES_PREFERRED;

    static final int WIDTH = SPECIES.length();

    private final int lanes;

    /** The narrowest field that takes this many numbers at once, or else the widest. */
    VectorField(int count) {
        lanes = Math.ceilDiv(Math.clamp(count, 1, LANES), WIDTH) * WIDTH;
    }

    @Override
    public int lanes() {
        return lanes;
    }

    @Override
    public double[] register() {
        return new double[Limbs.COUNT * LANES];
    }

    @Override
    public double[][] registers(int count) {
        return new double[count][Limbs.COUNT * LANES];
    }

    @Override
    public void multiply(double[] product, double[] a, double[] b) {
        for (int lane = 0; lane < lanes; lane += WIDTH) {
            VectorProducts.multiply(product, null, null, 1, a, b, lane);
        }
    }

    @Override
    public void square(double[] square, double[] a) {
        for (int lane = 0; lane < lanes; lane += WIDTH) {
            VectorProducts.square(square, null, null, 1, a, lane);
        }
    }

    @Override
    public void plusMinus(double[] sum, double[] difference, double[] c, int k, double[] a) {
        for (int lane = 0; lane < lanes; lane += WIDTH) {
            VectorSums.plusMinus(sum, difference, c, k, a, lane);
        }
    }

    @Override
    public void plusMinusProduct(
            double[] sum, double @Nullable [] difference, double[] c, int k, double[] a, double[] b) {
        for (int lane = 0; lane < lanes; lane += WIDTH) {
            VectorProducts.multiply(sum, difference, c, k, a, b, lane);
        }
    }

    @Override
    public void plusMinusSquare(double[] sum, double @Nullable [] difference, double[] c, int k, double[] a) {
        for (int lane = 0; lane < lanes; lane += WIDTH) {
            VectorProducts.square(sum, difference, c, k, a, lane);
        }
    }

    @Override
    public void gather(double[] result, double[] from, int[] offsets, int shift) {
        for (int lane = 0; lane < lanes; lane++) {
            int at = offsets[lane] + shift;
            for (int limb = 0; limb < Limbs.COUNT; limb++) {
                result[lane + limb * LANES] = from[at + limb];
            }
        }
    }

    @Override
    public void load(double[] result, int lane, double[] from, int offset, double sign) {
        for (int limb = 0; limb < Limbs.COUNT; limb++) {
            result[lane + limb * LANES] = sign * from[offset + limb];
        }
    }

    @Override
    public void store(double[] a, int lane, double[] to, int offset) {
        for (int limb = 0; limb < Limbs.COUNT; limb++) {
            to[offset + limb] = a[lane + limb * LANES];
        }
    }

    @Override
    public void lookUp(double[] result, double[][] table, double[] digits, Parity parity) {
        for (int lane = 0; lane < lanes; lane += WIDTH) {
            VectorSums.lookUp(result, table, digits, parity.factor, lane);
        }
    }

    @Override
    public void lookUpStored(double[] result, double[] table, int offset, double[] digits, Parity parity) {
        for (int lane = 0; lane < lanes; lane += WIDTH) {
            VectorSums.lookUpStored(result, table, offset, digits, parity.factor, lane);
        }
    }
}
