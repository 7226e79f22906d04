package gavel.crypto.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.crypto.field.FieldKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every operation against libsodium, at sizes on both sides of each vector width. */
@ParameterizedClass
@EnumSource(FieldKind.class)
class GroupTest {
    private static final Group SODIUM = Kernels.sodium();

    private final Random random = new Random(1);
    private final Group group;

    GroupTest(FieldKind kind) {
        group = Kernels.group(kind.fields());
    }

    @Test
    void judgesArbitraryBytesAsLibsodiumDoes() {
        byte[] bytes = new byte[4000 * 37];
        random.nextBytes(bytes);
        Points ours = group.decode(bytes, 5, 37, 4000);
        Points theirs = SODIUM.decode(bytes, 5, 37, 4000);
        assertThat(ours.valid()).isEqualTo(theirs.valid()).matches(valid -> valid.cardinality() > 100);
        assertThat(ours.identities()).isEqualTo(theirs.identities());
        assertThat(ours.encode()).isEqualTo(theirs.encode());
        assertThat(ours.encodeDoubled()).isEqualTo(theirs.encodeDoubled());
        for (int i = 0; i < 200; i++) {
            byte[] uniform = Arrays.copyOfRange(bytes, 64 * i, 64 * i + 64);
            assertThat(group.hashToGroup(uniform)).isEqualTo(SODIUM.hashToGroup(uniform));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 8, 9, 15, 16, 17, 33, 100})
    void agreesPositionByPosition(int count) {
        List<Element> a = elements(count);
        List<Element> b = elements(count);
        List<Scalar> scalars = scalars(count);
        Scalar secret = Scalar.random(random);
        Element base = elements(1).getFirst();
        assertAgree(g -> g.decode(a).add(g.decode(b)));
        assertAgree(g -> g.decode(a).subtract(g.decode(b)));
        assertAgree(g -> g.decode(a).add(g.decode(a)));
        assertAgree(g -> g.decode(a).subtract(g.decode(a)));
        assertAgree(g -> g.decode(a).multiply(secret));
        assertAgree(g -> g.generator().multiply(scalars));
        assertAgree(g -> g.fixedBase(base).multiply(scalars));
        assertAgree(g ->
                g.concat(List.of(g.decode(a), g.decode(b).multiply(secret))).slice(count / 2, 2 * count));
        assertAgree(g -> g.decode(a).multiplyPublic(secret));
        assertAgree(g -> g.combine(List.of(g.decode(a), g.decode(b)), List.of(secret, Scalar.of(-123_456_789))));
    }

    @Test
    void multipliesByAwkwardScalars() {
        List<Scalar> scalars = awkwardScalars();
        List<Element> points = elements(3);
        assertAgree(g -> g.generator().multiply(scalars));
        // Enough uses for a table, which a few scalars read in a way of their own.
        group.generator().multiply(scalars(100));
        for (Scalar scalar : scalars) {
            assertAgree(g -> g.generator().multiply(List.of(scalar)));
            assertAgree(g -> g.generator().multiply(List.of(Scalar.ONE, scalar, scalar.negate())));
            List<Element> expected = SODIUM.decode(points).multiply(scalar).elements();
            Points decoded = group.decode(points);
            assertThat(decoded.multiply(scalar).elements()).isEqualTo(expected);
            assertThat(decoded.multiplyPublic(scalar).elements()).isEqualTo(expected);
            assertThat(decoded.weightedSum(List.of(scalar, Scalar.ZERO, Scalar.ZERO))
                            .element())
                    .isEqualTo(expected.getFirst());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 7, 16, 30, 90, 250, 1024, 2201, 5000})
    void sumsUnderWeights(int count) {
        List<Scalar> logarithms = scalars(count);
        Points projective = group.generator().multiply(logarithms);
        Points affine = group.decode(projective.encode());
        List<Scalar> awkward = awkwardScalars();
        List<Scalar> mixed =
                random.ints(count, 0, awkward.size()).mapToObj(awkward::get).toList();
        List<Scalar> equal = Collections.nCopies(count, Scalar.random(random));
        for (List<Scalar> weights : List.of(scalars(count), Weights.derive(new byte[32], count), mixed, equal)) {
            Scalar total = IntStream.range(0, count)
                    .mapToObj(i -> logarithms.get(i).multiply(weights.get(i)))
                    .reduce(Scalar.ZERO, Scalar::add);
            Element expected = SODIUM.generator().multiply(total);
            assertThat(affine.weightedSum(weights).element()).isEqualTo(expected);
            assertThat(projective.weightedSum(weights).element()).isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @CsvSource({"0,0", "1,0", "1,1", "2,1", "14,0", "14,1", "129,1", "700,0", "700,1", "700,7", "700,700"})
    void findsExactlyTheFalseEquations(int count, int falseCount) {
        List<Scalar> x = scalars(count);
        List<Scalar> r = scalars(count);
        List<Scalar> e = scalars(count);
        List<Integer> positions =
                new ArrayList<>(IntStream.range(0, count).boxed().toList());
        Collections.shuffle(positions, random);
        BitSet expected = new BitSet();
        positions.subList(falseCount, count).forEach(expected::set);
        // The errors are +1 and -1 in turn, so that they would cancel in a sum without weights.
        List<Scalar> f = IntStream.range(0, count)
                .mapToObj(i ->
                        r.get(i).add(e.get(i).multiply(x.get(i))).add(Scalar.of(expected.get(i) ? 0 : 1 - i % 2 * 2)))
                .toList();
        FixedBase base = group.fixedBase(elements(1).getFirst());
        Equations first = group.equations(count)
                .plus(base.multiply(r))
                .plus(base.multiply(x), e)
                .minus(base, f);
        assertThat(first.holding()).isEqualTo(expected);
        // The errors of a further equation are the first one's negated, so that they would cancel under one weight.
        Points zeros = base.multiply(Collections.nCopies(count, Scalar.ZERO));
        Points right = base.multiply(IntStream.range(0, count)
                .mapToObj(i -> r.get(i).add(e.get(i).multiply(x.get(i))))
                .toList());
        Points negatedErrors = base.multiply(f).subtract(right);
        assertThat(first.and().plus(negatedErrors).holding()).isEqualTo(expected);
        assertThat(first.and().plus(zeros).holding()).isEqualTo(expected);
        assertThat(group.equations(count).plus(zeros).and().plus(negatedErrors).holding())
                .isEqualTo(expected);
    }

    @Test
    void refusesMismatchedSizesAndBadBases() {
        Points two = group.decode(elements(2));
        assertThatThrownBy(() -> two.add(two.slice(0, 1))).hasMessage("sizes differ: 2 and 1");
        assertThatThrownBy(() -> two.weightedSum(scalars(3))).hasMessage("sizes differ: 2 and 3");
        assertThatThrownBy(() -> two.slice(1, 3)).isInstanceOf(IndexOutOfBoundsException.class);
        assertThatThrownBy(() -> group.decode(new byte[33])).hasMessageContaining("whole number");
        assertThatThrownBy(() -> group.fixedBase(new Element(1, 0, 0, 0))).hasMessageContaining("not a group element");
    }

    private void assertAgree(Function<Group, Points> operation) {
        Points ours = operation.apply(group);
        Points theirs = operation.apply(SODIUM);
        assertThat(ours.elements()).isEqualTo(theirs.elements());
        assertThat(ours.encodeDoubled()).isEqualTo(theirs.encodeDoubled());
        assertThat(ours.identities()).isEqualTo(theirs.identities());
    }

    /** Those on each side of a word, a weight's length and the point at which a scalar counts as negative. */
    private static List<Scalar> awkwardScalars() {
        List<Scalar> scalars = new ArrayList<>();
        for (int bit : new int[] {0, 1, 3, 4, 7, 16, 40, 63, 64, 120, 127, 128, 191, 192, 250, 251, 252}) {
            byte[] bytes = new byte[32];
            bytes[bit / 8] = (byte) (1 << (bit % 8));
            Scalar power = Scalar.reduce(bytes);
            scalars.addAll(List.of(
                    power,
                    power.subtract(Scalar.ONE),
                    power.negate(),
                    power.add(Scalar.ONE).negate()));
        }
        for (int pattern : new int[] {0x77, 0x78, 0x80, 0x88, 0xaa}) {
            byte[] bytes = new byte[31];
            Arrays.fill(bytes, (byte) pattern);
            scalars.add(Scalar.reduce(bytes));
        }
        return scalars;
    }

    private List<Scalar> scalars(int count) {
        return Stream.generate(() -> Scalar.random(random)).limit(count).toList();
    }

    private List<Element> elements(int count) {
        return SODIUM.generator().multiply(scalars(count)).elements();
    }
}
