package gavel.crypto.group;

import gavel.crypto.sodium.Sodium;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The tests' oracle: the group on libsodium, one point at a time. libsodium takes only encodings, so a batch holds those. */
final class SodiumGroup implements Group {
    static final SodiumGroup INSTANCE = new SodiumGroup();

    private SodiumGroup() {}

    @Override
    public Points decode(byte[] from, int offset, int stride, int count) {
        List<Element> points = new ArrayList<>(count);
        BitSet invalid = new BitSet();
        for (int i = 0; i < count; i++) {
            Element element = Element.read(from, offset + i * stride);
            // Some releases of libsodium ignore the top bit, which RFC 9496 refuses.
            invalid.set(i, element.w3() < 0 || Sodium.IS_VALID.call(element.bytes()) != 1);
            points.add(invalid.get(i) ? Element.IDENTITY : element);
        }
        return new Batch(points, invalid);
    }

    @Override
    public Element hashToGroup(byte[] uniform) {
        if (uniform.length != 64) {
            throw new IllegalArgumentException("hashing to the group takes 64 bytes, not " + uniform.length);
        }
        byte[] out = new byte[Element.SIZE];
        Sodium.FROM_HASH.call(out, uniform);
        return Element.fromBytes(out);
    }

    @Override
    public Points concat(List<Points> batches) {
        return new Batch(
                batches.stream().flatMap(batch -> batch.elements().stream()).toList(), new BitSet());
    }

    @Override
    public FixedBase generator() {
        return fixedBase(Element.GENERATOR);
    }

    @Override
    public FixedBase fixedBase(Element base) {
        Points point = decode(List.of(base));
        if (!point.allValid()) {
            throw new IllegalArgumentException(base + " is not a group element");
        }
        return new Base(point);
    }

    @Override
    public Points combine(List<Points> batches, List<Scalar> coefficients) {
        requireSize(batches.size(), coefficients.size());
        return IntStream.range(0, batches.size())
                .mapToObj(j -> batches.get(j).multiply(coefficients.get(j)))
                .reduce(Points::add)
                .orElseThrow();
    }

    @Override
    public Equations equations(int count) {
        return new Sums(batch(count, _ -> Element.IDENTITY), new BitSet());
    }

    private static Points scaled(Points points, List<Scalar> scalars) {
        requireSize(points.size(), scalars.size());
        return batch(points.size(), i -> times(((Batch) points).points.get(i), scalars.get(i)));
    }

    private static Element times(Element point, Scalar scalar) {
        // Both functions report the identity as a failure, but still write it.
        byte[] out = new byte[Element.SIZE];
        if (point.equals(Element.GENERATOR)) {
            Sodium.MULTIPLY_BASE.call(out, scalar.bytes());
        } else {
            Sodium.MULTIPLY.call(out, scalar.bytes(), point.bytes());
        }
        return Element.fromBytes(out);
    }

    private static Element apply(Sodium.Function function, Element a, Element b) {
        byte[] out = new byte[Element.SIZE];
        function.call(out, a.bytes(), b.bytes());
        return Element.fromBytes(out);
    }

    private static Points batch(int size, IntFunction<Element> point) {
        return new Batch(IntStream.range(0, size).mapToObj(point).toList(), new BitSet());
    }

    private static void requireSize(int expected, int actual) {
        if (expected != actual) {
            throw new IllegalArgumentException("sizes differ: " + expected + " and " + actual);
        }
    }

    private record Batch(List<Element> points, BitSet invalid) implements Points {
        @Override
        public int size() {
            return points.size();
        }

        @Override
        public BitSet valid() {
            BitSet valid = (BitSet) invalid.clone();
            valid.flip(0, size());
            return valid;
        }

        @Override
        public BitSet identities() {
            BitSet found = new BitSet();
            IntStream.range(0, size())
                    .filter(i -> points.get(i).equals(Element.IDENTITY))
                    .forEach(found::set);
            return found;
        }

        @Override
        public byte[] encode() {
            byte[] packed = new byte[size() * Element.SIZE];
            for (int i = 0; i < size(); i++) {
                points.get(i).write(packed, i * Element.SIZE);
            }
            return packed;
        }

        @Override
        public byte[] encodeDoubled() {
            return add(this).encode();
        }

        @Override
        public Points select(int... positions) {
            return new Batch(Arrays.stream(positions).mapToObj(points::get).toList(), new BitSet());
        }

        @Override
        public Points slice(int from, int to) {
            return new Batch(points.subList(from, to), new BitSet());
        }

        @Override
        public Points add(Points other) {
            return zip(Sodium.ADD, other);
        }

        @Override
        public Points subtract(Points other) {
            return zip(Sodium.SUBTRACT, other);
        }

        @Override
        public Points multiply(Scalar secret) {
            return scaled(this, Collections.nCopies(size(), secret));
        }

        @Override
        public Points multiplyPublic(Scalar scalar) {
            return multiply(scalar);
        }

        @Override
        public Points weightedSum(List<Scalar> weights) {
            Element sum = scaled(this, weights).elements().stream()
                    .reduce((a, b) -> apply(Sodium.ADD, a, b))
                    .orElse(Element.IDENTITY);
            return batch(1, _ -> sum);
        }

        private Points zip(Sodium.Function function, Points other) {
            requireSize(size(), other.size());
            return batch(size(), i -> apply(function, points.get(i), ((Batch) other).points.get(i)));
        }
    }

    private record Base(Points point) implements FixedBase {
        @Override
        public Points multiply(List<Scalar> secrets) {
            return scaled(point.select(new int[secrets.size()]), secrets);
        }
    }

    private record Sums(Points sums, BitSet falseBefore) implements Equations {
        @Override
        public Equations plus(Points points) {
            return new Sums(sums.add(points), falseBefore);
        }

        @Override
        public Equations plus(Points points, List<Scalar> coefficients) {
            return plus(scaled(points, coefficients));
        }

        @Override
        public Equations minus(FixedBase base, List<Scalar> coefficients) {
            return new Sums(sums.subtract(base.multiply(coefficients)), falseBefore);
        }

        @Override
        public BitSet holding() {
            BitSet holding = sums.identities();
            holding.andNot(falseBefore);
            return holding;
        }

        @Override
        public Equations and() {
            BitSet falseSoFar = holding();
            falseSoFar.flip(0, sums.size());
            return new Sums(sums.subtract(sums), falseSoFar);
        }
    }
}
