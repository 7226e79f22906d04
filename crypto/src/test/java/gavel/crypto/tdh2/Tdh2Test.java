package gavel.crypto.tdh2;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import gavel.crypto.dkg.Ceremony;
import gavel.crypto.dkg.Outcome.Done;
import gavel.crypto.group.Element;
import gavel.crypto.group.Group;
import gavel.crypto.group.Points;
import gavel.crypto.group.Scalar;
import gavel.crypto.group.Weights;
import gavel.crypto.sign.SigningKey;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class Tdh2Test {
    private static final List<Done> CEREMONY = ceremony(14, 21);
    static final ThresholdKey KEY = CEREMONY.getFirst().key();
    private static final int COUNT = 12;

    private final Random random = new Random(2);
    private final List<Digest> labels =
            IntStream.range(0, COUNT).mapToObj(i -> new Digest(i, 0, 0, 0)).toList();
    private final List<byte[]> messages = IntStream.range(0, COUNT)
            .mapToObj(i -> Wire.concat(1000L + i, 0L, 0L))
            .toList();
    private final List<Ciphertext> sealed = Tdh2.seal(KEY, messages, (i, _, _) -> labels.get(i), random);
    private final CheckedCiphertexts checked = Tdh2.check(KEY, labels, sealed);

    @Test
    void anyFourteenOpenEveryMessage() {
        for (int trial = 0; trial < 3; trial++) {
            List<Integer> validators = range(1, 21);
            Collections.shuffle(validators, random);
            assertThat(opened(combine(KEY, validators.subList(0, 14)))).isEqualTo(COUNT);
        }
    }

    /** Here the numerators are longer than the group order. */
    @Test
    void theLargestQuorumsInterpolate() {
        ThresholdKey key = new ThresholdKey(170, Element.GENERATOR, Collections.nCopies(255, Element.GENERATOR));
        List<Integer> shuffled = range(1, 255);
        Collections.shuffle(shuffled, random);
        List<Scalar> polynomial =
                IntStream.range(0, 170).mapToObj(_ -> Scalar.random(random)).toList();
        for (List<Integer> validators : List.of(shuffled.subList(0, 170), range(86, 255))) {
            List<Scalar> values = validators.stream()
                    .map(j -> polynomial.stream()
                            .reduce(
                                    Scalar.ZERO,
                                    (sum, next) -> sum.multiply(Scalar.of(j)).add(next)))
                    .toList();
            assertThat(new Quorum(key, validators).combineScalars(values)).isEqualTo(polynomial.getLast());
        }
    }

    @Test
    void thirteenOpenNothing() {
        assertThatIllegalArgumentException().isThrownBy(() -> new Quorum(KEY, range(1, 13)));
        ThresholdKey pretended = new ThresholdKey(13, KEY.key(), KEY.shareKeys());
        Elements guess = combine(pretended, range(1, 13));
        assertThat(opened(guess)).isZero();
        Fold fold = asKeys(guess);
        assertThat(fold.provesCombination(proofs(fold, range(1, 13)), KEY::shareKey))
                .isFalse();
    }

    @Test
    void aRepeatOrAnImpossibleNumberIsNoFourteenth() {
        Fold fold = asKeys(combine(KEY, range(1, 14)));
        ShareProof last = share(14).prove(fold);
        for (int extra : new int[] {13, 0, -1, 22}) {
            List<Integer> validators = range(1, 13);
            validators.add(extra);
            assertThatIllegalArgumentException().isThrownBy(() -> new Quorum(KEY, validators));
            List<ShareProof> proofs = proofs(fold, range(1, 13));
            proofs.add(
                    extra == 13 ? proofs.getLast() : new ShareProof(extra, last.share(), last.a(), last.b(), last.f()));
            assertThat(fold.provesCombination(proofs, KEY::shareKey)).isFalse();
        }
        assertThatIllegalArgumentException().isThrownBy(() -> new KeyShare(0, Scalar.ONE));
    }

    @Test
    void aRepeatedShareUnderAnotherNumberOpensNothing() {
        List<Points> shares =
                new ArrayList<>(range(1, 13).stream().map(this::points).toList());
        shares.add(points(13));
        assertThat(opened(Elements.of(new Quorum(KEY, range(1, 14)).combine(shares))))
                .isZero();
    }

    @Test
    void aMovedLabelOrAnotherKeyIsRefused() {
        List<Digest> moved = new ArrayList<>(labels);
        Collections.swap(moved, 2, 7);
        CheckedCiphertexts result = Tdh2.check(KEY, moved, sealed);
        assertThat(result.valid().stream()).containsExactly(0, 1, 3, 4, 5, 6, 8, 9, 10, 11);
        assertThat(share(1).shares(result).size()).isEqualTo(COUNT - 2);
        assertThat(Tdh2.check(ceremony(2, 3).getFirst().key(), labels, sealed).validCount())
                .isZero();
    }

    @Test
    void aChangeToAnyByteIsRefusedAndHarmsNoNeighbour() {
        byte[] good = Wire.encode(sealed.getFirst());
        int bodyLength = Element.SIZE + Proof.SIZE;
        List<Ciphertext> mixed = new ArrayList<>();
        for (int at = 0; at < good.length; at++) {
            if (at < bodyLength || at >= bodyLength + Integer.BYTES) {
                byte[] bad = good.clone();
                bad[at] ^= (byte) (1 << random.nextInt(8));
                mixed.addAll(List.of(sealed.getFirst(), Wire.decode(Ciphertext.class, bad)));
            }
        }
        CheckedCiphertexts result = Tdh2.check(KEY, Collections.nCopies(mixed.size(), labels.getFirst()), mixed);
        assertThat(result.valid().stream().toArray())
                .isEqualTo(IntStream.range(0, mixed.size() / 2).map(i -> 2 * i).toArray());
    }

    @Test
    void aResponseAboveTheOrderIsRefused() {
        BigInteger order = BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));
        byte[] proof = sealed.getFirst().proof().bytes();
        byte[] f = reversed(Arrays.copyOfRange(proof, Proof.F, Proof.SIZE));
        System.arraycopy(reversed(new BigInteger(1, f).add(order).toByteArray()), 0, proof, Proof.F, Scalar.SIZE);
        Ciphertext twin = new Ciphertext(
                sealed.getFirst().u(), Proof.fromBytes(proof), sealed.getFirst().body());
        assertThat(Tdh2.check(KEY, labels.subList(0, 1), List.of(twin)).validCount())
                .isZero();
    }

    @Test
    void theIdentityIsRefusedThoughItsEquationsHold() {
        Ciphertext zeros = new Ciphertext(Element.IDENTITY, Proof.fromBytes(new byte[Proof.SIZE]), new byte[24]);
        CheckedCiphertexts none = Tdh2.check(KEY, labels.subList(0, 1), List.of(zeros));
        assertThat(none.validCount()).isZero();
        assertThat(share(3).provedShares(none).verify(none)).isTrue();
    }

    @Test
    void aForgedShareIsRefused() {
        ProvedShares honest = share(5).provedShares(checked);
        assertThat(honest.verify(checked)).isTrue();

        Elements forged = replaceOne(honest.shares());
        assertThat(new ProvedShares(forged, honest.proof()).verify(checked)).isFalse();
        assertThat(new ProvedShares(
                                forged,
                                share(5).prove(checked.fold(new Claim(KEY.shareKey(5), forged))
                                        .orElseThrow()))
                        .verify(checked))
                .isFalse();
        assertThat(new KeyShare(5, share(6).secret()).provedShares(checked).verify(checked))
                .isFalse();
        assertThat(new KeyShare(22, share(6).secret()).provedShares(checked).verify(checked))
                .isFalse();
        Elements shorter = new Elements(Arrays.copyOf(forged.packed(), Element.SIZE));
        assertThat(new ProvedShares(shorter, honest.proof()).verify(checked)).isFalse();
    }

    @Test
    void anyQuorumProvesTheRightKeysAndNoneProvesWrongOnes() {
        Elements keys = combine(KEY, range(1, 14));
        Fold right = asKeys(keys);
        assertThat(right.provesCombination(proofs(right, range(8, 21)), KEY::shareKey))
                .isTrue();
        Fold wrong = asKeys(replaceOne(keys));
        assertThat(wrong.provesCombination(proofs(wrong, range(8, 21)), KEY::shareKey))
                .isFalse();
        assertThat(wrong.provesCombination(proofs(right, range(8, 21)), KEY::shareKey))
                .isFalse();

        Fold.Combined sound = new Fold.Combined(right.sums(), KEY.key(), proofs(right, range(8, 21)), KEY::shareKey);
        Fold.Combined ofOthers = new Fold.Combined(right.sums(), KEY.key(), proofs(right, range(1, 14)), KEY::shareKey);
        Fold.Combined unsound = new Fold.Combined(wrong.sums(), KEY.key(), proofs(wrong, range(8, 21)), KEY::shareKey);
        assertThat(Fold.provesAll(KEY, List.of())).isTrue();
        assertThat(Fold.provesAll(KEY, List.of(sound, ofOthers, sound))).isTrue();
        assertThat(Fold.provesAll(KEY, List.of(sound, unsound, ofOthers))).isFalse();
    }

    @Test
    void aWrongCombinationShowsWhoseSharesWereWrong() {
        List<Points> shares =
                new ArrayList<>(range(1, 14).stream().map(this::points).toList());
        shares.set(3, replaceOne(Elements.of(shares.get(3))).decode(COUNT).orElseThrow());
        Fold fold = asKeys(Elements.of(new Quorum(KEY, range(1, 14)).combine(shares)));
        assertThat(range(1, 14))
                .filteredOn(j -> !fold.agrees(Elements.of(shares.get(j - 1)), Scalar.ZERO, share(j).prove(fold)))
                .containsExactly(4);
    }

    @Test
    void blindedSharesOpenNothingUntilTheBlindsAreKnown() {
        Quorum quorum = new Quorum(KEY, range(3, 16));
        Elements w = Elements.of(quorum.combine(range(3, 16).stream()
                .map(j -> share(j).blinded(Digest.ZERO)
                        .shares(checked)
                        .decode(COUNT)
                        .orElseThrow())
                .toList()));
        assertThat(opened(w)).isZero();

        Scalar z = quorum.combineScalars(
                range(3, 16).stream().map(j -> share(j).blind(Digest.ZERO)).toList());
        Scalar ofAnotherAuction = quorum.combineScalars(
                range(3, 16).stream().map(j -> share(j).blind(labels.get(1))).toList());
        assertThat(opened(Unblinding.keys(checked.u(), w, ofAnotherAuction))).isZero();
        Elements keys = Unblinding.keys(checked.u(), w, z);
        assertThat(opened(keys)).isEqualTo(COUNT);
        assertThat(new Unblinding(checked.u(), w).keys(z)).isEqualTo(keys);
        Predicate<Elements> check = given -> KeyCheck.allPass(
                List.of(
                        new KeyCheck.Run(checked.u(), keys, Scalar.ZERO, keys),
                        new KeyCheck.Run(checked.u(), w, z, given)),
                random);
        assertThat(check).accepts(keys).rejects(replaceOne(keys), w, keys.followedBy(keys));
        for (int position = 0; position < COUNT; position++) {
            byte[] wrong = keys.packed().clone();
            Element.GENERATOR.write(wrong, position * Element.SIZE);
            assertThat(check).rejects(new Elements(wrong));
        }
    }

    /** A validator that made every ciphertext of a run knows each r, so it can solve for a blind that fits any error. */
    @Test
    void aBlindChosenAfterTheWeightsCannotCoverAWrongElement() {
        Random replay = new Random(2);
        List<Scalar> r =
                Stream.generate(() -> Scalar.random(replay)).limit(COUNT).toList();
        List<Element> wrong = new ArrayList<>(
                Group.standard().fixedBase(KEY.key()).multiply(r).elements());
        wrong.set(
                0,
                Group.standard()
                        .decode(List.of(wrong.getFirst(), Element.GENERATOR))
                        .weightedSum(List.of(Scalar.ONE, Scalar.ONE))
                        .element());
        Fold fold = asKeys(Elements.of(Group.standard().decode(wrong)));

        List<Scalar> weights = Weights.derive(fold.id().bytes(), COUNT);
        Scalar logOfU = IntStream.range(0, COUNT)
                .mapToObj(i -> weights.get(i).multiply(r.get(i)))
                .reduce(Scalar.ZERO, Scalar::add);
        Quorum quorum = new Quorum(KEY, range(1, 14));
        Scalar blind = weights.getFirst()
                .multiply(logOfU.multiply(quorum.coefficients().getFirst()).invert());
        KeyShare cheat = new KeyShare(1, share(1).secret().add(blind));
        List<ShareProof> proofs = proofs(fold, range(1, 14));
        proofs.set(0, cheat.prove(fold));

        assertThat(fold.isShare(proofs.getFirst(), cheat.shareKey())).isTrue();
        assertThat(quorum.combineElements(proofs.stream().map(ShareProof::share).toList()))
                .isEqualTo(Group.standard().decode(wrong).weightedSum(weights).element());
        assertThat(fold.provesCombination(proofs, j -> j == 1 ? cheat.shareKey() : KEY.shareKey(j)))
                .isFalse();
    }

    @Test
    void aKeyShareNeverPrints() {
        assertThat(share(1).toString()).isEqualTo("KeyShare[validator=1, secret=Scalar[hidden]]");
    }

    static KeyShare share(int validator) {
        return CEREMONY.get(validator - 1).share();
    }

    static List<Integer> range(int first, int last) {
        return new ArrayList<>(IntStream.rangeClosed(first, last).boxed().toList());
    }

    static Elements replaceOne(Elements elements) {
        byte[] packed = elements.packed().clone();
        Element.GENERATOR.write(packed, packed.length - Element.SIZE);
        return new Elements(packed);
    }

    private static List<Done> ceremony(int threshold, int validators) {
        Random random = new Random(1);
        var identities = Stream.generate(() -> SigningKey.generate(random))
                .limit(validators)
                .toList();
        return Ceremony.runInMemory(Digest.ZERO, threshold, identities, random);
    }

    private static List<ShareProof> proofs(Fold fold, List<Integer> validators) {
        return new ArrayList<>(
                validators.stream().map(j -> share(j).prove(fold)).toList());
    }

    private static byte[] reversed(byte[] bytes) {
        byte[] reversed = new byte[bytes.length];
        for (int i = 0; i < bytes.length; i++) {
            reversed[i] = bytes[bytes.length - 1 - i];
        }
        return reversed;
    }

    private Fold asKeys(Elements keys) {
        return checked.fold(new Claim(KEY.key(), keys)).orElseThrow();
    }

    private Points points(int validator) {
        return Group.standard().decode(share(validator).shares(checked).packed());
    }

    private Elements combine(ThresholdKey key, List<Integer> validators) {
        return Elements.of(new Quorum(key, validators)
                .combine(validators.stream().map(this::points).toList()));
    }

    private long opened(Elements keys) {
        return IntStream.range(0, COUNT)
                .filter(i -> Arrays.equals(
                        messages.get(i),
                        Tdh2.unmask(
                                sealed.get(i).u(), keys.get(i), sealed.get(i).body())))
                .count();
    }
}
