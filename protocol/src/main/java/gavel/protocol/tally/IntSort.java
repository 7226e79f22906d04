package gavel.protocol.tally;

/**
 * A merge sort that touches only where its halves overlap, so numbers that are nearly in order take about one comparison
 * each. The JDK sorts no ints by a comparator.
 */
final class IntSort {
    @FunctionalInterface
    interface Order {
        boolean isBefore(int one, int other);
    }

    private IntSort() {}

    static void sort(int[] values, int from, int to, Order order) {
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
}
