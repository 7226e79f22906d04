package gavel.client.audit;

import gavel.node.LocalRoster;
import gavel.node.keys.KeyFolder;
import gavel.protocol.Cluster;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Snapshot;
import gavel.protocol.log.Block;
import gavel.protocol.log.BlockHeader;
import gavel.protocol.log.Body;
import gavel.protocol.log.Chain;
import gavel.protocol.log.Commit;
import gavel.protocol.log.History;
import gavel.protocol.log.Phase;
import gavel.protocol.quorum.Boots;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.quorum.Vote;
import gavel.protocol.tally.CertifiedResult;
import gavel.protocol.tally.Charges;
import gavel.protocol.tally.Result;
import gavel.protocol.tally.RowsStored;
import gavel.protocol.tally.Settlement;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** A quorum that signs anything. */
record Conspiracy(LocalRoster roster, Cluster cluster) {
    Certificate sign(int shard, Digest statement) {
        return Certificate.of(IntStream.rangeClosed(1, cluster.quorum())
                .mapToObj(validator -> Vote.cast(
                        cluster,
                        shard,
                        statement,
                        validator,
                        1,
                        Boots.none(cluster.size()),
                        KeyFolder.open(roster.config(validator).keys()).signingKey()))
                .toList());
    }

    /** Rewrites an export's log as if a quorum had settled with another result. */
    void settle(Export export, Result result, Optional<List<Charges>> charges) {
        History real = export.read(Export.LOG).getFirst();
        List<Certificate> stored = IntStream.range(0, cluster.shards())
                .mapToObj(shard -> sign(
                        shard,
                        RowsStored.statement(
                                result.auction(), result.revealed().get(shard), charges.map(all -> all.get(shard)))))
                .toList();
        CertifiedResult signed =
                new CertifiedResult(result, sign(0, result.summary().statement()));
        Body body = new Body(List.of(new Command.Settle(new Settlement(signed, charges, stored))));
        BlockHeader last = real.blocks().getLast().commit().header();
        BlockHeader header = new BlockHeader(last.height(), last.parent(), body.digest(), Optional.empty());
        List<Block> blocks = new ArrayList<>(real.blocks());
        blocks.set(blocks.size() - 1, commit(header, body));
        export.write(Export.LOG, List.of(new History(real.base(), real.pages(), blocks)));
    }

    /** Rewrites an export's log as if a quorum had changed its commands, and withheld the balances. */
    void log(Export export, UnaryOperator<Command> change) {
        History real = export.read(Export.LOG).getFirst();
        Chain chain = new Chain(cluster);
        real.base().ifPresent(base -> chain.restore(base.checkpoint(), Snapshot.of(real.pages())));
        List<Block> blocks = new ArrayList<>();
        for (Block block : real.blocks()) {
            Body body = new Body(block.body().commands().stream().map(change).toList());
            blocks.add(commit(chain.next(body, body.digest()).orElseThrow(), body));
            chain.apply(blocks.getLast());
        }
        export.write(Export.LOG, List.of(new History(real.base(), real.pages(), blocks)));
        export.write(Export.BALANCES, List.of());
    }

    Block commit(BlockHeader header, Body body) {
        return new Block(new Commit(1, header, sign(0, Phase.COMMIT.statement(1, header))), body);
    }
}
