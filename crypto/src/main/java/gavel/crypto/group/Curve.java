package gavel.crypto.group;

import gavel.crypto.field.Field;
import gavel.crypto.field.Limbs;

/**
 * The point formulas of the curve -x^2 + y^2 = 1 + dx^2y^2, a point to a lane, over any {@link Field}. They are the
 * extended coordinates of Hisil, Wong, Carter and Dawson (2008), which hold for every pair of points and so need no
 * branches. An addition here negates the paper's F and H, and a doubling its E and G, so that each sum comes with a
 * product. That negates all four coordinates, and leaves the point as it is.
 *
 * <p>An instance owns scratch registers: it is for one thread.
 */
final class Curve<E> {
    /** The longs in a stored point: X, Y, Z and T, each as {@link Limbs}. */
    static final int POINT = 4 * Limbs.COUNT;

    static final int X = 0;
    static final int Y = Limbs.COUNT;
    static final int Z = 2 * Limbs.COUNT;
    static final int T = 3 * Limbs.COUNT;

    /** The point (x/z, y/z), with t = xy/z. Each coordinate has size 1. */
    record Point<E>(E x, E y, E z, E t) {}

    /** A point made ready to be added: y + x, y - x, z and 2dt. */
    record Addend<E>(E plus, E minus, E z, E t2d) {}

    final Field<E> field;
    final int lanes;

    private final E zero;
    private final E one;
    private final E twiceD;
    private final int[] offsets;
    private final E a;
    private final E b;
    private final E c;
    private final E e;
    private final E f;
    private final E g;
    private final E h;
    private final E unused;

    Curve(Field<E> field) {
        this.field = field;
        lanes = field.lanes();
        offsets = new int[lanes];
        zero = field.register();
        one = Constant.ONE.in(field);
        twiceD = Constant.TWICE_D.in(field);
        a = field.register();
        b = field.register();
        c = field.register();
        e = field.register();
        f = field.register();
        g = field.register();
        h = field.register();
        unused = field.register();
    }

    Point<E> point() {
        return new Point<>(field.register(), field.register(), field.register(), field.register());
    }

    Addend<E> addend() {
        return new Addend<>(field.register(), field.register(), field.register(), field.register());
    }

    void setIdentity(Point<E> p) {
        field.plusMinus(p.x, p.t, zero, 1, zero);
        field.plusMinus(p.y, p.z, one, 1, zero);
    }

    void copy(E to, E from) {
        field.plusMinus(to, unused, from, 1, zero);
    }

    void negate(E to, E from) {
        field.plusMinus(unused, to, zero, 1, from);
    }

    void timesTwiceD(E to, E from) {
        field.multiply(to, from, twiceD);
    }

    void prepare(Addend<E> to, Point<E> p) {
        field.plusMinus(to.plus, to.minus, p.y, 1, p.x);
        copy(to.z, p.z);
        timesTwiceD(to.t2d, p.t);
    }

    /** Finishes an addend that was filled from a table, with y in its plus and x in its minus. */
    void prepareInPlace(Addend<E> q) {
        field.plusMinus(q.plus, q.minus, q.plus, 1, q.minus);
    }

    void add(Point<E> p, Addend<E> q) {
        add(p, q, false, 0);
    }

    /** Adds or subtracts, and then doubles. Doublings do not read t, so only the last step computes it. */
    void add(Point<E> p, Addend<E> q, boolean subtract, int doublings) {
        if (subtract) {
            crossProducts(p, /* plus= */ q.minus, /* minus= */ q.plus);
            field.plusMinusProduct(c, null, zero, -1, p.t, q.t2d);
        } else {
            crossProducts(p, q.plus, q.minus);
            field.multiply(c, p.t, q.t2d);
        }
        field.plusMinusProduct(g, f, c, 2, p.z, q.z);
        finish(p);
        doubleAndSetT(p, doublings);
    }

    /** Adds a point whose z is 1, without reading that z. */
    void addAffine(Point<E> p, Addend<E> q) {
        field.multiply(c, p.t, q.t2d);
        crossProducts(p, q.plus, q.minus);
        field.plusMinus(g, f, c, 2, p.z);
        finish(p);
        doubleAndSetT(p, 0);
    }

    void twice(Point<E> p, int times) {
        if (times > 0) {
            doubleAndSetT(p, times);
        }
    }

    /**
     * The sum of stored points, each of which weighs 2^width times the one before, by Horner's rule. It is one chain, so it gains
     * nothing from lanes.
     */
    long[] join(long[] points, int width) {
        Point<E> sum = point();
        Point<E> next = point();
        Addend<E> addend = addend();
        setIdentity(sum);
        for (int at = points.length / POINT - 1; at >= 0; at--) {
            load(next, points, at);
            prepare(addend, next);
            add(sum, addend, false, at > 0 ? width : 0);
        }
        long[] result = new long[POINT];
        store(sum, result, 0);
        return result;
    }

    /** Loads consecutive stored points from {@code first} on. Lanes past the end repeat the last point. */
    void load(Point<E> p, long[] points, int first) {
        for (int lane = 0; lane < lanes; lane++) {
            offsets[lane] = Math.min((first + lane) * POINT, points.length - POINT);
        }
        gather(p, points, offsets, 0);
    }

    void gather(Point<E> p, long[] points, int[] at, int shift) {
        field.gather(p.x, points, at, shift + X);
        field.gather(p.y, points, at, shift + Y);
        field.gather(p.z, points, at, shift + Z);
        field.gather(p.t, points, at, shift + T);
    }

    /** Stores the lanes as consecutive points from {@code first} on, as far as there is room. */
    void store(Point<E> p, long[] points, int first) {
        int count = Math.min(lanes, points.length / POINT - first);
        for (int lane = 0; lane < count; lane++) {
            storeLane(p, lane, points, (first + lane) * POINT);
        }
    }

    void storeLane(Point<E> p, int lane, long[] to, int offset) {
        field.store(p.x, lane, to, offset + X);
        field.store(p.y, lane, to, offset + Y);
        field.store(p.z, lane, to, offset + Z);
        field.store(p.t, lane, to, offset + T);
    }

    /** The longs that {@link #spillLane} writes. */
    int spillSize() {
        return 4 * field.spillSize();
    }

    /** Like {@link #storeLane}, in the field's own form. */
    void spillLane(Point<E> p, int lane, long[] to, int offset) {
        int size = field.spillSize();
        field.spill(p.x, lane, to, offset);
        field.spill(p.y, lane, to, offset + size);
        field.spill(p.z, lane, to, offset + 2 * size);
        field.spill(p.t, lane, to, offset + 3 * size);
    }

    /** Loads a spilled point into each lane, from {@code first} on. */
    void loadSpilled(Point<E> p, long[] points, int first) {
        int size = field.spillSize();
        for (int lane = 0; lane < lanes; lane++) {
            offsets[lane] = (first + lane) * 4 * size;
        }
        field.gatherSpilled(p.x, points, offsets, 0);
        field.gatherSpilled(p.y, points, offsets, size);
        field.gatherSpilled(p.z, points, offsets, 2 * size);
        field.gatherSpilled(p.t, points, offsets, 3 * size);
    }

    /** An addition's e and h. */
    private void crossProducts(Point<E> p, E plus, E minus) {
        field.plusMinus(b, a, p.x, 1, p.y);
        field.multiply(a, a, minus);
        field.plusMinusProduct(e, h, a, 1, b, plus);
    }

    /** With no doubling, t comes from the e and h that an addition left. */
    private void doubleAndSetT(Point<E> p, int doublings) {
        for (int i = 0; i < doublings; i++) {
            field.square(a, p.x);
            field.plusMinusProduct(e, null, zero, -2, p.x, p.y);
            field.plusMinusSquare(h, g, a, 1, p.y);
            field.plusMinusSquare(f, null, g, 2, p.z);
            finish(p);
        }
        field.multiply(p.t, e, h);
    }

    private void finish(Point<E> p) {
        field.multiply(p.y, g, h);
        field.multiply(p.x, e, f);
        field.multiply(p.z, f, g);
    }
}
