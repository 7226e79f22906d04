package gavel.protocol.log;

import java.util.Optional;

/** The highest commit, view and lock that a process can prove. */
public record LogState(Optional<Commit> commit, ViewProof view, Optional<Lock> lock) {
    public static final LogState EMPTY = new LogState(Optional.empty(), ViewProof.FIRST, Optional.empty());

    /** The highest committed height. */
    public long height() {
        return commit.map(Commit::height).orElse(0L);
    }
}
