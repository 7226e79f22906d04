package gavel.crypto.tdh2;

import gavel.crypto.group.Element;
import gavel.crypto.group.Group;
import gavel.crypto.group.Points;
import gavel.crypto.group.Scalar;
import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.Wire;
import java.util.List;

/** Validator j's secret x_j. It never prints. Whether a ciphertext may be opened yet is for the caller to judge. */
public record KeyShare(int validator, Scalar secret) {
    private static final Domain BLIND = new Domain("tdh2-blind");
    private static final Domain NONCE = new Domain("tdh2-share-nonce");

    public KeyShare {
        // The share at zero would be the key itself.
        if (validator < 1 || validator > ThresholdKey.MAX_VALIDATORS) {
            throw new IllegalArgumentException("no validator has the number " + validator);
        }
    }

    /** The blind z_j for one auction. It is derived, so a validator that has lost its disk still has the same one. */
    public Scalar blind(Digest auction) {
        return derive(BLIND, auction);
    }

    /** x_j + z_j. Once the blind is public this gives x_j, so it is as secret as the share itself, for ever. */
    public KeyShare blinded(Digest auction) {
        return new KeyShare(validator, secret.add(blind(auction)));
    }

    public Element shareKey() {
        return Group.standard().generator().multiply(secret);
    }

    public boolean belongsTo(ThresholdKey key) {
        return key.hasValidator(validator) && key.shareKey(validator).equals(shareKey());
    }

    /** The share x_j u of each valid ciphertext. */
    public Elements shares(CheckedCiphertexts ciphertexts) {
        return Elements.ofTwice(ciphertexts.points().multiply(secret.half()));
    }

    public ProvedShares provedShares(CheckedCiphertexts ciphertexts) {
        Elements shares = shares(ciphertexts);
        return new ProvedShares(
                shares, prove(ciphertexts.fold(new Claim(shareKey(), shares)).orElseThrow()));
    }

    /** The share of a fold's U. It is as much a share as any other: for a run of one, it opens the ciphertext. */
    public ShareProof prove(Fold fold) {
        Scalar nonce = derive(NONCE, fold.id(), fold.u());
        Points u = Group.standard().decode(fold.u().bytes());
        Element share = u.multiply(secret).element();
        Element b = u.multiply(nonce).element();
        List<Element> ofG =
                Group.standard().generator().multiply(List.of(secret, nonce)).elements();
        Scalar e = ShareProof.challenge(fold, validator, ofG.get(0), share, ofG.get(1), b);
        return new ShareProof(validator, share, ofG.get(1), b, nonce.add(e.multiply(secret)));
    }

    /** A secret, uniform scalar that is the same whenever this share is asked about the same context. */
    private Scalar derive(Domain domain, Object... context) {
        byte[] bytes = Wire.concat(context);
        return Scalar.reduce(Wire.concat(domain.hash(this, 0, bytes), domain.hash(this, 1, bytes)));
    }
}
