package gavel.crypto.sign;

import gavel.crypto.benchmark.Backend;
import gavel.crypto.group.Kernels;
import gavel.crypto.sign.Ed25519.Claim;
import gavel.crypto.sign.Ed25519.Secret;
import gavel.crypto.sodium.Sodium;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** Microseconds for a whole batch. libsodium runs its own check, which is stricter than ZIP-215 and no slower. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 80, time = 50, timeUnit = TimeUnit.MILLISECONDS)
@Fork(1)
public class SignatureBenchmark {
    /** A number of signatures, the number of keys that made them, and how many are forged. */
    public enum Load {
        ONE(1, 1, 0),
        VOTES_14(14, 14, 0),
        VOTES_100(100, 21, 0),
        VOTES_294(294, 21, 0),
        BIDS_8(8, 8, 0),
        BIDS_50(50, 50, 0),
        BIDS_1000(1000, 1000, 0),
        BIDS_1000_FORGED_1(1000, 1000, 1),
        BIDS_1000_FORGED_10(1000, 1000, 10),
        BIDS_1000_FORGED_ALL(1000, 1000, 1000);

        final int count;
        final int keys;
        final int forged;

        Load(int count, int keys, int forged) {
            this.count = count;
            this.keys = keys;
            this.forged = forged;
        }
    }

    @State(Scope.Thread)
    public static class Signed {
        @Param
        public Load load;

        final List<Claim> claims = new ArrayList<>();

        @Setup
        public void prepare(SignatureBenchmark benchmark) {
            for (int i = 0; i < load.count; i++) {
                Secret secret = benchmark.ed25519.expand(bytes(i % load.keys));
                Signature signature = benchmark
                        .ed25519
                        .sign(List.of(secret), List.of(bytes(i)))
                        .getFirst();
                claims.add(new Claim(secret.key(), bytes(i < load.forged ? ~i : i), signature));
            }
            Collections.shuffle(claims, new Random(1));
        }
    }

    @State(Scope.Thread)
    public static class Unsigned {
        @Param({"1", "21", "1000"})
        public int count;
    }

    @Param
    public Backend backend;

    private final byte[] message = bytes(0);
    private final byte[] sodiumSecret = new byte[64];
    private Ed25519 ed25519;
    private Secret secret;

    @Setup
    public void prepare() {
        ed25519 = new Ed25519(Kernels.edwards(backend.fields()));
        secret = ed25519.expand(bytes(0));
        Sodium.KEY_PAIR.call(new byte[32], sodiumSecret, bytes(0));
    }

    @Benchmark
    public BitSet verify(Signed signed) {
        if (backend != Backend.SODIUM) {
            return ed25519.verify(signed.claims, signed.load.name().startsWith("VOTES"));
        }
        BitSet valid = new BitSet();
        for (int i = 0; i < signed.claims.size(); i++) {
            Claim claim = signed.claims.get(i);
            valid.set(
                    i,
                    Sodium.VERIFY.call(
                                    claim.signature().bytes(),
                                    claim.message(),
                                    32L,
                                    claim.key().bytes())
                            == 0);
        }
        return valid;
    }

    @Benchmark
    public Object sign(Unsigned unsigned) {
        if (backend != Backend.SODIUM) {
            return ed25519.sign(
                    Collections.nCopies(unsigned.count, secret), Collections.nCopies(unsigned.count, message));
        }
        byte[] signature = new byte[Signature.SIZE];
        for (int i = 0; i < unsigned.count; i++) {
            Sodium.SIGN.call(signature, MemorySegment.NULL, message, 32L, sodiumSecret);
        }
        return signature;
    }

    private static byte[] bytes(int seed) {
        byte[] bytes = new byte[32];
        new Random(seed).nextBytes(bytes);
        return bytes;
    }
}
