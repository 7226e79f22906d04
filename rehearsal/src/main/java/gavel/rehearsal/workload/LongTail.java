package gavel.rehearsal.workload;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Zipf's law over {@code 0..size-1}, with the exponent that gives the first a chosen share of the draws. */
final class LongTail {
    private final double[] cumulative;

    LongTail(int size, double headShare) {
        cumulative = new double[size];
        double low = 0;
        double high = 4;
        for (int step = 0; step < 12; step++) {
            double exponent = (low + high) / 2;
            // StrictMath, because every machine must make the same day from one seed.
            Arrays.setAll(cumulative, i -> StrictMath.pow(i + 1, -exponent));
            for (int i = 1; i < size; i++) {
                cumulative[i] += cumulative[i - 1];
            }
            if (1 / cumulative[size - 1] < headShare) {
                low = exponent;
            } else {
                high = exponent;
            }
        }
    }

    int draw(RandomGenerator random) {
        int found = Arrays.binarySearch(cumulative, random.nextDouble() * cumulative[cumulative.length - 1]);
        return found >= 0 ? found : -found - 1;
    }
}
