package gavel.crypto.group;

import gavel.crypto.field.Field;
import gavel.crypto.group.Curve.Point;
import java.util.BitSet;

/** A way to write a point in 32 bytes. Subclasses give the formulas for one register; this runs them over a batch. */
abstract sealed class Encoding<E> permits RistrettoEncoding, EdwardsEncoding {
    /** Points with z = 1, and the lanes in which they are valid. */
    record Decoded<E>(E x, E y, E t, int valid) {}

    final Curve<E> curve;
    final Algebra<E> f;

    Encoding(Field<E> field) {
        curve = new Curve<>(field);
        f = new Algebra<>(field);
    }

    abstract Decoded<E> decodeLanes(byte[] from, int offset, int stride, int count);

    abstract void encodeLanes(Point<E> p, byte[] to, int first);

    /** The stored points, with the identity for each encoding that it marks as invalid. */
    final long[] decode(byte[] from, int offset, int stride, int count, BitSet invalid) {
        long[] points = new long[Math.multiplyExact(count, Curve.POINT)];
        Point<E> identity = curve.point();
        curve.setIdentity(identity);
        for (int first = 0; first < count; first += curve.lanes) {
            f.recycle();
            int inUse = Math.min(curve.lanes, count - first);
            Decoded<E> decoded = decodeLanes(from, offset + first * stride, stride, inUse);
            Point<E> p = new Point<>(decoded.x, decoded.y, f.one, decoded.t);
            for (int lane = 0; lane < inUse; lane++) {
                boolean valid = (decoded.valid >>> lane & 1) == 1;
                curve.storeLane(valid ? p : identity, lane, points, (first + lane) * Curve.POINT);
                if (!valid) {
                    invalid.set(first + lane);
                }
            }
        }
        return points;
    }

    final byte[] encode(long[] points) {
        int count = points.length / Curve.POINT;
        byte[] packed = new byte[count * Element.SIZE];
        Point<E> p = curve.point();
        for (int first = 0; first < count; first += curve.lanes) {
            f.recycle();
            curve.load(p, points, first);
            encodeLanes(p, packed, first);
        }
        return packed;
    }
}
