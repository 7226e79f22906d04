package gavel.protocol.legacy;

import gavel.protocol.ledger.Ended;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Snapshot;
import gavel.protocol.log.Block;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Finds the names of the predecessor's auctions in the blocks that brought its state. */
public final class InheritedNames {
    private final List<byte[]> pages = new ArrayList<>();

    /** Takes a log's blocks from the first on, and has the names at the one with the last page. */
    public Optional<List<String>> after(Block block) {
        Instruction.Inherit page = appliedPage(block).orElse(null);
        if (page == null) {
            return Optional.empty();
        }
        if (page.page() == 0) {
            pages.clear();
        }
        pages.add(page.bytes());
        return pages.size() < page.last().checkpoint().pages().size()
                ? Optional.empty()
                : Optional.of(
                        Snapshot.of(pages).ended().stream().map(Ended::name).toList());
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
