package gavel.crypto.benchmark;

import gavel.crypto.dkg.Ceremony;
import gavel.crypto.dkg.Outcome.Done;
import gavel.crypto.group.Element;
import gavel.crypto.group.Group;
import gavel.crypto.group.Scalar;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.tdh2.CheckedCiphertexts;
import gavel.crypto.tdh2.Ciphertext;
import gavel.crypto.tdh2.Claim;
import gavel.crypto.tdh2.Elements;
import gavel.crypto.tdh2.Fold;
import gavel.crypto.tdh2.KeyCheck;
import gavel.crypto.tdh2.KeyShare;
import gavel.crypto.tdh2.ProvedShares;
import gavel.crypto.tdh2.Quorum;
import gavel.crypto.tdh2.ShareProof;
import gavel.crypto.tdh2.Tdh2;
import gavel.crypto.tdh2.ThresholdKey;
import gavel.crypto.tdh2.Unblinding;
import gavel.wire.Digest;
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
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** Microseconds for each bid in each step of opening a full chunk, with 14 of 21 validators. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(1)
@OperationsPerInvocation(GroupBenchmark.COUNT)
public class OpeningBenchmark {
    private static final int COUNT = GroupBenchmark.COUNT;
    private static final List<Integer> MEMBERS = List.of(1, 2, 4, 5, 7, 8, 10, 11, 13, 14, 16, 17, 19, 21);

    private final Random random = new Random(1);
    private final List<Digest> labels = Collections.nCopies(COUNT, Digest.ZERO);
    private ThresholdKey key;
    private List<KeyShare> blinded;
    private List<Ciphertext> sealed;
    private CheckedCiphertexts checked;
    private List<Elements> shares;
    private ProvedShares provedShares;
    private Claim claim;
    private Fold fold;
    private List<ShareProof> proofs;
    private List<Element> shareKeys;
    private Unblinding unblinding;
    private Scalar blind;
    private Elements keys;

    @Setup
    public void prepare() {
        Backend.KERNEL.fields();
        var identities =
                Stream.generate(() -> SigningKey.generate(random)).limit(21).toList();
        List<Done> ceremony = Ceremony.runInMemory(Digest.ZERO, 14, identities, random);
        List<KeyShare> members =
                MEMBERS.stream().map(j -> ceremony.get(j - 1).share()).toList();
        key = ceremony.getFirst().key();
        Quorum quorum = new Quorum(key, MEMBERS);
        blinded = members.stream().map(share -> share.blinded(Digest.ZERO)).toList();
        blind = quorum.combineScalars(
                members.stream().map(share -> share.blind(Digest.ZERO)).toList());
        shareKeys = blinded.stream().map(KeyShare::shareKey).toList();
        sealed = seal();
        checked = checkProofs();
        shares = blinded.stream().map(share -> share.shares(checked)).toList();
        provedShares = members.getFirst().provedShares(checked);
        claim = new Claim(quorum.combineElements(shareKeys), combine());
        fold = checked.fold(claim).orElseThrow();
        proofs = blinded.stream().map(share -> share.prove(fold)).toList();
        unblinding = prepareKeys();
        keys = computeKeys();
        if (!verifyCombination() || !checkKeys() || !verifyOneValidatorsShares()) {
            throw new AssertionError("the benchmark would time a failure");
        }
    }

    @Benchmark
    public List<Ciphertext> seal() {
        return Tdh2.seal(key, Collections.nCopies(COUNT, new byte[24]), (_, _, _) -> Digest.ZERO, random);
    }

    @Benchmark
    public CheckedCiphertexts checkProofs() {
        return Tdh2.check(key, labels, sealed);
    }

    /** As straight after the check, which leaves the points decoded until the next collection. */
    @Benchmark
    public Elements share() {
        return blinded.getFirst().shares(checked);
    }

    @Benchmark
    public Elements combine() {
        return Elements.of(new Quorum(key, MEMBERS)
                .combine(shares.stream()
                        .map(one -> Group.standard().decode(one.packed()))
                        .toList()));
    }

    @Benchmark
    public ShareProof foldAndConfirm() {
        return blinded.getFirst().prove(checked.fold(claim).orElseThrow());
    }

    @Benchmark
    public boolean verifyCombination() {
        return fold.provesCombination(proofs, j -> shareKeys.get(MEMBERS.indexOf(j)));
    }

    @Benchmark
    public Unblinding prepareKeys() {
        return new Unblinding(checked.u(), claim.elements());
    }

    @Benchmark
    public Elements computePreparedKeys() {
        return unblinding.keys(blind);
    }

    @Benchmark
    public Elements computeKeys() {
        return Unblinding.keys(checked.u(), claim.elements(), blind);
    }

    @Benchmark
    public boolean checkKeys() {
        return KeyCheck.allPass(List.of(new KeyCheck.Run(checked.u(), claim.elements(), blind, keys)), random);
    }

    /** What a reader pays for each validator's shares of a lot. */
    @Benchmark
    public boolean verifyOneValidatorsShares() {
        return provedShares.verify(checked);
    }
}
