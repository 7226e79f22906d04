package gavel.client.audit;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Cluster;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Tip;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Checkpoint;
import gavel.protocol.ledger.Ended;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Snapshot;
import gavel.protocol.log.Block;
import gavel.protocol.log.History;
import gavel.protocol.tally.Result;
import gavel.protocol.tally.Summary;
import gavel.wire.Digest;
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
 * An auction as the export's stretch of the log proves it: its listing, cuts, funds and result.
 *
 * @param after the checkpoint that the settlement calls for, unless it let another auction close
 * @param settlements every auction that the log has settled, by the height of that block
 * @param checkpoints those that follow the export's blocks, as the audit works them out, by height
 * @param inherited the earlier cluster's last checkpoint, if one of those blocks took its accounts over
 */
record Settled(
        Cluster cluster,
        Auction auction,
        Result result,
        Summary summary,
        Optional<Checkpoint> after,
        Basis basis,
        History history,
        Map<Long, Ended> settlements,
        NavigableMap<Long, Checkpoint> checkpoints,
        Optional<Checkpoint> inherited) {
    /** Throws {@link Fault}. */
    static Settled read(Cluster cluster, Export export, Digest id) {
        List<History> parts = export.read(Export.LOG);
        Fault.unless(parts.size() == 1, Finding.Kind.FILE, Export.LOG.name() + " must have one part");
        return replay(cluster, parts.getFirst(), id);
    }

    static Settled replay(Cluster cluster, History history, Digest id) {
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
        Auction auction = ledger.lastSettled()
                .filter(last ->
                        last.id().equals(id) && ledger.ended(id).orElseThrow().endedAt() == ledger.height())
                .orElseThrow(
                        () -> new Fault(Finding.Kind.LOG, "the log does not end with the settlement of auction " + id));
        // Replay takes the voters' word for the commands. An audit does not.
        history.blocks().parallelStream()
                .forEach(block -> Fault.unless(
                        block.body().commands().stream().allMatch(command -> command.verify(cluster)),
                        Finding.Kind.LOG,
                        "block " + block.height() + " holds a command whose signatures do not verify"));
        Result result = auction.result().orElseThrow().result();
        Fault.unless(
                result.lots().size() == auction.listing().lots().size()
                        && result.revealed().size() == cluster.shards(),
                Finding.Kind.WINNER,
                "the result has the wrong number of lots or shards");
        Optional<Checkpoint> after = Optional.ofNullable(checkpoints.get(ledger.height()));
        Basis basis = new Basis(
                history.base().map(base -> base.checkpoint().statement()),
                after.map(Checkpoint::statement),
                history.blocks().stream().anyMatch(block -> block.commit().provesListed(cluster, id)));
        Map<Long, Ended> settlements = ledger.ended().stream()
                .filter(ended -> ended.cancelled().isEmpty())
                .collect(Collectors.toMap(Ended::endedAt, ended -> ended, (first, _) -> first));
        return new Settled(
                cluster,
                auction,
                result,
                result.summary(),
                after,
                basis,
                history,
                settlements,
                checkpoints,
                inherited.stream().findFirst());
    }

    private static Ledger ledger(Cluster cluster, History history, BiConsumer<Block, Ledger> visitor) {
        try {
            return Fault.ifRefused(Finding.Kind.LOG, "the log", () -> history.replay(cluster, visitor));
        } catch (NoSuchElementException e) {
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

    Digest id() {
        return auction.id();
    }

    /** The final stamps of a lane with these headers. */
    long[] stampsNs(int shard, LaneId lane, List<BatchHeader> headers) {
        return auction.cut(shard).orElseThrow().stampsNs(lane, headers);
    }

    List<Tip> cut(int shard) {
        return auction.cut(shard).orElseThrow().tips();
    }

    /** Whether the entry would be taken as an account's own, if its signature verifies. */
    boolean admits(VerifyingKey key, int shard) {
        int account = auction.bidders().number(key);
        return account >= 0 && auction.bidders().shard(account) == shard;
    }

    /** What to call one shard's part of some work. */
    String task(String work, int shard) {
        return cluster.shards() == 1 ? work : work + ", shard " + shard;
    }
}
