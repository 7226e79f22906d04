package gavel.crypto.tdh2;

import gavel.crypto.group.Element;
import gavel.crypto.group.Group;
import gavel.crypto.group.Points;
import gavel.crypto.group.Scalar;
import gavel.crypto.group.Weights;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.ArrayList;
import java.util.List;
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
    public record Sums(Digest id, Element u, Element v) {
        /** As {@link Fold#provesCombination}, if these are the sums of a claim that names {@code claimedKey}. */
        public boolean provesCombination(
                ThresholdKey key, Element claimedKey, List<ShareProof> proofs, IntFunction<Element> shareKeys) {
            return new Fold(key, claimedKey, this).provesCombination(proofs, shareKeys);
        }
    }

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

    public Sums sums() {
        return new Sums(seed, u, v);
    }

    /** Names the ciphertexts and the claim. */
    public Digest id() {
        return seed;
    }

    /** Whether {@code proof} gives the share of U that belongs to {@code shareKey}. It says nothing of the claim. */
    public boolean isShare(ShareProof proof, Element shareKey) {
        return holds(List.of(proof), _ -> shareKey, List.of(Scalar.ONE), shareKey, proof.share());
    }

    /** Whether the claim is true, by the proof of the one validator whose share key it names. */
    public boolean provesShares(ShareProof proof) {
        return proof.share().equals(v) && isShare(proof, claimedKey);
    }

    /** Whether the claim is true, by the proofs of a quorum whose share keys, as given, combine to the claimed key. */
    public boolean provesCombination(List<ShareProof> proofs, IntFunction<Element> shareKeys) {
        List<Integer> validators = proofs.stream().map(ShareProof::validator).toList();
        return Quorum.isQuorum(key, validators)
                && holds(proofs, shareKeys, new Quorum(key, validators).coefficients(), claimedKey, v);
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
     * Whether every proof holds, fG = a + eY and fU = b + eD, the keys Y combine to {@code totalKey} and the shares D to
     * {@code total}. These equations are added up under secret weights, so that they cost one multi-scalar product.
     */
    private boolean holds(
            List<ShareProof> proofs,
            IntFunction<Element> shareKeys,
            List<Scalar> coefficients,
            Element totalKey,
            Element total) {
        List<Scalar> weights = Weights.secret(2 * proofs.size() + 1);
        Scalar ofKeys = weights.getLast();
        List<Element> elements = new ArrayList<>();
        List<Scalar> scalars = new ArrayList<>();
        Scalar ofG = Scalar.ZERO;
        Scalar ofU = Scalar.ZERO;
        for (int j = 0; j < proofs.size(); j++) {
            ShareProof proof = proofs.get(j);
            Element shareKey = shareKeys.apply(proof.validator());
            Scalar e = ShareProof.challenge(this, proof.validator(), shareKey, proof.share(), proof.a(), proof.b());
            Scalar first = weights.get(2 * j);
            Scalar second = weights.get(2 * j + 1);
            elements.addAll(List.of(proof.a(), shareKey, proof.b(), proof.share()));
            scalars.addAll(List.of(
                    first,
                    first.multiply(e).add(ofKeys.multiply(coefficients.get(j))),
                    second,
                    second.multiply(e).add(coefficients.get(j))));
            ofG = ofG.subtract(first.multiply(proof.f()));
            ofU = ofU.subtract(second.multiply(proof.f()));
        }
        elements.addAll(List.of(Element.GENERATOR, u, totalKey));
        scalars.addAll(List.of(ofG, ofU, ofKeys.negate()));
        Points points = Group.standard().decode(elements);
        return points.allValid() && points.weightedSum(scalars).element().equals(total);
    }
}
