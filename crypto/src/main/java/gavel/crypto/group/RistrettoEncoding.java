package gavel.crypto.group;

import gavel.crypto.field.Field;
import gavel.crypto.field.Limbs;
import gavel.crypto.group.Algebra.InverseRoot;
import gavel.crypto.group.Curve.Point;
import java.util.BitSet;

/** The formulas of RFC 9496, section 4.3, under its names. */
final class RistrettoEncoding<E> extends Encoding<E> {
    private final E invsqrtAMinusD;

    RistrettoEncoding(Field<E> field) {
        super(field);
        invsqrtAMinusD = Constant.INVSQRT_A_MINUS_D.in(field);
    }

    @Override
    Decoded<E> decodeLanes(byte[] from, int offset, int stride, int count) {
        int wellFormed = 0;
        for (int lane = 0; lane < count; lane++) {
            wellFormed |= isWellFormed(Element.read(from, offset + lane * stride)) ? 1 << lane : 0;
        }
        E s = f.read(from, offset, stride, count);
        E ss = f.square(s);
        E u1 = f.minus(f.one, ss);
        E u2 = f.plus(f.one, ss);
        E u2Squared = f.square(u2);
        E v = f.negate(f.plus(f.times(f.d, f.square(u1)), u2Squared));
        InverseRoot<E> root = f.inverseRoot(f.times(v, u2Squared));
        E denX = f.times(root.r(), u2);
        E denY = f.times(f.times(root.r(), denX), v);
        E x = f.abs(f.times(f.plus(s, s), denX));
        E y = f.times(u1, denY);
        E t = f.times(x, y);
        return new Decoded<>(x, y, t, wellFormed & root.wasSquare() & ~f.isNegative(t));
    }

    /** Whether s is even and below p - 1. The RFC refuses y = 0, and p - 1 is the one even s that leads there. */
    private static boolean isWellFormed(Element s) {
        boolean nearP =
                s.w3() == Long.MAX_VALUE && s.w2() == -1 && s.w1() == -1 && Long.compareUnsigned(s.w0(), -20) >= 0;
        return (s.w0() & 1) == 0 && s.w3() >= 0 && !nearP;
    }

    @Override
    void encodeLanes(Point<E> p, byte[] to, int first) {
        E u1 = f.times(f.plus(p.z(), p.y()), f.minus(p.z(), p.y()));
        E u2 = f.times(p.x(), p.y());
        E invsqrt = f.inverseRoot(f.times(u1, f.square(u2))).r();
        E den1 = f.times(invsqrt, u1);
        E den2 = f.times(invsqrt, u2);
        E zInv = f.times(f.times(den1, den2), p.t());
        int rotate = f.isNegative(f.times(p.t(), zInv));
        E x = f.choose(rotate, f.times(p.y(), f.sqrtM1), p.x());
        E y = f.choose(rotate, f.times(p.x(), f.sqrtM1), p.y());
        E denInv = f.choose(rotate, f.times(den1, invsqrtAMinusD), den2);
        E signedY = f.negateIf(f.isNegative(f.times(x, zInv)), y);
        f.write(f.abs(f.times(denInv, f.minus(p.z(), signedY))), 0, to, first);
    }

    /** The RFC's MAP of the 32 bytes at this offset, as one stored point. */
    long[] map(byte[] from, int offset) {
        f.recycle();
        E t = f.read(from, offset, 0, 1);
        E minusOne = f.negate(f.one);
        E r = f.times(f.sqrtM1, f.square(t));
        E u = f.times(f.plus(r, f.one), f.minus(f.one, f.square(f.d)));
        E v = f.times(f.minus(minusOne, f.times(r, f.d)), f.plus(r, f.d));
        InverseRoot<E> root = f.inverseRoot(f.times(u, v));
        E ratioRoot = f.abs(f.times(u, root.r()));
        E s = f.choose(root.wasSquare(), ratioRoot, f.negate(f.abs(f.times(ratioRoot, t))));
        E c = f.choose(root.wasSquare(), minusOne, r);
        E n = f.minus(f.times(f.times(c, f.minus(r, f.one)), f.square(f.minus(f.d, f.one))), v);
        E w0 = f.times(f.plus(s, s), v);
        E w1 = f.times(n, Constant.SQRT_AD_MINUS_ONE.in(curve.field));
        E w2 = f.minus(f.one, f.square(s));
        E w3 = f.plus(f.one, f.square(s));
        long[] point = new long[Curve.POINT];
        curve.store(new Point<>(f.times(w0, w3), f.times(w2, w1), f.times(w1, w3), f.times(w0, w2)), point, 0);
        return point;
    }

    /** The points that stand for the identity: the four with xy = 0. */
    static BitSet identities(long[] points) {
        BitSet identities = new BitSet();
        long[] t = new long[4];
        for (int i = 0; i < points.length / Curve.POINT; i++) {
            Limbs.toWords(points, i * Curve.POINT + Curve.T, t);
            if ((t[0] | t[1] | t[2] | t[3]) == 0) {
                identities.set(i);
            }
        }
        return identities;
    }
}
