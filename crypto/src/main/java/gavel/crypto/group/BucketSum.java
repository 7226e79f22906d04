package gavel.crypto.group;

import gavel.crypto.field.Field;
import gavel.crypto.field.Fields;
import gavel.crypto.group.Curve.Addend;
import gavel.crypto.group.Curve.Point;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One sum of many points times public scalars: Pippenger's method, with a window of the scalars in each lane.
 *
 * <p>Buckets would cost every lane a load and a store for each point. Instead a lane sorts the points by the magnitude
 * of their digit, largest first, and adds them all to one running sum. The sum so far is saved as each magnitude ends.
 * A point with digit m is then in m of the saved sums, so their total is the window's.
 */
final class BucketSum<E> {
    /** Points and a scalar for each. Short scalars should have a term of their own, which high windows then skip. */
    record Term(PointBatch points, Digits scalars) {}

    /** Consecutive points of a term, and the bits of its longest scalar. */
    private record Run(Term term, int first, int count, int bits) {}

    /** At 8 bits, the windows of a 128-bit weight fill 16 lanes exactly. */
    private static final int MAX_WIDTH = 8;

    /** Longer sums go in slices, so that the addends stay in the second-level cache. */
    private static final int SLICE = 2200;

    // The numbers of a spilled addend, in order. Its negative has the two sums swapped, and the second t2d.
    private static final int PLUS = 0;
    private static final int MINUS = 1;
    private static final int T2D = 2;
    private static final int NEGATED_T2D = 3;
    private static final int Z = 4;

    /** Up to 0.9 MB for each thread, which would otherwise be most of what checking a bid allocates. */
    private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

    private static final class Scratch {
        private long[] points = new long[0];
        private int[] order = new int[0];
    }

    private final Field<E> field;
    private final Curve<E> curve;
    private final int lanes;
    private final int width;
    private final int windows;
    private final int magnitudes;
    private final boolean affine;
    private final int numberSize;
    private final int addendSize;
    private final Point<E> running;
    private final Point<E> total;
    private final Addend<E> addend;

    /** The saved sums, by magnitude and lane, then the slice's addends. */
    private final long[] points;

    private final int addendsStart;

    /** For each step and lane, twice the addend's place in the slice, plus 1 to subtract it. */
    private final int[] order;

    /** For each lane and magnitude m, the number of steps after which every digit of m or more has been added. */
    private final int[][] ends;

    private final int[] sliceDigits;
    private final int[] offsets;
    private final int[] minusOffsets;

    private BucketSum(Field<E> field, List<List<Run>> slices, int bits) {
        this.field = field;
        curve = new Curve<>(field);
        lanes = curve.lanes;
        width = cheapestWidth(slices, bits, lanes);
        windows = Math.ceilDiv(bits, width);
        magnitudes = 1 << (width - 1);
        affine = slices.stream().flatMap(List::stream).allMatch(run -> run.term.points.isAffine());
        numberSize = field.spillSize();
        addendSize = (affine ? Z : Z + 1) * numberSize;
        running = curve.point();
        total = curve.point();
        addend = curve.addend();
        int longestSlice = countReaching(slices.getFirst(), 0);
        addendsStart = lanes * magnitudes * curve.spillSize();
        Scratch scratch = SCRATCH.get();
        if (scratch.points.length < addendsStart + longestSlice * addendSize) {
            scratch.points = new long[addendsStart + longestSlice * addendSize];
        }
        if (scratch.order.length < longestSlice * lanes) {
            scratch.order = new int[longestSlice * lanes];
        }
        points = scratch.points;
        order = scratch.order;
        ends = new int[lanes][magnitudes + 1];
        sliceDigits = new int[longestSlice];
        offsets = new int[lanes];
        minusOffsets = new int[lanes];
    }

    /** The sum, as one stored point. */
    static long[] of(Fields fields, List<Term> terms) {
        List<List<Run>> slices = slices(terms);
        int bits =
                slices.stream().flatMap(List::stream).mapToInt(Run::bits).max().orElse(1);
        int parallel = Math.max(countReaching(slices.getFirst(), 0), bits / 4);
        BucketSum<?> sum = new BucketSum<>(fields.forCount(parallel), slices, bits);
        return new Curve<>(fields.forCount(1)).join(sum.windowSums(slices), sum.width);
    }

    /** At least one slice, and none longer than the first. Long scalars come first, so that fewer slices have any. */
    private static List<List<Run>> slices(List<Term> terms) {
        List<Run> whole = new ArrayList<>();
        terms.forEach(term -> whole.add(new Run(term, 0, term.points.size(), term.scalars.bits())));
        whole.sort((a, b) -> b.bits - a.bits);
        List<List<Run>> slices = new ArrayList<>(List.of(new ArrayList<>()));
        int room = SLICE;
        for (Run run : whole) {
            int first = 0;
            while (first < run.count) {
                if (room == 0) {
                    slices.add(new ArrayList<>());
                    room = SLICE;
                }
                int count = Math.min(room, run.count - first);
                slices.getLast().add(new Run(run.term, first, count, run.bits));
                first += count;
                room -= count;
            }
        }
        return slices;
    }

    /** How many of a slice's points may have a digit at this bit. They are its first. */
    private static int countReaching(List<Run> slice, int bit) {
        int count = 0;
        for (Run run : slice) {
            count += run.bits > bit ? run.count : 0;
        }
        return count;
    }

    /** A saved sum costs about one and a half additions, and joining a window about half of one. */
    private static int cheapestWidth(List<List<Run>> slices, int bits, int lanes) {
        int best = 1;
        long leastAdditions = Long.MAX_VALUE;
        for (int width = 1; width <= MAX_WIDTH; width++) {
            long additions = bits / width / 2;
            for (List<Run> slice : slices) {
                for (int bit = 0; countReaching(slice, bit) > 0; bit += lanes * width) {
                    additions += countReaching(slice, bit) + (3 << width) / 4;
                }
            }
            if (additions < leastAdditions) {
                leastAdditions = additions;
                best = width;
            }
        }
        return best;
    }

    private long[] windowSums(List<List<Run>> slices) {
        long[] sums = new long[windows * Curve.POINT];
        curve.setIdentity(total);
        for (int window = 0; window < windows; window += lanes) {
            curve.store(total, sums, window);
        }
        for (List<Run> slice : slices) {
            int place = 0;
            for (Run run : slice) {
                storeAddends(run, place);
                place += run.count;
            }
            for (int window = 0; countReaching(slice, window * width) > 0; window += lanes) {
                addWindows(slice, window, sums);
            }
        }
        return sums;
    }

    private void addWindows(List<Run> slice, int firstWindow, long[] sums) {
        int count = countReaching(slice, firstWindow * width);
        int steps = 0;
        for (int lane = 0; lane < lanes; lane++) {
            // A lane past the last window repeats it, and is not stored.
            readDigits(slice, count, Math.min(firstWindow + lane, windows - 1));
            steps = Math.max(steps, sort(lane, count));
        }
        run(steps);
        curve.load(total, sums, firstWindow);
        addSavedSums();
        curve.store(total, sums, firstWindow);
    }

    private void storeAddends(Run run, int place) {
        E negatedT2d = total.t();
        for (int done = 0; done < run.count; done += lanes) {
            curve.load(running, run.term.points.stored(), run.first + done);
            curve.prepare(addend, running);
            curve.negate(negatedT2d, addend.t2d());
            for (int lane = 0; lane < Math.min(lanes, run.count - done); lane++) {
                int at = addendsStart + (place + done + lane) * addendSize;
                field.spill(addend.plus(), lane, points, at + PLUS * numberSize);
                field.spill(addend.minus(), lane, points, at + MINUS * numberSize);
                field.spill(addend.t2d(), lane, points, at + T2D * numberSize);
                field.spill(negatedT2d, lane, points, at + NEGATED_T2D * numberSize);
                if (!affine) {
                    field.spill(addend.z(), lane, points, at + Z * numberSize);
                }
            }
        }
    }

    private void readDigits(List<Run> slice, int count, int window) {
        for (int run = 0, place = 0; place < count; place += slice.get(run++).count) {
            Run next = slice.get(run);
            next.term.scalars.digits(next.first, next.count, window * width, width, sliceDigits, place);
        }
    }

    /** A counting sort of one window's digits. Zeros come last; it returns how many steps come before them. */
    private int sort(int lane, int count) {
        int[] end = ends[lane];
        Arrays.fill(end, 0);
        for (int i = 0; i < count; i++) {
            end[Math.abs(sliceDigits[i])]++;
        }
        int start = 0;
        for (int magnitude = magnitudes; magnitude >= 0; magnitude--) {
            int size = end[magnitude];
            end[magnitude] = start;
            start += size;
        }
        for (int i = 0; i < count; i++) {
            int digit = sliceDigits[i];
            order[end[Math.abs(digit)]++ * lanes + lane] = 2 * i + (digit >>> 31);
        }
        return end[1];
    }

    /** A lane that has saved its last sum goes on adding, to no effect, until the others are done. */
    private void run(int steps) {
        // A bit for each lane in which a magnitude ends before this step.
        int[] ending = new int[steps + 1];
        for (int lane = 0; lane < lanes; lane++) {
            for (int magnitude = 1; magnitude <= magnitudes; magnitude++) {
                ending[ends[lane][magnitude]] |= 1 << lane;
            }
        }
        int[] unsaved = new int[lanes];
        Arrays.fill(unsaved, magnitudes);
        curve.setIdentity(running);
        for (int step = 0; step < steps; step++) {
            saveEnded(ending[step], unsaved, step);
            addStep(step);
        }
        saveEnded(ending[steps], unsaved, steps);
    }

    private void saveEnded(int endingLanes, int[] unsaved, int step) {
        for (int left = endingLanes; left != 0; left &= left - 1) {
            int lane = Integer.numberOfTrailingZeros(left);
            do {
                curve.spillLane(running, lane, points, (--unsaved[lane] * lanes + lane) * curve.spillSize());
            } while (unsaved[lane] > 0 && ends[lane][unsaved[lane]] == step);
        }
    }

    private void addStep(int step) {
        for (int lane = 0; lane < lanes; lane++) {
            int entry = order[step * lanes + lane];
            int at = addendsStart + (entry >> 1) * addendSize;
            int swap = (entry & 1) * numberSize;
            offsets[lane] = at + swap;
            minusOffsets[lane] = at - swap;
        }
        field.gatherSpilled(addend.t2d(), points, offsets, T2D * numberSize);
        field.gatherSpilled(addend.minus(), points, minusOffsets, MINUS * numberSize);
        field.gatherSpilled(addend.plus(), points, offsets, PLUS * numberSize);
        if (affine) {
            curve.addAffine(running, addend);
        } else {
            // Halfway between the two offsets is the addend's own.
            Arrays.setAll(offsets, lane -> (offsets[lane] + minusOffsets[lane]) / 2);
            field.gatherSpilled(addend.z(), points, offsets, Z * numberSize);
            curve.add(running, addend);
        }
    }

    private void addSavedSums() {
        for (int saved = 0; saved < magnitudes; saved++) {
            curve.loadSpilled(running, points, saved * lanes);
            curve.prepare(addend, running);
            curve.add(total, addend);
        }
    }
}
