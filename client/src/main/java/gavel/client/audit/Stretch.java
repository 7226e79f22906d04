package gavel.client.audit;

import gavel.protocol.Cluster;
import gavel.protocol.ledger.Checkpoint;
import gavel.protocol.ledger.Ended;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Snapshot;
import gavel.protocol.log.Block;
import gavel.protocol.log.History;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/**
 * A stretch of the log, replayed.
 *
 * @param ledger as it is after the last block
 * @param settlements every auction that the log has settled, by the height of that block
 * @param checkpoints those that follow its blocks, as the audit works them out, by height
 * @param inherited the earlier cluster's last checkpoint, if one of those blocks took its accounts over
 */
record Stretch(
        History history,
        Ledger ledger,
        Map<Long, Ended> settlements,
        NavigableMap<Long, Checkpoint> checkpoints,
        Optional<Checkpoint> inherited) {
    /** Throws {@link Fault}. */
    static Stretch replay(Cluster cluster, History history) {
        NavigableMap<Long, Checkpoint> checkpoints = new TreeMap<>();
        List<Checkpoint> inherited = new ArrayList<>();
        Ledger ledger = ledger(cluster, history, (block, state) -> {
            checkpoint(state, block).ifPresent(checkpoint -> checkpoints.put(block.height(), checkpoint));
            // Every checkpoint of a successor comes after its inheritance, and a repeat of the order changes nothing.
            if (history.base().isEmpty()
                    && inherited.isEmpty()
                    && state.predecessor().isPresent()) {
                inherited.add(handedOver(block));
            }
        });
        // Replay takes the voters' word for the commands. An audit does not.
        history.blocks().parallelStream()
                .forEach(block -> Fault.unless(
                        block.body().commands().stream().allMatch(command -> command.verify(cluster)),
                        Finding.Kind.LOG,
                        "block %d holds %s whose signatures do not verify".formatted(block.height(), name(block))));
        Map<Long, Ended> settlements = ledger.ended().stream()
                .filter(ended -> ended.cancelled().isEmpty())
                .collect(Collectors.toMap(Ended::endedAt, ended -> ended, (first, _) -> first));
        return new Stretch(
                history, ledger, settlements, checkpoints, inherited.stream().findFirst());
    }

    private static String name(Block block) {
        return block.body()
                .order()
                .map(order -> "a forged order, %s of %s,"
                        .formatted(
                                order.instruction().getClass().getSimpleName(),
                                Instant.EPOCH.plusNanos(order.issuedNs())))
                .orElse("a command");
    }

    List<SignedOrder> orders(Cluster cluster) {
        return SignedOrder.in(history.blocks(), cluster, ledger.exchangeKeys());
    }

    /** The checkpoint that its last block calls for, if any. */
    Optional<Checkpoint> end() {
        return Optional.ofNullable(checkpoints.get(ledger.height()));
    }

    private static Ledger ledger(Cluster cluster, History history, BiConsumer<Block, Ledger> visitor) {
        try {
            return Fault.ifRefused(Finding.Kind.LOG, "the log", () -> history.replay(cluster, visitor));
        } catch (NoSuchElementException | IndexOutOfBoundsException e) {
            // The ledger takes a signed result as true, and looks its winners up unchecked.
            throw new Fault(Finding.Kind.LOG, "the log has a result whose winner is no account");
        }
    }

    private static Checkpoint handedOver(Block block) {
        return switch (block.body().order().orElseThrow().instruction()) {
            case Instruction.Inherit order -> order.last().checkpoint();
            case Instruction.InheritV1 order -> order.last().checkpoint();
            default -> throw new IllegalStateException("block " + block.height() + " inherits nothing");
        };
    }

    private static Optional<Checkpoint> checkpoint(Ledger ledger, Block last) {
        if (ledger.checkpointHeight() != ledger.height()) {
            return Optional.empty();
        }
        Snapshot snapshot = ledger.snapshot();
        return Optional.of(Checkpoint.of(snapshot, last.commit().header().digest(), snapshot.pages()));
    }
}
