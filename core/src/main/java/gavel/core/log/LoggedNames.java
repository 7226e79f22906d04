package gavel.core.log;

import gavel.protocol.ledger.Ended;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Snapshot;
import gavel.protocol.log.Block;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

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
        found = found.or(() -> inherited(archive)
                .map(state -> state.ended().stream().map(Ended::name).collect(Collectors.toUnmodifiableSet())));
        return found;
    }

    private static Optional<Snapshot> inherited(LogArchive archive) {
        List<byte[]> pages = new ArrayList<>();
        for (var block = archive.block(1);
                block.isPresent();
                block = archive.block(block.get().height() + 1)) {
            Instruction.Inherit page = appliedPage(block.get()).orElse(null);
            if (page != null) {
                if (page.page() == 0) {
                    pages.clear();
                }
                pages.add(page.bytes());
                if (pages.size() == page.last().checkpoint().pages().size()) {
                    return Optional.of(Snapshot.of(pages));
                }
            }
        }
        return Optional.empty();
    }

    private static Optional<Instruction.Inherit> appliedPage(Block block) {
        return block.commit()
                .header()
                .decision()
                .filter(decision -> decision.outcome() instanceof Outcome.Applied)
                .flatMap(_ -> block.body().order())
                .flatMap(order -> switch (order.instruction()) {
                    case Instruction.Inherit page -> Optional.of(page);
                    case Instruction.InheritV1 page -> Optional.of(page.current());
                    default -> Optional.empty();
                });
    }
}
