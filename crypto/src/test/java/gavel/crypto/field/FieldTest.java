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
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random numbers almost never come near the limits on limbs, so these tests put every limb at its limit. */
class FieldTest {
    private static final BigInteger P = ONE.shiftLeft(255).subtract(BigInteger.valueOf(19));
    private static final int[] EXPONENTS = {0, 43, 85, 128, 170, 213, 255};
    private static final double SLACK = 1 + 1e-6;
    private static final double LIMIT = 0x1p50 * SLACK;
    private static final int[][] LARGEST_SIZES = {{1, 6}, {6, 1}, {2, 6}, {6, 2}, {3, 4}, {4, 3}};

    private final Random random = new Random(1);

    /** The conditions under which NarrowProducts is exact, worked out for the worst case of every column. */
    @Test
    void theSizeLimitsKeepNarrowProductsExact() {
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

    /** The same for WideProducts. Column 0 is the longest, with four products that count 19 times. */
    @Test
    void theSizeLimitsKeepWideProductsExact() {
        assertThat(Field.MAX_SIZE * LIMIT).as("a limb as a double").isLessThan(0x1p53);
        double product = Field.MAX_SIZE_PRODUCT * LIMIT * LIMIT;
        double error = 5 * 0x1p59 + 77 * product * 0x1p-53;
        assertThat(77 * product + error)
                .as("the running sum keeps its exponent")
                .isLessThan(0x1p111);
        double fromBelow = (Math.max(77 * product, 19 * 5 * product) + 19 * error) * 0x1p-51;
        assertThat(error + fromBelow + 0x1p50).as("a column fits a long").isLessThan(0x1p63);
        assertThat(0x1p50 + 19 * 0x1p12).as("a limb of the product has size 1").isLessThan(LIMIT);
    }

    /** Both vector fields give right answers on any machine, if slowly. */
    static Stream<Field<?>> fields() {
        return Stream.of(LongField.INSTANCE, new WideField(16), new NarrowField(16));
    }

    @ParameterizedTest
    @MethodSource("fields")
    void multipliesExtremeLimbs(Field<?> field) {
        multiplyExtremes(field);
    }

    /** Loading brings a number to size 1, so only sums reach the limits of this field's own limbs. */
    @Test
    void multipliesExtremeNarrowLimbs() {
        NarrowField field = new NarrowField(1);
        double[] product = field.register();
        for (int[] sizes : LARGEST_SIZES) {
            for (int signs = 0; signs < 1 << 12; signs++) {
                double[] a = extremeDoubles(sizes[0], signs);
                double[] b = extremeDoubles(sizes[1], signs >> 6);
                field.multiply(product, a, b);
                assertThat(valueOfSizeOne(product))
                        .isEqualTo(value(a).multiply(value(b)).mod(P));
                if (sizes[0] <= 3) {
                    field.square(product, a);
                    assertThat(valueOfSizeOne(product))
                            .isEqualTo(value(a).pow(2).mod(P));
                }
            }
        }
        for (int signs = 0; signs < 32; signs++) {
            long[] stored = extreme(Field.MAX_SIZE, signs);
            field.load(product, 0, stored, 0, -1);
            assertThat(valueOfSizeOne(product)).isEqualTo(value(stored).negate().mod(P));
        }
    }

    @ParameterizedTest
    @MethodSource("fields")
    void addsAndSubtractsProducts(Field<?> field) {
        addProducts(field, 1);
        addProducts(field, -2);
    }

    @ParameterizedTest
    @MethodSource("fields")
    void looksUpEveryDigitInEveryLane(Field<?> field) {
        lookUpAll(field, Parity.EVEN);
        lookUpAll(field, Parity.ODD);
    }

    @Test
    void reducesToTheLeastResidue() {
        List<long[]> numbers = new ArrayList<>();
        for (int signs = 0; signs < 32; signs++) {
            numbers.add(extreme(Field.MAX_SIZE, signs));
        }
        for (int multiple = -2; multiple <= 2; multiple++) {
            for (int near = -60; near <= 60; near++) {
                numbers.add(new long[] {near, 0, 0, 0, (long) multiple << 51});
                numbers.add(new long[] {near, 0, 0, 0, (long) multiple << 50});
            }
        }
        long[] words = new long[4];
        long[] again = new long[Limbs.COUNT];
        for (long[] limbs : numbers) {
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
            for (int first = 0; first < 1 << 10; first += field.lanes()) {
                long[][] a = new long[field.lanes()][];
                long[][] b = new long[field.lanes()][];
                for (int lane = 0; lane < field.lanes(); lane++) {
                    a[lane] = extreme(sizes[0], first + lane);
                    b[lane] = extreme(sizes[1], (first + lane) >> 5);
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
        long[][] a = extremeLanes(field, 3);
        long[][] b = extremeLanes(field, 4);
        long[][] c = extremeLanes(field, 4);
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

    private long[][] extremeLanes(Field<?> field, int size) {
        return random.ints(field.lanes(), 0, 32)
                .mapToObj(signs -> extreme(size, signs))
                .toArray(long[][]::new);
    }

    private static <E> void assertSums(Field<E> field, E sums, long[][] c, int k, long[][] a, long[][] b) {
        long[] limbs = new long[Limbs.COUNT];
        for (int lane = 0; lane < field.lanes(); lane++) {
            field.store(sums, lane, limbs, 0);
            BigInteger product = value(a[lane]).multiply(value(b[lane]));
            assertThat(value(limbs))
                    .isEqualTo(value(c[lane])
                            .add(product.multiply(BigInteger.valueOf(k)))
                            .mod(P));
        }
    }

    private static <E> void assertProducts(Field<E> field, E product, long[][] a, long[][] b) {
        for (int lane = 0; lane < field.lanes(); lane++) {
            assertThat(value(field, product, lane))
                    .isEqualTo(value(a[lane]).multiply(value(b[lane])).mod(P));
        }
    }

    private <E> void lookUpAll(Field<E> field, Parity parity) {
        long[][] entries = IntStream.range(0, Field.TABLE_ENTRIES)
                .mapToObj(entry -> extreme(1, 7 * entry))
                .toArray(long[][]::new);
        E[] table = field.registers(Field.TABLE_ENTRIES);
        long[] stored = Arrays.stream(entries).flatMapToLong(Arrays::stream).toArray();
        for (int entry = 0; entry < table.length; entry++) {
            field.gather(table[entry], stored, new int[field.lanes()], entry * Limbs.COUNT);
        }
        E fromRegisters = field.register();
        E fromStored = field.register();
        for (int turn = 0; turn < 17; turn++) {
            long[] digits = IntStream.range(turn, turn + field.lanes())
                    .mapToLong(i -> i % 17 - 8)
                    .toArray();
            field.lookUp(fromRegisters, table, digits, parity);
            field.lookUpStored(fromStored, stored, 0, digits, parity);
            for (int lane = 0; lane < field.lanes(); lane++) {
                BigInteger entry = value(entries[Math.abs((int) digits[lane])]);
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
    private long[] extreme(int size, int signs) {
        return IntStream.range(0, Limbs.COUNT)
                .mapToLong(i -> ((long) (size * LIMIT) - random.nextInt(1 << 16)) * (1 - 2 * (signs >> i & 1)))
                .toArray();
    }

    /** The same in the first lane of a narrow register. */
    private double[] extremeDoubles(int size, int signs) {
        double[] register = new NarrowField(1).register();
        for (int i = 0; i < NarrowField.LIMBS; i++) {
            double units = Math.floor(Math.scalb(size * limit(i), -EXPONENTS[i])) - random.nextInt(1 << 16);
            register[i * NarrowField.LANES] = Math.scalb((signs >> i & 1) == 0 ? units : -units, EXPONENTS[i]);
        }
        return register;
    }

    private static <E> E register(Field<E> field, long[][] lanes) {
        E register = field.register();
        int[] offsets =
                IntStream.range(0, lanes.length).map(lane -> lane * Limbs.COUNT).toArray();
        field.gather(
                register, Arrays.stream(lanes).flatMapToLong(Arrays::stream).toArray(), offsets, 0);
        return register;
    }

    private static <E> BigInteger value(Field<E> field, E register, int lane) {
        long[] limbs = new long[Limbs.COUNT];
        field.store(register, lane, limbs, 0);
        assertSizeOne(limbs);
        return value(limbs);
    }

    private static void assertSizeOne(long[] limbs) {
        assertThat(Arrays.stream(limbs).allMatch(limb -> (double) Math.abs(limb) <= LIMIT))
                .isTrue();
    }

    private static BigInteger valueOfSizeOne(double[] register) {
        assertThat(IntStream.range(0, NarrowField.LIMBS).allMatch(i -> {
                    double limb = register[i * NarrowField.LANES];
                    return Math.abs(limb) <= limit(i) && limb % Math.scalb(1.0, EXPONENTS[i]) == 0;
                }))
                .isTrue();
        return value(register);
    }

    private static BigInteger value(double[] register) {
        return IntStream.range(0, NarrowField.LIMBS)
                .mapToObj(i -> new BigDecimal(register[i * NarrowField.LANES]).toBigIntegerExact())
                .reduce(BigInteger.ZERO, BigInteger::add)
                .mod(P);
    }

    private static BigInteger value(long[] limbs) {
        return IntStream.range(0, Limbs.COUNT)
                .mapToObj(i -> BigInteger.valueOf(limbs[i]).shiftLeft(51 * i))
                .reduce(BigInteger.ZERO, BigInteger::add)
                .mod(P);
    }
}
