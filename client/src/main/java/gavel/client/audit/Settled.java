package gavel.client.audit;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Cluster;
import gavel.protocol.lane.Tip;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.log.History;
import gavel.protocol.tally.Result;
import gavel.protocol.tally.Summary;
import gavel.wire.Digest;
import java.util.List;

/** An auction as the export's stretch of the log proves it: its listing, cuts, funds and result. */
record Settled(Cluster cluster, Ledger ledger, Auction auction, Result result, Summary summary) {
    /** Throws {@link Fault}. */
    static Settled read(Cluster cluster, Export export, Digest id) {
        List<History> parts = export.read(Export.LOG);
        Fault.unless(parts.size() == 1, Finding.Kind.FILE, Export.LOG.name() + " must have one part");
        return replay(cluster, parts.getFirst(), id);
    }

    static Settled replay(Cluster cluster, History history, Digest id) {
        Ledger ledger = Fault.ifRefused(Finding.Kind.LOG, "the log", () -> history.replay(cluster));
        Auction auction = ledger.lastSettled()
                .filter(last -> last.id().equals(id))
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
        return new Settled(cluster, ledger, auction, result, result.summary());
    }

    Digest id() {
        return auction.id();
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
