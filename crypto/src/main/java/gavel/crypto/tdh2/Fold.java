package gavel.crypto.tdh2;

import gavel.crypto.group.Element;
import gavel.crypto.group.Group;
import gavel.crypto.group.Points;
import gavel.crypto.group.Scalar;
import gavel.crypto.group.Weights;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;

/**
 * A {@link Claim} that C_i = c u_i for a whole run of ciphertexts, folded into the one claim V = cU. U and V are the sums of
 * the u_i and the C_i under 128-bit weights that hash all of them, so if any C_i is wrong then so is V. One validator's
 * proved share of U then checks its shares, and a quorum's check their combination.
 */
public final class Fold {
    private static final Domain WEIGHTS = new Domain("tdh2-fold");

    /**
     * A fold without its ciphertexts, for one who takes others' word that it was folded right. No share can be made of
     * it, because its U could be anything.
     */
    public record Sums(Digest id, Element u, Element v) {}

    /** A claim that names this key and has these sums, with its quorum's proofs. */
    public record Combined(Sums sums, Element claimedKey, List<ShareProof> proofs, IntFunction<Element> shareKeys) {}

    private final ThresholdKey key;
    private final Element claimedKey;
    private final Digest seed;
    private final int count;
    private final Element u;
    private final Element v;

    Fold(CheckedCiphertexts checked, Claim claim, Points claimedPoints) {
        key = checked.key();
        claimedKey = claim.key();
        seed = WEIGHTS.hash(key.key(), checked.u().digest(), claim.digest());
        count = claimedPoints.size();
        List<Scalar> weights = Weights.derive(seed.bytes(), count);
        u = checked.points().weightedSum(weights).element();
        v = claimedPoints.weightedSum(weights).element();
    }

    private Fold(ThresholdKey key, Element claimedKey, Sums sums) {
        this.key = key;
        this.claimedKey = claimedKey;
        seed = sums.id();
        count = 0;
        u = sums.u();
        v = sums.v();
    }

    /** Whether {@link #provesCombination} holds for every one. Together they cost less than half. */
    public static boolean provesAll(ThresholdKey key, List<Combined> all) {
        Map<Element, Scalar> terms = new LinkedHashMap<>();
        for (Combined one : all) {
            List<Integer> validators =
                    one.proofs().stream().map(ShareProof::validator).toList();
            if (!Quorum.isQuorum(key, validators)) {
                return false;
            }
            new Fold(key, one.claimedKey(), one.sums())
                    .addTerms(
                            terms,
                            one.proofs(),
                            one.shareKeys(),
                            new Quorum(key, validators).coefficients(),
                            one.claimedKey(),
                            one.sums().v());
        }
        return cancel(terms);
    }

    public Sums sums() {
        return new Sums(seed, u, v);
    }

    /** Names the ciphertexts and the claim. */
    public Digest id() {
        return seed;
    }

    /** Whether {@code proof} gives the share of U that belongs to {@code shareKey}. It says nothing of the claim. */
    public boolean isShare(ShareProof proof, Element shareKey) {
        Map<Element, Scalar> terms = new LinkedHashMap<>();
        addTerms(terms, List.of(proof), _ -> shareKey, List.of(Scalar.ONE), shareKey, proof.share());
        return cancel(terms);
    }

    /** Whether the claim is true, by the proof of the one validator whose share key it names. */
    public boolean provesShares(ShareProof proof) {
        return proof.share().equals(v) && isShare(proof, claimedKey);
    }

    /** Whether the claim is true, by the proofs of a quorum whose share keys, as given, combine to the claimed key. */
    public boolean provesCombination(List<ShareProof> proofs, IntFunction<Element> shareKeys) {
        return provesAll(key, List.of(new Combined(sums(), claimedKey, proofs, shareKeys)));
    }

    /**
     * Whether {@code shares}, folded with this claim's weights, give the share of U in {@code proof} plus {@code blind}
     * times U. When a combination is wrong, this fails for at least one validator in it, and never for an honest one.
     */
    public boolean agrees(Elements shares, Scalar blind, ShareProof proof) {
        Points ofBlind = Group.standard().decode(u.bytes()).multiply(blind);
        return shares.decode(count)
                .map(points -> points.weightedSum(Weights.derive(seed.bytes(), count))
                        .subtract(ofBlind)
                        .element())
                .filter(proof.share()::equals)
                .isPresent();
    }

    Element u() {
        return u;
    }

    /**
     * Adds terms that cancel if every proof holds, fG = a + eY and fU = b + eD, the keys Y combine to {@code totalKey} and the
     * shares D to {@code total}. Each equation has a secret weight of its own, so that all cost one multi-scalar product.
     */
    private void addTerms(
            Map<Element, Scalar> terms,
            List<ShareProof> proofs,
            IntFunction<Element> shareKeys,
            List<Scalar> coefficients,
            Element totalKey,
            Element total) {
        BiConsumer<Element, Scalar> add = (element, scalar) -> terms.merge(element, scalar, Scalar::add);
        List<Scalar> weights = Weights.secret(2 * proofs.size() + 2);
        Scalar ofKeys = weights.getLast();
        Scalar ofShares = weights.get(2 * proofs.size());
        for (int j = 0; j < proofs.size(); j++) {
            ShareProof proof = proofs.get(j);
            Element shareKey = shareKeys.apply(proof.validator());
            Scalar e = ShareProof.challenge(this, proof.validator(), shareKey, proof.share(), proof.a(), proof.b());
            Scalar first = weights.get(2 * j);
            Scalar second = weights.get(2 * j + 1);
            add.accept(proof.a(), first);
            add.accept(shareKey, first.multiply(e).add(ofKeys.multiply(coefficients.get(j))));
            add.accept(Element.GENERATOR, first.multiply(proof.f()).negate());
            add.accept(proof.b(), second);
            add.accept(proof.share(), second.multiply(e).add(ofShares.multiply(coefficients.get(j))));
            add.accept(u, second.multiply(proof.f()).negate());
        }
        add.accept(totalKey, ofKeys.negate());
        add.accept(total, ofShares.negate());
    }

    private static boolean cancel(Map<Element, Scalar> terms) {
        Points points = Group.standard().decode(List.copyOf(terms.keySet()));
        return points.allValid()
                && points.weightedSum(List.copyOf(terms.values())).identities().get(0);
    }
}
