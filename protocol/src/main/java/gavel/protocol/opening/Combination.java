package gavel.protocol.opening;

import gavel.crypto.tdh2.Elements;
import gavel.crypto.tdh2.ShareProof;
import gavel.protocol.Roster;
import java.util.List;

/**
 * A quorum's shares of a chunk, combined, with that quorum's proved shares of the fold. It proves itself to anyone who
 * has the chunk, so it does not matter who hands it on.
 */
public record Combination(ChunkId chunk, Elements elements, List<ShareProof> proofs) {
    public Combination {
        proofs = List.copyOf(proofs);
        if (elements.size() > ChunkId.MAX_SIZE || proofs.size() > Roster.MAX_VALIDATORS) {
            throw new IllegalArgumentException("no chunk has " + elements + " and " + proofs.size() + " proofs");
        }
    }
}
