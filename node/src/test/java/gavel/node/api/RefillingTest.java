package gavel.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Bidding;
import gavel.client.Client;
import gavel.client.Fate;
import gavel.client.Network;
import gavel.client.clock.Times;
import gavel.client.net.Call;
import gavel.core.message.LaneMessage;
import gavel.core.message.LogMessage;
import gavel.core.message.Message;
import gavel.crypto.sign.SigningKey;
import gavel.node.LocalRoster;
import gavel.node.Node;
import gavel.node.NodeConfig;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.EntryQuestion;
import gavel.protocol.api.Replies;
import gavel.protocol.api.SlotPrefixes;
import gavel.protocol.api.Urls;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Sealer;
import gavel.protocol.ledger.Instruction;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A process on a new disk votes, and so answers, long before it has fetched the past. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RefillingTest {
    private static final int LAST = 4;
    private static final SigningKey ANNA = SigningKey.generate(new SecureRandom());

    private final List<Node> nodes = new ArrayList<>();

    @AfterEach
    void stop() {
        nodes.forEach(Node::close);
    }

    @Test
    void whatItHasYetToFetchIsNotCalledMissing(@TempDir Path folder) throws Exception {
        LocalRoster roster = LocalRoster.create(folder, LAST, 3, 1);
        Cluster cluster = start(roster);
        Digest old;
        try (Network network = new Network(cluster)) {
            old = settle(network.client(), "old");
            settle(network.client(), "latest");
        }
        try (HttpClient http =
                HttpClient.newBuilder().sslContext(PlainHttp.tls(cluster)).build()) {
            AtomicBoolean withheld = new AtomicBoolean(true);
            replaceLastDisk(roster, message -> withheld.get() && beginsTheLog(message));
            ToIntFunction<String> status = url -> http.sendAsync(
                            HttpRequest.newBuilder(PlainHttp.address(cluster, LAST, url))
                                    .build(),
                            BodyHandlers.discarding())
                    .join()
                    .statusCode();

            LocalRoster.await("the rows are copied", () -> status.applyAsInt(Urls.rows(old)) == 200);
            assertThat(List.of(Urls.listing(old), Urls.shares(old, 0)))
                    .map(status::applyAsInt)
                    .containsExactly(503, 204);
            assertThat(List.of(Urls.listing(Digest.ZERO), Urls.shares(old, 0) + "?page=1"))
                    .map(status::applyAsInt)
                    .containsExactly(404, 404);
            assertThat(askForOwnEntries(http, cluster, old)).isEqualTo(503);

            withheld.set(false);
            LocalRoster.await("the listing is served", () -> status.applyAsInt(Urls.listing(old)) == 200);
            LocalRoster.await("the shares are served", () -> status.applyAsInt(Urls.shares(old, 0)) == 200);
            LocalRoster.await("the entries are served", () -> askForOwnEntries(http, cluster, old) == 200);
        }
    }

    @Test
    void norDoesItListAnOpenAuctionsEntriesBeforeItHasThemBack(@TempDir Path folder) throws Exception {
        LocalRoster roster = LocalRoster.create(folder, LAST, 3, 1);
        Cluster cluster = start(roster);
        try (Network network = new Network(cluster);
                HttpClient http = HttpClient.newBuilder()
                        .sslContext(PlainHttp.tls(cluster))
                        .build()) {
            Listing listing = list(network.client(), "open", Duration.ofHours(1));
            Digest auction = listing.id(cluster);
            Bidding bidding = network.client().bidding(auction, listing.closeNs(), 0);
            Sealer.Value withdrawal = Sealer.Value.withdrawal(
                    new Sealer.Bidder(ANNA, 0),
                    0,
                    Line.FIRST,
                    bidding.revision().join(),
                    Entries.NO_MARK);
            Entries entry = bidding.sealer().seal(List.of(withdrawal), new SecureRandom());
            assertThat(bidding.send(entry).getFirst().join()).isInstanceOf(Fate.Acknowledged.class);

            AtomicBoolean withheld = new AtomicBoolean(true);
            replaceLastDisk(roster, message -> withheld.get() && message instanceof LaneMessage.Batches);
            LocalRoster.await(
                    "it votes",
                    () -> network.client()
                            .reader()
                            .status(LAST, 0)
                            .handle((status, _) -> status != null && status.ready())
                            .join());
            assertThat(askForOwnEntries(http, cluster, auction)).isEqualTo(503);

            withheld.set(false);
            LocalRoster.await("the entries are served", () -> askForOwnEntries(http, cluster, auction) == 200);
            AuctionInfo info = network.client().reader().auction("open").join();
            assertThat(entriesAtLast(network.client(), info).count()).isPositive();
        }
    }

    private static Entries entriesAtLast(Client client, AuctionInfo auction) {
        byte[] groups = new byte[SlotPrefixes.GROUPS / Byte.SIZE];
        Arrays.fill(groups, (byte) -1);
        EntryQuestion question = EntryQuestion.sign(
                client.cluster(),
                auction.id(),
                ANNA,
                new EntryQuestion.Body(LAST, false, false, 0, groups, new byte[0]));
        return client.call(LAST, 0, Call.post(Urls.withEdition(Urls.ownEntries(auction.id())), Wire.encode(question)))
                .join()
                .as(Replies.OwnEntries.class)
                .entries();
    }

    /** A cluster at which Anna is enrolled. */
    private Cluster start(LocalRoster roster) throws Exception {
        Cluster cluster = roster.holdCeremony();
        for (int validator = 1; validator <= LAST; validator++) {
            nodes.add(Node.start(roster.config(validator)));
        }
        try (Network network = new Network(cluster)) {
            network.client()
                    .exchange(LocalRoster.EXCHANGE)
                    .order(new Instruction.Enrol(
                            List.of(new Instruction.Enrolment("anna", ANNA.verifyingKey(), Optional.empty()))))
                    .join();
        }
        return cluster;
    }

    private void replaceLastDisk(LocalRoster roster, Predicate<Message> lost) throws Exception {
        nodes.removeLast().close();
        NodeConfig config = roster.config(LAST);
        nodes.add(Node.start(
                new NodeConfig(config.cluster(), config.keys(), roster.folder().resolve("new-disk"), 0),
                UnaryOperator.identity(),
                (_, message) -> !lost.test(message)));
    }

    private static int askForOwnEntries(HttpClient http, Cluster cluster, Digest auction) {
        EntryQuestion question = EntryQuestion.sign(
                cluster, auction, ANNA, new EntryQuestion.Body(LAST, false, true, 1, new byte[0], new byte[0]));
        return http.sendAsync(
                        HttpRequest.newBuilder(
                                        PlainHttp.address(cluster, LAST, Urls.withEdition(Urls.ownEntries(auction))))
                                .POST(HttpRequest.BodyPublishers.ofByteArray(Wire.encode(question)))
                                .build(),
                        BodyHandlers.discarding())
                .join()
                .statusCode();
    }

    private static Digest settle(Client client, String name) {
        Listing listing = list(client, name, Duration.ofSeconds(1));
        return client.reader().end(listing.id(client.cluster())).join().id();
    }

    private static Listing list(Client client, String name, Duration bidding) {
        Listing listing = new Listing(name, Times.nowNs() + bidding.toNanos(), List.of(Listing.Lot.named("north")));
        client.exchange(LocalRoster.EXCHANGE).list(listing, List.of(Money.ZERO)).join();
        return listing;
    }

    private static boolean beginsTheLog(Message message) {
        return message instanceof LogMessage.Blocks(var blocks)
                && blocks.stream().anyMatch(block -> block.height() == 1);
    }
}
