package gavel.protocol.opening;

import gavel.crypto.tdh2.Claim;
import gavel.crypto.tdh2.ShareProof;
import gavel.protocol.Roster;
import gavel.wire.Added;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.List;
import java.util.Optional;

/**
 * A quorum's shares of a chunk, combined, with that quorum's proved shares of the fold. It proves itself to anyone who
 * has the chunk, so it does not matter who hands it on.
 *
 * @param skipped the positions that it has nothing for, if there are any
 */
public record Combination(
        ChunkId chunk, @Added Optional<Places> skipped, Form form, Claim claim, List<ShareProof> proofs) {
    private static final Domain SKIPPING = new Domain("claim-skipping");

    public Combination {
        skipped = skipped.filter(places -> !places.isEmpty());
        proofs = List.copyOf(proofs);
        ChunkId.requireFits(claim.elements());
        if (proofs.size() > Roster.MAX_VALIDATORS) {
            throw new IllegalArgumentException("no quorum has " + proofs.size() + " proofs");
        }
    }

    /** Names a claim together with the positions that it is for. */
    public static Digest digest(Places skipped, Claim claim) {
        return skipped.isEmpty() ? claim.digest() : SKIPPING.hash(claim.digest(), skipped);
    }

    public Digest digest() {
        return digest(skips(), claim);
    }

    public Places skips() {
        return skipped.orElse(Places.NONE);
    }

    /** The validators whose shares are in it. */
    public List<Integer> members() {
        return proofs.stream().map(ShareProof::validator).toList();
    }
}
