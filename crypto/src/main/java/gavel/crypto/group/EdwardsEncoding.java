package gavel.crypto.group;

import gavel.crypto.field.Field;
import gavel.crypto.group.Algebra.InverseRoot;
import gavel.crypto.group.Curve.Point;

/** Ed25519's y and sign of x. As ZIP-215 requires, decoding accepts a y of p or more, and a sign on an x of 0. */
final class EdwardsEncoding<E> extends Encoding<E> {
    EdwardsEncoding(Field<E> field) {
        super(field);
    }

    @Override
    Decoded<E> decodeLanes(byte[] from, int offset, int stride, int count) {
        int signs = 0;
        for (int lane = 0; lane < count; lane++) {
            signs |= (from[offset + lane * stride + Element.SIZE - 1] >>> 7 & 1) << lane;
        }
        E y = f.read(from, offset, stride, count);
        E yy = f.square(y);
        E u = f.minus(yy, f.one);
        E v = f.plus(f.times(f.d, yy), f.one);
        InverseRoot<E> root = f.inverseRoot(f.times(u, v));
        E eitherX = f.times(u, root.r());
        E x = f.negateIf(f.isNegative(eitherX) ^ signs, eitherX);
        return new Decoded<>(x, y, f.times(x, y), root.wasSquare() | f.isZero(u));
    }

    @Override
    void encodeLanes(Point<E> p, byte[] to, int first) {
        E zInv = f.invert(p.z());
        f.write(f.times(p.y(), zInv), f.isNegative(f.times(p.x(), zInv)), to, first);
    }
}
