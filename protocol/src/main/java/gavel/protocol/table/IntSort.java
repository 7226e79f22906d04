package gavel.protocol.table;

import java.util.Arrays;
import java.util.function.IntBinaryOperator;

/**
 * A merge sort that touches only where its halves overlap, so numbers that are nearly in order take about one comparison
 * each. The JDK sorts no ints by a comparator.
 */
public final class IntSort {
    @FunctionalInterface
    public interface Order {
        boolean isBefore(int one, int other);
    }

    /** What so many numbers stand for stays in the cache while they are compared. */
    private static final int FEW = 16;

    private IntSort() {}

    /**
     * For numbers in any order, whose every comparison would wait for memory. They are first put nearly in order by their digits.
     *
     * @param digit by number and place
     */
    public static void sort(int[] values, int places, IntBinaryOperator digit, Order order) {
        if (values.length > FEW) {
            long[] packed = Arrays.stream(values).asLongStream().toArray();
            byDigits(packed, 0, packed.length, 0, places, digit);
            Arrays.setAll(values, at -> (int) packed[at]);
        }
        sort(values, 0, values.length, order);
    }

    public static void sort(int[] values, int from, int to, Order order) {
        sort(values, from, to, order, new int[(to - from) / 2]);
    }

    private static void sort(int[] values, int from, int to, Order order, int[] spare) {
        if (to - from < 2) {
            return;
        }
        int middle = (from + to) >>> 1;
        sort(values, from, middle, order, spare);
        sort(values, middle, to, order, spare);
        int next = middle;
        int overlap = 0;
        while (next > from && order.isBefore(values[middle], values[next - 1])) {
            spare[overlap++] = values[--next];
        }
        for (int right = middle; overlap > 0; ) {
            values[next++] = right < to && order.isBefore(values[right], spare[overlap - 1])
                    ? values[right++]
                    : spare[--overlap];
        }
    }

    private static void byDigits(long[] packed, int from, int to, int place, int places, IntBinaryOperator digit) {
        if (to - from <= FEW || place == places) {
            return;
        }
        for (int at = from; at < to; at++) {
            packed[at] = (long) digit.applyAsInt((int) packed[at], place) << Integer.SIZE | (int) packed[at];
        }
        Arrays.sort(packed, from, to);
        for (int start = from, end = from; start < to; start = end) {
            while (end < to && packed[end] >> Integer.SIZE == packed[start] >> Integer.SIZE) {
                end++;
            }
            byDigits(packed, start, end, place + 1, places, digit);
        }
    }
}
