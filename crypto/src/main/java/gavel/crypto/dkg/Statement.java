package gavel.crypto.dkg;

import gavel.crypto.group.Element;
import gavel.crypto.group.Scalar;
import gavel.crypto.sign.Signature;
import gavel.crypto.tdh2.ThresholdKey;
import gavel.wire.Digest;
import gavel.wire.Tag;
import java.util.List;

/** What a validator says in a ceremony: each of the first three once, in this order. */
public sealed interface Statement {
    /** Fixes a dealer's polynomial before it sees any other, and gives the key to encrypt its shares to. */
    @Tag(1)
    record Commit(Digest dealing, Element encryptionKey) implements Statement {}

    /**
     * Reveals the polynomial's commitments and deals its shares.
     *
     * @param seen every validator's commit as the dealer saw it, which exposes anyone who sent two
     * @param shares each validator's share, encrypted to it
     */
    @Tag(2)
    record Deal(List<Seen> seen, List<Element> commitments, Possession possession, List<Scalar> shares)
            implements Statement {
        public Deal {
            if (Math.max(seen.size(), Math.max(commitments.size(), shares.size())) > ThresholdKey.MAX_VALIDATORS) {
                throw new IllegalArgumentException(
                        "a deal is for at most " + ThresholdKey.MAX_VALIDATORS + " validators");
            }
        }
    }

    /** Says that the sender has checked every deal and stored its share of this key. */
    @Tag(3)
    record Confirm(Digest commits, ThresholdKey key) implements Statement {}

    /** Ends the ceremony. It is the sender's word: only the two of them can tell whether a share was wrong. */
    @Tag(4)
    record Abort(int culprit, Fault fault) implements Statement {}

    record Seen(Commit commit, Signature signature) {}

    /** A Schnorr proof that the dealer knows its polynomial's constant term. */
    record Possession(Element a, Scalar f) {}
}
