package gavel.protocol.opening;

import gavel.crypto.tdh2.Claim;
import gavel.crypto.tdh2.ShareProof;
import gavel.protocol.Roster;
import java.util.List;

/**
 * A quorum's shares of a chunk, combined, with that quorum's proved shares of the fold. It proves itself to anyone who
 * has the chunk, so it does not matter who hands it on.
 */
public record Combination(ChunkId chunk, Form form, Claim claim, List<ShareProof> proofs) {
    public Combination {
        proofs = List.copyOf(proofs);
        ChunkId.requireFits(claim.elements());
        if (proofs.size() > Roster.MAX_VALIDATORS) {

            throw new IllegalArgumentException("no quorum has " + proofs.size() + " proofs");
        }
    }

    /** The validators whose shares are in it. */
    public List<Integer> members() {
        return proofs.stream().map(ShareProof::validator).toList();
    }
}
