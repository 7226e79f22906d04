package gavel.crypto.field;

import static java.math.BigInteger.ONE;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.crypto.field.Field.Parity;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Random numbers almost never come near the limits on limbs, so these tests put every limb at its limit. */
class FieldTest {
    private static final BigInteger P = ONE.shiftLeft(255).subtract(BigInteger.valueOf(19));
    private static final int[] EXPONENTS = {0, 43, 85, 128, 170, 213, 255};
    private static final double SLACK = 1 + 1e-6;
    private static final int[][] LARGEST_SIZES = {{1, 6}, {6, 1}, {2, 6}, {6, 2}, {3, 4}, {4, 3}};

    private final Random random = new Random(1);

    /** The conditions under which VectorProducts is exact, worked out for the worst case of every column. */
    @Test
    void theSizeLimitsKeepVectorProductsExact() {
        assertThat(19 * Field.MAX_SIZE * limit(0)).as("a limb times 19").isLessThan(0x1p53);
        double[] columns = IntStream.range(0, 6)
                .mapToDouble(k -> Field.MAX_SIZE_PRODUCT * column(k))
                .toArray();
        double[] sums = new double[6];
        for (int k = 0; k < 6; k++) {
            double lowParts = 6 * Math.scalb(1.0, EXPONENTS[k + 1]);
            assertThat(columns[k] + lowParts)
                    .as("running sum %d keeps its exponent", k)
                    .isLessThan(Math.scalb(1.0, 51 + EXPONENTS[k + 1]));
            sums[k] = lowParts + fromBelow(columns, k) * SLACK;
            assertThat(sums[k]).as("column %d fits a double", k).isLessThan(Math.scalb(1.0, 53 + EXPONENTS[k]));
        }
        for (int k = 0; k < 6; k++) {
            assertThat(Math.scalb(0.5, EXPONENTS[k + 1]) + 2 * fromBelow(sums, k))
                    .as("limb %d of the product has size 1", k)
                    .isLessThan(limit(k));
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"LONGS", "VECTORS"})
    void multipliesExtremeStoredLimbs(FieldKind kind) {
        multiplyExtremes(kind.fields().forCount(16));
    }

    @ParameterizedTest
    @CsvSource({"LONGS,1", "LONGS,-2", "VECTORS,1", "VECTORS,-2"})
    void addsAndSubtractsProducts(FieldKind kind, int k) {
        addProducts(kind.fields().forCount(16), k);
    }

    @Test
    void multipliesExtremeLongLimbs() {
        LongField field = LongField.INSTANCE;
        long[] product = field.register();
        for (int[] sizes : LARGEST_SIZES) {
            for (int signs = 0; signs < 1 << 10; signs++) {
                long[] a = extremeLongs(sizes[0], signs);
                long[] b = extremeLongs(sizes[1], signs >> 5);
                field.multiply(product, a, b);
                assertThat(value(field, product, 0))
                        .isEqualTo(value(a).multiply(value(b)).mod(P));
                assertThat(Arrays.stream(product).map(Math::abs).max().orElseThrow())
                        .isLessThan((long) (0x1p51 * SLACK));
                if (sizes[0] <= 3) {
                    field.square(product, a);
                    assertThat(value(field, product, 0))
                            .isEqualTo(value(a).pow(2).mod(P));
                }
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"LONGS,EVEN", "LONGS,ODD", "VECTORS,EVEN", "VECTORS,ODD"})
    void looksUpEveryDigitInEveryLane(FieldKind kind, Parity parity) {
        lookUpAll(kind.fields().forCount(16), parity);
    }

    @Test
    void reducesToTheLeastResidue() {
        List<double[]> numbers = new ArrayList<>();
        for (int signs = 0; signs < 64; signs++) {
            numbers.add(extreme(Field.MAX_SIZE, signs));
        }
        for (int multiple = -2; multiple <= 2; multiple++) {
            for (int near = -60; near <= 60; near++) {
                numbers.add(new double[] {near, 0, 0, 0, 0, multiple * 0x1p255});
                numbers.add(new double[] {near, 0, 0, 0, 0, multiple * 0x1p254});
            }
        }
        long[] words = new long[4];
        double[] again = new double[6];
        for (double[] limbs : numbers) {
            Limbs.toWords(limbs, 0, words);
            BigInteger residue = BigInteger.ZERO;
            for (int i = 3; i >= 0; i--) {
                residue = residue.shiftLeft(64).add(new BigInteger(Long.toUnsignedString(words[i])));
            }
            assertThat(residue).isEqualTo(value(limbs));
            Limbs.fromWords(words, again, 0);
            assertThat(value(again)).isEqualTo(residue);
            assertSizeOne(again);
        }
    }

    private <E> void multiplyExtremes(Field<E> field) {
        E product = field.register();
        for (int[] sizes : LARGEST_SIZES) {
            for (int first = 0; first < 1 << 12; first += field.lanes()) {
                double[][] a = new double[field.lanes()][];
                double[][] b = new double[field.lanes()][];
                for (int lane = 0; lane < field.lanes(); lane++) {
                    a[lane] = extreme(sizes[0], first + lane);
                    b[lane] = extreme(sizes[1], (first + lane) >> 6);
                }
                field.multiply(product, register(field, a), register(field, b));
                assertProducts(field, product, a, b);
                if (sizes[0] <= 3) {
                    field.square(product, register(field, a));
                    assertProducts(field, product, a, a);
                }
            }
        }
    }

    private <E> void addProducts(Field<E> field, int k) {
        double[][] a = extremeLanes(field, 3);
        double[][] b = extremeLanes(field, 4);
        double[][] c = extremeLanes(field, 4);
        E sum = field.register();
        E difference = field.register();
        E sumAlone = field.register();
        field.plusMinusProduct(sum, difference, register(field, c), k, register(field, a), register(field, b));
        field.plusMinusProduct(sumAlone, null, register(field, c), k, register(field, a), register(field, b));
        assertSums(field, sum, c, k, a, b);
        assertSums(field, sumAlone, c, k, a, b);
        assertSums(field, difference, c, -k, a, b);
        field.plusMinusSquare(sum, difference, register(field, c), k, register(field, a));
        field.plusMinusSquare(sumAlone, null, register(field, c), k, register(field, a));
        assertSums(field, sum, c, k, a, a);
        assertSums(field, sumAlone, c, k, a, a);
        assertSums(field, difference, c, -k, a, a);
    }

    private double[][] extremeLanes(Field<?> field, int size) {
        return random.ints(field.lanes(), 0, 64)
                .mapToObj(signs -> extreme(size, signs))
                .toArray(double[][]::new);
    }

    private static <E> void assertSums(Field<E> field, E sums, double[][] c, int k, double[][] a, double[][] b) {
        double[] limbs = new double[Limbs.COUNT];
        for (int lane = 0; lane < field.lanes(); lane++) {
            field.store(sums, lane, limbs, 0);
            BigInteger product = value(a[lane]).multiply(value(b[lane]));
            assertThat(value(limbs))
                    .isEqualTo(value(c[lane])
                            .add(product.multiply(BigInteger.valueOf(k)))
                            .mod(P));
        }
    }

    private static <E> void assertProducts(Field<E> field, E product, double[][] a, double[][] b) {
        for (int lane = 0; lane < field.lanes(); lane++) {
            assertThat(value(field, product, lane))
                    .isEqualTo(value(a[lane]).multiply(value(b[lane])).mod(P));
        }
    }

    private <E> void lookUpAll(Field<E> field, Parity parity) {
        double[][] entries = IntStream.range(0, Field.TABLE_ENTRIES)
                .mapToObj(entry -> extreme(1, 7 * entry))
                .toArray(double[][]::new);
        E[] table = field.registers(Field.TABLE_ENTRIES);
        double[] stored = Arrays.stream(entries).flatMapToDouble(Arrays::stream).toArray();
        for (int entry = 0; entry < table.length; entry++) {
            field.gather(table[entry], stored, new int[field.lanes()], entry * Limbs.COUNT);
        }
        E fromRegisters = field.register();
        E fromStored = field.register();
        for (int turn = 0; turn < 17; turn++) {
            double[] digits = IntStream.range(turn, turn + field.lanes())
                    .mapToDouble(i -> i % 17 - 8)
                    .toArray();
            field.lookUp(fromRegisters, table, digits, parity);
            field.lookUpStored(fromStored, stored, 0, digits, parity);
            for (int lane = 0; lane < field.lanes(); lane++) {
                BigInteger entry = value(entries[(int) Math.abs(digits[lane])]);
                BigInteger expected = digits[lane] < 0 && parity == Parity.ODD ? P.subtract(entry) : entry;
                assertThat(value(field, fromRegisters, lane)).isEqualTo(expected);
                assertThat(value(field, fromStored, lane)).isEqualTo(expected);
            }
        }
    }

    private static double limit(int limb) {
        return Math.scalb(0.5 * SLACK, EXPONENTS[limb + 1]);
    }

    private static double column(int k) {
        return IntStream.range(0, 6)
                .mapToDouble(i -> limit(i) * limit((k - i + 6) % 6) * (i > k ? 19 * 0x1p-255 : 1))
                .sum();
    }

    private static double fromBelow(double[] columns, int k) {
        return k == 0 ? columns[5] * 19 * 0x1p-255 : columns[k - 1];
    }

    /** Limbs at the limit of a size, with the given signs. The low bits vary, so that the products need rounding. */
    private double[] extreme(int size, int signs) {
        return IntStream.range(0, 6)
                .mapToDouble(i -> {
                    double units = Math.floor(Math.scalb(size * limit(i), -EXPONENTS[i])) - random.nextInt(1 << 16);
                    return Math.scalb((signs >> i & 1) == 0 ? units : -units, EXPONENTS[i]);
                })
                .toArray();
    }

    private long[] extremeLongs(int size, int signs) {
        return IntStream.range(0, 5)
                .mapToLong(i -> ((long) (size * 1.02 * 0x1p51) - random.nextInt(1 << 16)) * (1 - 2 * (signs >> i & 1)))
                .toArray();
    }

    private static <E> E register(Field<E> field, double[][] lanes) {
        E register = field.register();
        int[] offsets =
                IntStream.range(0, lanes.length).map(lane -> lane * Limbs.COUNT).toArray();
        field.gather(
                register, Arrays.stream(lanes).flatMapToDouble(Arrays::stream).toArray(), offsets, 0);
        return register;
    }

    private static <E> BigInteger value(Field<E> field, E register, int lane) {
        double[] limbs = new double[Limbs.COUNT];
        field.store(register, lane, limbs, 0);
        assertSizeOne(limbs);
        return value(limbs);
    }

    private static void assertSizeOne(double[] limbs) {
        assertThat(IntStream.range(0, 6)
                        .allMatch(i -> Math.abs(limbs[i]) <= limit(i) && limbs[i] % Math.scalb(1.0, EXPONENTS[i]) == 0))
                .isTrue();
    }

    private static BigInteger value(double[] limbs) {
        return Arrays.stream(limbs)
                .mapToObj(limb -> new BigDecimal(limb).toBigIntegerExact())
                .reduce(BigInteger.ZERO, BigInteger::add)
                .mod(P);
    }

    private static BigInteger value(long[] limbs) {
        return IntStream.range(0, 5)
                .mapToObj(i -> BigInteger.valueOf(limbs[i]).shiftLeft(51 * i))
                .reduce(BigInteger.ZERO, BigInteger::add);
    }
}
