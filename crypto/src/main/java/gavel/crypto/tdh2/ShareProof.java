package gavel.crypto.tdh2;

import gavel.crypto.group.Element;
import gavel.crypto.group.Scalar;
import gavel.wire.Domain;

/**
 * A validator's share D of a {@link Fold}'s U, with a Chaum-Pedersen proof that D and its share key have the same
 * logarithm: a = sG, b = sU and f = s + e x_j. It speaks for itself, whoever relays it.
 */
public record ShareProof(int validator, Element share, Element a, Element b, Scalar f) {
    private static final Domain CHALLENGE = new Domain("tdh2-share");

    static Scalar challenge(Fold fold, int validator, Element shareKey, Element share, Element a, Element b) {
        return Scalar.reduce(CHALLENGE
                .hash(fold.id(), fold.u(), validator, shareKey, share, a, b)
                .bytes());
    }
}
