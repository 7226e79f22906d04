package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Futures;
import gavel.core.host.Peer;
import gavel.node.Node;
import gavel.node.NodeConfig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An auction that every validator has archived. It stops its cluster. */
class ArchivedBidsTest extends Market {
    @Test
    void theTradersOwnBidsAreStillListed() throws Exception {
        enrol("old");
        ok("exchange list %s --name old --close +12s", file("lots", LOTS));
        ok("bid place north 200");
        ok("auction results --wait");
        ok("exchange settlement");
        ok("exchange change-key old %s", json("account new-key").path("key").asText());
        Path keysOnly = folder.resolve("bare");
        ok("account create old --dir %s --from-key %s", keysOnly, folder.resolve("old/key-1.json"));
        ok("account create old --dir %s --from-key %s", keysOnly, folder.resolve("old/key-2.json"));
        List<Node> nodes = new ArrayList<>();
        try {
            for (Path config : archiveEverywhere()) {
                nodes.add(Node.start(NodeConfig.read(config)));
            }
            Ran ran = onceCurrent(() -> run("bid list"), it -> it.exit() == Exit.UNAVAILABLE.code());
            assertThat(ran.out()).contains("200.00", "1 acknowledged");
            assertThat(ran.err()).contains("as the folder last knew them", "archived");
            assertThat(ran.exit()).isEqualTo(Exit.FAILED.code());
            Ran receipt = onceCurrent(
                    () -> run("bid receipt north --out %s", folder.resolve("receipt.json")),
                    it -> it.exit() == Exit.UNAVAILABLE.code());
            assertThat(receipt.exit()).as(receipt.toString()).isZero();
            assertThat(receipt.err()).contains("archived").doesNotContain("another key");
            Ran bare = onceCurrent(
                    () -> run("bid list --account %s", keysOnly), it -> it.exit() == Exit.UNAVAILABLE.code());
            assertThat(bare.err()).contains("archived").doesNotContain("another key");
        } finally {
            nodes.forEach(Node::close);
        }
    }

    /** Returns the stopped validators' configs. */
    private List<Path> archiveEverywhere() throws InterruptedException {
        List<Peer> peers = cluster.folder().processes(_ -> true);
        for (Peer peer : peers) {
            onceCurrent(
                    () -> withCluster(client -> Futures.await(client.reader().auctionAt(peer.validator(), 0, name))),
                    auction -> !auction.hasEnded());
        }
        cluster.close();
        List<Path> configs = peers.stream()
                .map(peer ->
                        cluster.folder().dir().resolve("validator-%d/shard-0/config.json".formatted(peer.validator())))
                .toList();
        configs.forEach(config -> ok("validator archive %s --to %s --keep 0", config, folder.resolve("archive")));
        return configs;
    }
}
