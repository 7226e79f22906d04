package gavel.crypto.dkg;

import gavel.crypto.sign.VerifyingKey;
import gavel.crypto.tdh2.ThresholdKey;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.List;
import java.util.Set;

/**
 * What every validator must have agreed, out of band, before a ceremony.
 *
 * @param context names the cluster, the key epoch and the attempt. It must be new after an abort: a message from an
 *     earlier attempt with the same roster looks like its sender saying two things
 * @param identities each validator's pinned identity key, the first for validator 1
 */
public record Roster(Digest context, int threshold, List<VerifyingKey> identities) {
    private static final Domain ID = new Domain("ceremony-roster");

    public Roster {
        identities = List.copyOf(identities);
        ThresholdKey.requireSizes(threshold, identities.size());
        if (Set.copyOf(identities).size() != identities.size()) {
            throw new IllegalArgumentException("two validators have the same identity key");
        }
    }

    public Digest id() {
        return ID.hash(this);
    }

    public int validators() {
        return identities.size();
    }

    boolean has(int validator) {
        return validator >= 1 && validator <= validators();
    }

    VerifyingKey identity(int validator) {
        return identities.get(validator - 1);
    }
}
