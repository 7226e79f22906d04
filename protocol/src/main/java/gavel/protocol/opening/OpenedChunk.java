package gavel.protocol.opening;

import java.util.Optional;

/** All that an auditor needs, besides the cluster file and the ciphertexts, to open one chunk for itself. */
public record OpenedChunk(Combination combination) {
    public ChunkId id() {
        return combination.chunk();
    }

    /** The chunk's amounts, or nothing if this is not its true opening. */
    public Optional<long[]> amounts(Chunk chunk) {
        return chunk.ciphertexts()
                .fold(combination.elements())
                .filter(fold -> fold.provesKeys(combination.proofs()))
                .map(_ -> chunk.amounts(combination.elements()));
    }
}
