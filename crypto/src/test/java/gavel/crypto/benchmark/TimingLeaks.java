package gavel.crypto.benchmark;

import gavel.crypto.field.Fields;
import gavel.crypto.group.Edwards25519;
import gavel.crypto.group.Group;
import gavel.crypto.group.Kernels;
import gavel.crypto.group.Points;
import gavel.crypto.group.Scalar;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Function;

/**
 * Looks for timing that depends on a secret, by the method of dudect (Reparaz, Balasch and Verbauwhede, 2017): time an
 * operation on one fixed scalar and on random ones, in random order, and compare with Welch's t-test, also with the
 * slowest samples cut off. A variable-time operation is the control: a run that misses its leak proves nothing.
 *
 * <p>The optional argument is the seconds to spend on each case. It exits with 1 on a leak or a missed control.
 */
public final class TimingLeaks {
    /** The largest of several t values passes the usual 4.5 by chance now and then; dudect also fails at 10. */
    private static final double LEAK_T = 10;

    private static final int ROUND = 1000;
    private static final double[] CUT_OFFS = {0.1, 0.5, 0.9, 0.99};

    private record Case(String name, boolean shouldLeak, Function<Scalar, Object> operation) {}

    /** Keeps the JIT from dropping the work. */
    static volatile Object sink;

    private static final Random RANDOM = new Random();

    private TimingLeaks() {}

    public static void main(String[] arguments) {
        Duration each = Duration.ofSeconds(arguments.length > 0 ? Long.parseLong(arguments[0]) : 10);
        boolean passed = true;
        for (Case test : cases()) {
            measure(test, Scalar.ONE, Duration.ofSeconds(2));
            // All digits zero, and all digits negative.
            for (Scalar fixed : List.of(Scalar.ZERO, repeated(0x99))) {
                Samples[] samples = measure(test, fixed, each);
                double t = Arrays.stream(samples)
                        .mapToDouble(Samples::absoluteT)
                        .max()
                        .orElseThrow();
                boolean expected = test.shouldLeak ? t > LEAK_T || !fixed.isZero() : t < LEAK_T;
                passed &= expected;
                System.out.printf(
                        "%-38s %-8s %,10d samples  |t| %8.1f  %s%n",
                        test.name,
                        fixed.isZero() ? "zero" : "negative",
                        samples[samples.length - 1].count(),
                        t,
                        expected ? "ok" : "FAILED");
            }
        }
        System.exit(passed ? 0 : 1);
    }

    private static List<Case> cases() {
        List<Case> cases = new ArrayList<>();
        Scalar other = Scalar.random(RANDOM);
        cases.add(new Case(
                "scalar arithmetic",
                false,
                s -> s.multiply(other).add(s).subtract(other).negate()));
        for (Backend backend : List.of(Backend.KERNEL, Backend.LONGS)) {
            Fields fields = backend.fields();
            Group group = Kernels.group(fields);
            Edwards25519 edwards = Kernels.edwards(fields);
            int count = backend == Backend.KERNEL ? 8 : 1;
            Points points = group.generator().multiply(Collections.nCopies(count, other));
            String on = backend == Backend.KERNEL ? ", vectors" : ", longs";
            cases.add(new Case(
                    "share: multiply and encode" + on,
                    false,
                    s -> points.multiply(s.half()).encodeDoubled()));
            cases.add(new Case(
                    "seal: fixed base and encode" + on,
                    false,
                    s -> group.generator()
                            .multiply(Collections.nCopies(count, s))
                            .encodeDoubled()));
            cases.add(new Case(
                    "proof: multiply and encode" + on,
                    false,
                    s -> points.multiply(s).encode()));
            cases.add(new Case(
                    "sign: nonce's point" + on, false, s -> edwards.multiplyBase(Collections.nCopies(count, s))));
            if (count > 1) {
                cases.add(new Case("sign: a lone nonce's point" + on, false, s -> edwards.multiplyBase(List.of(s))));
            }
            cases.add(new Case("control: public combination" + on, true, s -> points.multiplyPublic(s)));
        }
        return cases;
    }

    private static Samples[] measure(Case test, Scalar fixed, Duration duration) {
        Samples[] samples = new Samples[CUT_OFFS.length];
        Arrays.setAll(samples, _ -> new Samples());
        int[] classes = new int[ROUND];
        Scalar[] inputs = new Scalar[ROUND];
        long[] timesNs = new long[ROUND];
        for (long endNs = System.nanoTime() + duration.toNanos(); System.nanoTime() < endNs; ) {
            for (int i = 0; i < ROUND; i++) {
                classes[i] = RANDOM.nextInt(2);
                // Both classes are made by the same steps, so that they lie alike in memory.
                Scalar random = Scalar.random(RANDOM);
                inputs[i] = (classes[i] == 0 ? fixed : random).add(Scalar.ZERO);
            }
            for (int i = 0; i < ROUND; i++) {
                long startNs = System.nanoTime();
                sink = test.operation.apply(inputs[i]);
                timesNs[i] = System.nanoTime() - startNs;
            }
            long[] sortedNs = Arrays.stream(timesNs).sorted().toArray();
            for (int cut = 0; cut < CUT_OFFS.length; cut++) {
                for (int i = 0; i < ROUND; i++) {
                    if (timesNs[i] <= sortedNs[(int) (CUT_OFFS[cut] * ROUND)]) {
                        // From the round's median, so that the machine's drift does not drown a difference.
                        samples[cut].add(classes[i], (double) (timesNs[i] - sortedNs[ROUND / 2]));
                    }
                }
            }
        }
        return samples;
    }

    private static Scalar repeated(int pattern) {
        byte[] bytes = new byte[Scalar.SIZE - 1];
        Arrays.fill(bytes, (byte) pattern);
        return Scalar.reduce(bytes);
    }

    /** Running means and variances of the two classes. */
    private static final class Samples {
        private final long[] counts = new long[2];
        private final double[] means = new double[2];
        private final double[] squares = new double[2];

        void add(int kind, double value) {
            double before = value - means[kind];
            means[kind] += before / (double) ++counts[kind];
            squares[kind] += before * (value - means[kind]);
        }

        long count() {
            return counts[0] + counts[1];
        }

        /** A cut-off that leaves only one class has separated them completely. */
        double absoluteT() {
            if (Math.min(counts[0], counts[1]) < 2) {
                return Double.POSITIVE_INFINITY;
            }
            double difference = Math.abs(means[0] - means[1]);
            return difference == 0 ? 0 : difference / Math.sqrt(errorSquared(0) + errorSquared(1));
        }

        private double errorSquared(int kind) {
            return squares[kind] / (double) (counts[kind] - 1) / (double) counts[kind];
        }
    }
}
