package gavel.crypto.group;

import gavel.crypto.field.Field;
import gavel.crypto.field.Fields;
import gavel.crypto.field.Limbs;
import gavel.crypto.group.Curve.Addend;
import gavel.crypto.group.Curve.Point;
import java.util.Arrays;

/**
 * One sum of many points times public scalars: Pippenger's method, with a window of the scalars in each lane.
 *
 * <p>Buckets would cost every lane a load and a store for each point. Instead a lane sorts the points by the magnitude
 * of their digit, largest first, and adds them all to one running sum. The sum so far is saved as each magnitude ends.
 * A point with digit m is then in m of the saved sums, so their total is the window's.
 */
final class BucketSum<E> {
    /** At 8 bits, the windows of a 128-bit weight fill 16 lanes exactly. */
    private static final int MAX_WIDTH = 8;

    /** Longer sums go in slices, so that the addends stay in the second-level cache. */
    private static final int SLICE = 2048;

    // A stored addend. Each point has two: its own, then its negative's.
    private static final int PLUS = 0;
    private static final int MINUS = Limbs.COUNT;
    private static final int T2D = 2 * Limbs.COUNT;
    private static final int Z = 3 * Limbs.COUNT;

    /** Up to 1.2 MB for each thread, which would otherwise be most of what checking a bid allocates. */
    private static final ThreadLocal<double[]> SCRATCH = ThreadLocal.withInitial(() -> new double[0]);

    private final Field<E> field;
    private final Curve<E> curve;
    private final int lanes;
    private final PointBatch batch;
    private final Digits scalars;
    private final int width;
    private final int magnitudes;
    private final int addendSize;
    private final Point<E> running;
    private final Point<E> total;
    private final Addend<E> addend;

    /** The saved sums, by lane and magnitude, then the slice's addends. */
    private final double[] scratch;

    private final int addendsStart;

    /** For each step and lane, where the addend is. */
    private final int[] order;

    /** For each lane and magnitude m, the number of steps after which every digit of m or more has been added. */
    private final int[][] ends;

    private final int[] sliceDigits;
    private final int[] offsets;

    private BucketSum(Field<E> field, PointBatch batch, Digits scalars, int bits) {
        this.field = field;
        this.batch = batch;
        this.scalars = scalars;
        curve = new Curve<>(field);
        lanes = curve.lanes;
        int slice = Math.min(batch.size(), SLICE);
        width = cheapestWidth(slice, bits, lanes);
        magnitudes = 1 << (width - 1);
        addendSize = batch.isAffine() ? Z : Z + Limbs.COUNT;
        running = curve.point();
        total = curve.point();
        addend = curve.addend();
        addendsStart = lanes * magnitudes * Curve.POINT;
        scratch = scratch(addendsStart + 2 * slice * addendSize);
        order = new int[slice * lanes];
        ends = new int[lanes][magnitudes + 1];
        sliceDigits = new int[slice];
        offsets = new int[lanes];
    }

    /** The sum, as one stored point. */
    static double[] of(Fields fields, PointBatch batch, Digits scalars) {
        int bits = scalars.bits();
        BucketSum<?> sum = new BucketSum<>(fields.forCount(Math.max(batch.size(), bits / 4)), batch, scalars, bits);
        return join(new Curve<>(fields.forCount(1)), sum.windowSums(Math.ceilDiv(bits, sum.width)), sum.width);
    }

    private static int cheapestWidth(int count, int bits, int lanes) {
        int best = 1;
        for (int width = 2; width <= MAX_WIDTH; width++) {
            if (additions(count, bits, lanes, width) < additions(count, bits, lanes, best)) {
                best = width;
            }
        }
        return best;
    }

    /** A saved sum costs about one and a half additions, and joining a window about half of one. */
    private static int additions(int count, int bits, int lanes, int width) {
        int windows = Math.ceilDiv(bits, width);
        return Math.ceilDiv(windows, lanes) * (count + (3 << width) / 4) + windows / 2;
    }

    private static double[] scratch(int length) {
        if (SCRATCH.get().length < length) {
            SCRATCH.set(new double[length]);
        }
        return SCRATCH.get();
    }

    /** Horner's rule. It is one chain of doublings, so it gains nothing from lanes. */
    private static <E> double[] join(Curve<E> curve, double[] windowSums, int width) {
        Point<E> sum = curve.point();
        Point<E> next = curve.point();
        Addend<E> addend = curve.addend();
        int top = windowSums.length / Curve.POINT - 1;
        curve.load(sum, windowSums, top);
        for (int window = top - 1; window >= 0; window--) {
            curve.twice(sum, width);
            curve.load(next, windowSums, window);
            curve.prepare(addend, next);
            curve.add(sum, addend);
        }
        double[] result = new double[Curve.POINT];
        curve.store(sum, result, 0);
        return result;
    }

    private double[] windowSums(int windows) {
        double[] sums = new double[windows * Curve.POINT];
        for (int first = 0; first < batch.size(); first += SLICE) {
            int count = Math.min(SLICE, batch.size() - first);
            storeAddends(first, count);
            for (int window = 0; window < windows; window += lanes) {
                int steps = 0;
                for (int lane = 0; lane < lanes; lane++) {
                    // A lane past the last window repeats it, and is not stored.
                    steps = Math.max(steps, sort(lane, Math.min(window + lane, windows - 1), first, count));
                }
                run(steps);
                if (first == 0) {
                    curve.setIdentity(total);
                } else {
                    curve.load(total, sums, window);
                }
                addSavedSums();
                curve.store(total, sums, window);
            }
        }
        return sums;
    }

    private void storeAddends(int first, int count) {
        E negatedT2d = total.t();
        for (int done = 0; done < count; done += lanes) {
            curve.load(running, batch.stored(), first + done);
            curve.prepare(addend, running);
            curve.negate(negatedT2d, addend.t2d());
            for (int lane = 0; lane < Math.min(lanes, count - done); lane++) {
                int at = addendsStart + 2 * (done + lane) * addendSize;
                storeAddend(lane, at, addend.plus(), addend.minus(), addend.t2d());
                storeAddend(lane, at + addendSize, addend.minus(), addend.plus(), negatedT2d);
            }
        }
    }

    private void storeAddend(int lane, int at, E plus, E minus, E t2d) {
        field.store(plus, lane, scratch, at + PLUS);
        field.store(minus, lane, scratch, at + MINUS);
        field.store(t2d, lane, scratch, at + T2D);
        if (!batch.isAffine()) {
            field.store(addend.z(), lane, scratch, at + Z);
        }
    }

    /** A counting sort of one window's digits. Zeros come last; it returns how many steps come before them. */
    private int sort(int lane, int window, int first, int count) {
        int[] end = ends[lane];
        Arrays.fill(end, 0);
        for (int i = 0; i < count; i++) {
            int digit = scalars.digit(first + i, window * width, width);
            sliceDigits[i] = digit;
            end[Math.abs(digit)]++;
        }
        int start = 0;
        for (int magnitude = magnitudes; magnitude >= 0; magnitude--) {
            int size = end[magnitude];
            end[magnitude] = start;
            start += size;
        }
        for (int i = 0; i < count; i++) {
            int digit = sliceDigits[i];
            order[end[Math.abs(digit)]++ * lanes + lane] = addendsStart + (2 * i + (digit >>> 31)) * addendSize;
        }
        return end[1];
    }

    /** A lane that has saved its last sum goes on adding, to no effect, until the others are done. */
    private void run(int steps) {
        int[] unsaved = new int[lanes];
        Arrays.fill(unsaved, magnitudes);
        curve.setIdentity(running);
        for (int step = 0; step < steps; step++) {
            saveEnded(unsaved, step);
            addStep(step);
        }
        saveEnded(unsaved, steps);
    }

    private void saveEnded(int[] unsaved, int step) {
        for (int lane = 0; lane < lanes; lane++) {
            while (unsaved[lane] > 0 && ends[lane][unsaved[lane]] == step) {
                curve.storeLane(running, lane, scratch, (lane * magnitudes + --unsaved[lane]) * Curve.POINT);
            }
        }
    }

    private void addStep(int step) {
        System.arraycopy(order, step * lanes, offsets, 0, lanes);
        field.gather(addend.plus(), scratch, offsets, PLUS);
        field.gather(addend.minus(), scratch, offsets, MINUS);
        field.gather(addend.t2d(), scratch, offsets, T2D);
        if (batch.isAffine()) {
            curve.addAffine(running, addend);
        } else {
            field.gather(addend.z(), scratch, offsets, Z);
            curve.add(running, addend);
        }
    }

    private void addSavedSums() {
        Arrays.setAll(offsets, lane -> lane * magnitudes * Curve.POINT);
        for (int saved = 0; saved < magnitudes; saved++) {
            curve.gather(running, scratch, offsets, saved * Curve.POINT);
            curve.prepare(addend, running);
            curve.add(total, addend);
        }
    }
}
