package gavel.crypto.group;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.crypto.field.Field;
import gavel.crypto.field.Limbs;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Runs every formula over a field whose registers hold sizes instead of numbers. No formula branches on a number, and
 * each takes and leaves points of size 1, so what holds for this one run holds for every input.
 */
class SizeProofTest {
    private final SizeField field = new SizeField();
    private final CurveGroup group = new CurveGroup(_ -> field);

    @Test
    void everyFormulaStaysWithinTheLimits() {
        Random random = new Random(1);
        List<Scalar> scalars =
                Stream.generate(() -> Scalar.random(random)).limit(40).toList();
        Points decoded = group.decode(Collections.nCopies(40, Element.GENERATOR));
        Edwards25519 edwards = new Edwards25519(group);
        BaseTable table = new BaseTable((PointBatch) decoded);
        assertSizeOne(table.multiply(field, new Digits(scalars), 40));
        assertSizeOne(BaseTable.multiplyEach(field, Collections.nCopies(40, table), new Digits(scalars)));
        assertSizeOne(new SpreadTable<>(field, table).multiply(field, field, new Digits(scalars), 2));
        List<Points> results = List.of(
                decoded,
                decoded.add(decoded),
                decoded.subtract(decoded),
                decoded.multiply(scalars.getFirst()),
                decoded.weightedSum(scalars),
                decoded.add(decoded).weightedSum(scalars),
                group.generator().multiply(scalars),
                group.combine(List.of(decoded, decoded), scalars.subList(0, 2)));
        for (Points points : results) {
            assertSizeOne(((PointBatch) points).stored());
            points.encode();
            points.encodeDoubled();
            points.identities();
        }
        edwards.multiplyBase(scalars);
        RistrettoEncoding<int[]> ristretto = new RistrettoEncoding<>(field);
        assertSizeOne(ristretto.map(new byte[32], 0));
        // Sizes are no numbers, so these decodings fail, and a batch would keep the identity in their place.
        for (Encoding<int[]> encoding : List.of(ristretto, new EdwardsEncoding<>(field))) {
            Encoding.Decoded<int[]> point = encoding.decodeLanes(new byte[32], 0, 32, 1);
            assertThat(List.of(point.x()[0], point.y()[0], point.t()[0])).containsOnly(1);
        }
        assertThat(field.largestProduct)
                .as("an affine addition's f times g, which shows that sizes were tracked")
                .isEqualTo(9);
    }

    private static void assertSizeOne(long[] stored) {
        assertThat(IntStream.range(0, stored.length / Limbs.COUNT).map(i -> SizeField.size(stored, i * Limbs.COUNT)))
                .allMatch(size -> size <= 1);
    }

    private static final class SizeField implements Field<int[]> {
        private int largestProduct;

        /** A stored size is marked by the least long. Anything else is a real number from Limbs, of size 1. */
        static int size(long[] stored, int offset) {
            return stored[offset] == Long.MIN_VALUE ? (int) stored[offset + 1] : 1;
        }

        @Override
        public int lanes() {
            return 1;
        }

        @Override
        public int[] register() {
            return new int[1];
        }

        @Override
        public int[][] registers(int count) {
            return new int[count][1];
        }

        @Override
        public void multiply(int[] product, int[] a, int[] b) {
            largestProduct = Math.max(largestProduct, a[0] * b[0]);
            assertThat(largestProduct).isLessThanOrEqualTo(MAX_SIZE_PRODUCT);
            product[0] = 1;
        }

        @Override
        public void square(int[] square, int[] a) {
            multiply(square, a, a);
        }

        @Override
        public void plusMinus(int[] sum, int[] difference, int[] c, int k, int[] a) {
            int size = c[0] + Math.abs(k) * a[0];
            assertThat(size).isLessThanOrEqualTo(MAX_SIZE);
            sum[0] = size;
            difference[0] = size;
        }

        @Override
        public void plusMinusProduct(int[] sum, int @Nullable [] difference, int[] c, int k, int[] a, int[] b) {
            assertThat(sum).isNotSameAs(c);
            multiply(sum, a, b);
            plusMinus(sum, difference == null ? sum : difference, c, k, sum);
        }

        @Override
        public void plusMinusSquare(int[] sum, int @Nullable [] difference, int[] c, int k, int[] a) {
            plusMinusProduct(sum, difference, c, k, a, a);
        }

        @Override
        public void gather(int[] result, long[] from, int[] offsets, int shift) {
            result[0] = size(from, offsets[0] + shift);
        }

        @Override
        public void load(int[] result, int lane, long[] from, int offset, long sign) {
            result[0] = size(from, offset);
        }

        @Override
        public void store(int[] a, int lane, long[] to, int offset) {
            // The narrow field stores even a zero at size 1.
            to[offset] = Long.MIN_VALUE;
            to[offset + 1] = Math.max(1, a[0]);
        }

        @Override
        public void lookUp(int[] result, int[][] table, long[] digits, Parity parity) {
            result[0] = Stream.of(table).mapToInt(entry -> entry[0]).max().orElseThrow();
        }

        @Override
        public void lookUpStored(int[] result, long[] table, int offset, long[] digits, Parity parity) {
            result[0] = IntStream.range(0, TABLE_ENTRIES)
                    .map(entry -> size(table, offset + entry * Limbs.COUNT))
                    .max()
                    .orElseThrow();
        }
    }
}
