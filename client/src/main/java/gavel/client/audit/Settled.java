package gavel.client.audit;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Cluster;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Tip;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Checkpoint;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.log.History;
import gavel.protocol.tally.Result;
import gavel.protocol.tally.Summary;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;

/**
 * An auction as the export's stretch of the log proves it: its listing, cuts, funds and result.
 *
 * @param after the checkpoint that the settlement calls for, unless it let another auction close
 */
record Settled(
        Cluster cluster,
        Auction auction,
        Result result,
        Summary summary,
        Optional<Checkpoint> after,
        Basis basis,
        Stretch stretch) {
    /** Throws {@link Fault}. */
    static Settled read(Cluster cluster, Export export, Digest id) {
        List<History> parts = export.read(Export.LOG);
        Fault.unless(parts.size() == 1, Finding.Kind.FILE, Export.LOG.name() + " must have one part");
        return replay(cluster, parts.getFirst(), id);
    }

    static Settled replay(Cluster cluster, History history, Digest id) {
        Stretch stretch = Stretch.replay(cluster, history);
        Ledger ledger = stretch.ledger();
        Auction auction = ledger.lastSettled()
                .filter(last ->
                        last.id().equals(id) && ledger.ended(id).orElseThrow().endedAt() == ledger.height())
                .orElseThrow(
                        () -> new Fault(Finding.Kind.LOG, "the log does not end with the settlement of auction " + id));
        Result result = auction.result().orElseThrow().result();
        Fault.unless(
                result.lots().size() == auction.listing().lots().size()
                        && result.revealed().size() == auction.cluster().shards(),
                Finding.Kind.WINNER,
                "the result has the wrong number of lots or shards");
        Optional<Checkpoint> after = stretch.end();
        Basis basis = new Basis(
                history.base().map(base -> base.checkpoint().statement()),
                after.map(Checkpoint::statement),
                history.blocks().stream().anyMatch(block -> block.commit().provesListed(cluster, id)));
        return new Settled(auction.cluster(), auction, result, result.summary(), after, basis, stretch);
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
