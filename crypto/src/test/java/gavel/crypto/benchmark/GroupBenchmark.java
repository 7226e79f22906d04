package gavel.crypto.benchmark;

import gavel.crypto.group.Group;
import gavel.crypto.group.Points;
import gavel.crypto.group.Scalar;
import gavel.crypto.group.Weights;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** Microseconds for each point of a batch. libsodium takes and gives only encodings, so its times include those. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 80, time = 50, timeUnit = TimeUnit.MILLISECONDS)
@Fork(1)
@OperationsPerInvocation(GroupBenchmark.COUNT)
public class GroupBenchmark {
    static final int COUNT = 1024;

    @Param
    public Backend backend;

    private Group group;
    private List<Scalar> scalars;
    private List<Scalar> weights;
    private byte[] packed;
    private Points points;

    @Setup
    public void prepare() {
        Random random = new Random(1);
        group = backend.group();
        scalars = Stream.generate(() -> Scalar.random(random)).limit(COUNT).toList();
        weights = Weights.secret(COUNT);
        packed = group.generator().multiply(scalars).encode();
        points = group.decode(packed);
    }

    @Benchmark
    public Points decode() {
        return group.decode(packed);
    }

    @Benchmark
    public byte[] decodeMultiplyEncode() {
        Points decoded = group.decode(packed);
        Scalar secret = scalars.getFirst();
        // libsodium encodes anyway, so the doubling would only slow it down.
        return backend == Backend.SODIUM
                ? decoded.multiply(secret).encode()
                : decoded.multiply(secret.half()).encodeDoubled();
    }

    @Benchmark
    public byte[] multiplyGeneratorEncode() {
        return group.generator().multiply(scalars).encode();
    }

    @Benchmark
    public Points sumUnder128BitWeights() {
        return points.weightedSum(weights);
    }

    @Benchmark
    public Points sumUnderFullScalars() {
        return points.weightedSum(scalars);
    }

    @Benchmark
    public Points combine14() {
        return group.combine(Collections.nCopies(14, points), scalars.subList(0, 14));
    }
}
