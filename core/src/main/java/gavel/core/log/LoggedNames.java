package gavel.core.log;

import gavel.protocol.log.Block;
import gavel.protocol.log.InheritedNames;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/**
 * The names of the predecessor's auctions, from the blocks that brought its state. A ledger that took over before the
 * upgrade must not hold them, since its checkpoints would change.
 */
public final class LoggedNames {
    private volatile Optional<Set<String>> found = Optional.empty();

    /** Nothing until they have been read. It never waits. */
    public Optional<Set<String>> known() {
        return found;
    }

    /** Nothing while the archive lacks one of those blocks. It reads them once, and is safe from any thread. */
    public synchronized Optional<Set<String>> readFrom(LogArchive archive) {
        InheritedNames names = new InheritedNames();
        for (long height = 1; found.isEmpty(); height++) {
            Optional<Block> block = archive.block(height);
            if (block.isEmpty()) {
                break;
            }
            found = names.after(block.get()).map(HashSet::new);
        }
        return found;
    }
}
