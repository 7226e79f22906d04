package gavel.crypto.group;

import gavel.crypto.field.Field;
import gavel.crypto.group.Curve.Point;

/**
 * The ristretto encodings of twice each point, in constant time. For a double, the root in RFC 9496's encoding is a
 * known fraction, so it needs only an inverse. Each lane then inverts the product of all its numbers, and works back
 * to the inverse of each (Montgomery's trick).
 */
final class DoublingEncoder<E> {
    /** The double is x = e/f, y = g/h. */
    private record Doubled<E>(E e, E f, E g, E h, E eg, E fh, E invertible, int isIdentity) {}

    private final Field<E> field;
    private final Curve<E> curve;
    private final Algebra<E> a;
    private final Point<E> point;
    private final E invsqrtAMinusD;

    DoublingEncoder(Field<E> field) {
        this.field = field;
        curve = new Curve<>(field);
        a = new Algebra<>(field);
        point = curve.point();
        invsqrtAMinusD = Constant.INVSQRT_A_MINUS_D.in(field);
    }

    byte[] encode(long[] points) {
        int count = points.length / Curve.POINT;
        int blocks = Math.ceilDiv(count, curve.lanes);
        E[] productBefore = field.registers(blocks + 1);
        curve.copy(productBefore[0], a.one);
        for (int block = 0; block < blocks; block++) {
            field.multiply(productBefore[block + 1], productBefore[block], doubled(points, block).invertible);
        }
        E inverse = field.register();
        curve.copy(inverse, a.invert(productBefore[blocks]));
        byte[] packed = new byte[count * Element.SIZE];
        for (int block = blocks - 1; block >= 0; block--) {
            Doubled<E> p = doubled(points, block);
            a.write(s(p, a.times(inverse, productBefore[block])), 0, packed, block * curve.lanes);
            field.multiply(inverse, inverse, p.invertible);
        }
        return packed;
    }

    private Doubled<E> doubled(long[] points, int block) {
        a.recycle();
        curve.load(point, points, block * curve.lanes);
        E zz = a.square(point.z());
        E dtt = a.times(a.d, a.square(point.t()));
        E e = a.times(point.x(), a.plus(point.y(), point.y()));
        E f = a.plus(zz, dtt);
        E g = a.plus(a.square(point.y()), a.square(point.x()));
        E h = a.minus(zz, dtt);
        E eg = a.times(e, g);
        E fh = a.times(f, h);
        // One zero would spoil every inverse in its lane.
        int isIdentity = a.isZero(eg);
        return new Doubled<>(e, f, g, h, eg, fh, a.choose(isIdentity, a.one, a.times(eg, fh)), isIdentity);
    }

    private E s(Doubled<E> p, E inverse) {
        E zInv = a.times(p.eg, inverse);
        E tInv = a.choose(p.isIdentity, a.zero, a.times(p.fh, inverse));
        int rotate = a.isNegative(a.times(p.eg, zInv));
        E e = a.choose(rotate, p.g, p.e);
        E g = a.choose(rotate, a.negate(p.e), p.g);
        E h = a.choose(rotate, a.times(p.f, a.sqrtM1), p.h);
        E root = a.choose(rotate, a.sqrtM1, invsqrtAMinusD);
        E signedG = a.negateIf(a.isNegative(a.times(a.times(h, e), zInv)), g);
        return a.abs(a.times(a.minus(h, signedG), a.times(root, a.times(signedG, tInv))));
    }
}
