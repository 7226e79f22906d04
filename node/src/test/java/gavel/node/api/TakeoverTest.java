package gavel.node.api;

import static gavel.node.LocalRoster.await;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Client;
import gavel.client.Network;
import gavel.core.recovery.Leave;
import gavel.core.recovery.Takeover;
import gavel.node.LocalRoster;
import gavel.node.Node;
import gavel.node.NodeConfig;
import gavel.protocol.Address;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.Roster;
import gavel.protocol.api.Urls;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three of four, in two shards. Validator 4 is down, so nothing works without the process that has moved. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TakeoverTest {
    private final Map<NodeConfig, Node> nodes = new HashMap<>();
    private final List<NodeConfig> configs = new ArrayList<>();

    @TempDir
    Path folder;

    @AfterEach
    void stop() {
        nodes.values().forEach(Node::close);
    }

    @Test
    void sparesAtNewAddressesCloseAnAuctionAndTheOldMachineStaysOut() throws Exception {
        Cluster cluster = start();
        try (Network network = new Network(cluster)) {
            Client client = network.client(4);
            settle(client, "before");
            for (int shard = 0; shard < 2; shard++) {
                stop(config(3, shard));
                stop(config(4, shard));
                start(spare(3, shard, "spare", Takeover.GONE));
            }
            settle(client, "after");

            start(config(3, 0));
            stop(config(1, 0));
            start(config(1, 0));
            settle(client, "beside-the-old");
            assertThat(nodes.get(config(3, 0)).health().ready()).isFalse();
        }
        try (Network cold = new Network(cluster)) {
            Client client = cold.client();
            awaitReady(client, 1);
            awaitReady(client, 3);
        }
    }

    @Test
    void aRunningMachineHandsOverAndCanTakeItsPlaceBack() throws Exception {
        Cluster cluster = start();
        try (Network network = new Network(cluster)) {
            Client client = network.client(4);
            settle(client, "before");
            stop(config(4, 0));
            NodeConfig spare = spare(3, 0, "spare", Takeover.RUNNING);
            start(spare);
            await("the spare votes", () -> nodes.get(spare).health().ready());
            settle(client, "moved");
            try (HttpClient http =
                    HttpClient.newBuilder().sslContext(PlainHttp.tls(cluster)).build()) {
                var read = HttpRequest.newBuilder(PlainHttp.address(cluster, 3, Urls.withEdition(Urls.AUCTIONS)));
                assertThat(http.send(read.build(), BodyHandlers.discarding()).statusCode())
                        .as("a read of the old machine")
                        .isEqualTo(503);
            }
            assertThat(nodes.get(config(3, 0)).health().ready()).isFalse();

            stop(config(3, 0));
            Node.takeOver(config(3, 0), new Leave(Takeover.RUNNING, new Address(spare.endpoint()), 1));
            start(config(3, 0));
            await(
                    "the first votes again",
                    () -> nodes.get(config(3, 0)).health().ready());
            settle(client, "back");
            assertThat(nodes.get(spare).health().ready()).isFalse();
            awaitReady(client, 3);
        }
    }

    private Cluster start() throws Exception {
        LocalRoster roster = LocalRoster.create(folder, 4, 3, 2);
        Cluster cluster = roster.holdCeremony();
        for (int validator = 1; validator <= 4; validator++) {
            NodeConfig first = roster.config(validator);
            NodeConfig second =
                    new NodeConfig(first.cluster(), first.keys(), first.data().resolveSibling("data-1"), 1);
            Node.genesis(second);
            configs.addAll(List.of(first, second));
        }
        for (NodeConfig config : configs) {
            start(config);
        }
        return cluster;
    }

    private NodeConfig config(int validator, int shard) {
        return configs.get(2 * (validator - 1) + shard);
    }

    private NodeConfig spare(int validator, int shard, String name, Takeover takeover) {
        NodeConfig old = config(validator, shard);
        NodeConfig spare = new NodeConfig(
                old.cluster(),
                old.keys(),
                folder.resolve(name + shard),
                shard,
                Optional.empty(),
                Optional.empty(),
                Optional.of(new Roster.Endpoint("127.0.0.1", LocalRoster.freePort(), LocalRoster.freePort())));
        Node.takeOver(spare, new Leave(takeover, Address.LISTED, 0));
        return spare;
    }

    private void start(NodeConfig config) throws IOException {
        nodes.put(config, Node.start(config));
    }

    private void stop(NodeConfig config) {
        nodes.remove(config).close();
    }

    private static void awaitReady(Client client, int validator) throws InterruptedException {
        await(
                "a client finds validator " + validator + " ready",
                () -> client.reader()
                        .status(validator, 0)
                        .handle((status, _) -> status != null && status.ready())
                        .join());
    }

    private static void settle(Client client, String name) {
        long closeNs =
                Duration.between(Instant.EPOCH, Instant.now().plusSeconds(4)).toNanos();
        Listing listing = new Listing(name, closeNs, List.of(Listing.Lot.named("north")));
        client.exchange(LocalRoster.EXCHANGE).list(listing, List.of(Money.ZERO)).join();
        assertThat(client.reader().end(listing.id(client.cluster())).join().id())
                .isEqualTo(listing.id(client.cluster()));
    }
}
