package gavel.crypto.group;

import gavel.crypto.field.Field;
import gavel.crypto.field.Fields;
import gavel.crypto.group.Curve.Addend;
import gavel.crypto.group.Curve.Point;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/** Curve points in the stored form of {@link Curve}. Only the encodings and {@link #identities} are ristretto's. */
final class PointBatch implements Points {
    private final Fields fields;
    private final long[] stored;
    private final boolean affine;
    private final BitSet invalid;

    private PointBatch(Fields fields, long[] stored, boolean affine, BitSet invalid) {
        this.fields = fields;
        this.stored = stored;
        this.affine = affine;
        this.invalid = invalid;
    }

    static PointBatch of(Fields fields, long[] stored) {
        return new PointBatch(fields, stored, false, new BitSet(0));
    }

    static PointBatch ofAffine(Fields fields, long[] stored) {
        return new PointBatch(fields, stored, true, new BitSet(0));
    }

    static PointBatch decodeRistretto(Fields fields, byte[] from, int offset, int stride, int count) {
        return decode(fields, new RistrettoEncoding<>(fields.forCount(count)), from, offset, stride, count);
    }

    static PointBatch decodeEdwards(Fields fields, byte[] from, int offset, int count) {
        return decode(fields, new EdwardsEncoding<>(fields.forCount(count)), from, offset, Element.SIZE, count);
    }

    private static PointBatch decode(
            Fields fields, Encoding<?> encoding, byte[] from, int offset, int stride, int count) {
        BitSet invalid = new BitSet(0);
        return new PointBatch(fields, encoding.decode(from, offset, stride, count, invalid), true, invalid);
    }

    static PointBatch concat(Fields fields, List<? extends Points> batches) {
        int size = 0;
        for (Points batch : batches) {
            size = Math.addExact(size, batch.size());
        }
        long[] stored = new long[Math.multiplyExact(size, Curve.POINT)];
        boolean affine = true;
        int at = 0;
        for (Points points : batches) {
            PointBatch batch = (PointBatch) points;
            System.arraycopy(batch.stored, 0, stored, at, batch.stored.length);
            at += batch.stored.length;
            affine &= batch.affine;
        }
        return new PointBatch(fields, stored, affine, new BitSet(0));
    }

    /** The batch behind these points, which must be this many. */
    static PointBatch sized(int size, Points points) {
        requireSize(size, points.size());
        return (PointBatch) points;
    }

    static void requireSize(int expected, int actual) {
        if (expected != actual) {
            throw new IllegalArgumentException("sizes differ: " + expected + " and " + actual);
        }
    }

    Fields fields() {
        return fields;
    }

    /** Not a copy: read it only. */
    long[] stored() {
        return stored;
    }

    /** Whether every z is known to be 1, as it is after decoding. */
    boolean isAffine() {
        return affine;
    }

    PointBatch derive(long[] points) {
        return of(fields, points);
    }

    @Override
    public int size() {
        return stored.length / Curve.POINT;
    }

    @Override
    public BitSet valid() {
        BitSet valid = new BitSet(size());
        valid.set(0, size());
        valid.andNot(invalid);
        return valid;
    }

    @Override
    public BitSet identities() {
        return RistrettoEncoding.identities(stored);
    }

    /** The points whose order divides 8. Ristretto's identity is any whose order divides 4, so one doubling does. */
    BitSet ofSmallOrder() {
        return add(this).identities();
    }

    @Override
    public byte[] encode() {
        return new RistrettoEncoding<>(field()).encode(stored);
    }

    @Override
    public byte[] encodeDoubled() {
        return new DoublingEncoder<>(field()).encode(stored);
    }

    @Override
    public PointBatch select(int... positions) {
        long[] selected = new long[Math.multiplyExact(positions.length, Curve.POINT)];
        for (int i = 0; i < positions.length; i++) {
            int from = Objects.checkIndex(positions[i], size()) * Curve.POINT;
            System.arraycopy(stored, from, selected, i * Curve.POINT, Curve.POINT);
        }
        return new PointBatch(fields, selected, affine, new BitSet(0));
    }

    @Override
    public PointBatch select(BitSet positions) {
        boolean all = positions.length() == size() && positions.cardinality() == size();
        return all ? slice(0, size()) : select(positions.stream().toArray());
    }

    @Override
    public PointBatch slice(int from, int to) {
        Objects.checkFromToIndex(from, to, size());
        long[] part = to - from == size() ? stored : Arrays.copyOfRange(stored, from * Curve.POINT, to * Curve.POINT);
        return new PointBatch(fields, part, affine, new BitSet(0));
    }

    @Override
    public PointBatch add(Points other) {
        return addOrSubtract(new Curve<>(field()), sized(size(), other), false);
    }

    @Override
    public PointBatch subtract(Points other) {
        return addOrSubtract(new Curve<>(field()), sized(size(), other), true);
    }

    @Override
    public PointBatch multiply(Scalar secret) {
        return multiplySecretly(List.of(secret));
    }

    @Override
    public PointBatch multiplyPublic(Scalar scalar) {
        return derive(new SparseSum<>(field()).of(List.of(stored), List.of(scalar)));
    }

    /** Each point times its own scalar, or all times one. Constant time. */
    PointBatch multiplySecretly(List<Scalar> secrets) {
        return derive(new WindowedProduct<>(field()).of(stored, new Digits(secrets)));
    }

    @Override
    public PointBatch weightedSum(List<Scalar> weights) {
        requireSize(size(), weights.size());
        return derive(BucketSum.of(fields, List.of(new BucketSum.Term(this, new Digits(weights)))));
    }

    private Field<?> field() {
        return fields.forCount(size());
    }

    private <E> PointBatch addOrSubtract(Curve<E> curve, PointBatch other, boolean subtract) {
        long[] results = new long[stored.length];
        Point<E> point = curve.point();
        Addend<E> addend = curve.addend();
        for (int first = 0; first < size(); first += curve.lanes) {
            curve.load(point, other.stored, first);
            curve.prepare(addend, point);
            curve.load(point, stored, first);
            curve.add(point, addend, subtract, 0);
            curve.store(point, results, first);
        }
        return derive(results);
    }
}
