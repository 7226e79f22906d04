package gavel.crypto.tdh2;

/** One validator's shares of a run of ciphertexts, with one proof for all of them. */
public record ProvedShares(Elements shares, ShareProof proof) {
    public int validator() {
        return proof.validator();
    }

    public boolean verify(CheckedCiphertexts ciphertexts) {
        ThresholdKey key = ciphertexts.key();
        return key.hasValidator(validator())
                && ciphertexts
                        .fold(new Claim(key.shareKey(validator()), shares))
                        .filter(fold -> fold.provesShares(proof))
                        .isPresent();
    }
}
