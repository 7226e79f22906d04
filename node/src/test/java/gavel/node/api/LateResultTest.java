package gavel.node.api;

import static gavel.node.LocalRoster.await;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Client;
import gavel.client.Network;
import gavel.client.clock.Times;
import gavel.client.read.RollReader;
import gavel.client.read.Watch;
import gavel.core.message.OpeningMessage;
import gavel.crypto.sign.SigningKey;
import gavel.node.LocalRoster;
import gavel.node.Node;
import gavel.node.net.SocketWatcher;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.roll.Extract;
import gavel.protocol.roll.RollQuestion;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a running program asks of real validators while their opening stands still. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LateResultTest {
    private record Asked(int validator, String word) {}

    private final SigningKey key = SigningKey.generate(new SecureRandom());
    private final List<Node> nodes = new ArrayList<>();
    private final Queue<Asked> asked = new ConcurrentLinkedQueue<>();
    private final BlockingQueue<Extract> pushes = new LinkedBlockingQueue<>();
    private volatile boolean isStalled = true;

    @AfterEach
    void stop() {
        nodes.forEach(Node::close);
    }

    @Test
    void itPollsOneValidatorAndGetsNoPushUntilTheSettlement(@TempDir Path folder) throws Exception {
        LocalRoster roster = LocalRoster.create(folder, 4, 3, 1);
        try (Network network = new Network(roster.holdCeremony())) {
            for (int validator = 1; validator <= 4; validator++) {
                int number = validator;
                nodes.add(Node.start(
                        roster.config(validator),
                        Optional.empty(),
                        host -> host,
                        (_, message) -> !(isStalled && message instanceof OpeningMessage),
                        SocketWatcher.NONE,
                        request -> asked.add(new Asked(
                                number,
                                request.address().replaceFirst("[?].*", "").replaceFirst(".*/", "")))));
            }
            await(
                    "all are ready",
                    () -> nodes.stream().allMatch(node -> node.health().ready()));
            Client client = network.client();
            AuctionInfo auction = list(client);

            try (Watch _ = watch(client)) {
                pushes.take();
                Thread.sleep(Duration.ofNanos(auction.closeNs() - Times.nowNs()));
                var wins = client.reader().wins(auction, "anna");
                Thread.sleep(2_000);
                asked.clear();
                Thread.sleep(20_000);

                assertThat(asked)
                        .hasSizeBetween(4, 6)
                        .containsOnly(new Asked(asked.element().validator(), "wins"));
                assertThat(pushes).isEmpty();

                isStalled = false;
                assertThat(wins.join()).contains(List.of());
                assertThat(pushes.take().schedule().auctions()).allMatch(AuctionInfo::hasEnded);
            }
        }
    }

    private AuctionInfo list(Client client) {
        var exchange = client.exchange(LocalRoster.EXCHANGE);
        exchange.order(new Instruction.Enrol(
                        List.of(new Instruction.Enrolment("anna", key.verifyingKey(), Optional.empty()))))
                .join();
        long closeNs = Times.nowNs() + Duration.ofSeconds(8).toNanos();
        exchange.list(new Listing("day", closeNs, List.of(Listing.Lot.named("north"))), List.of(Money.ZERO))
                .join();
        return client.reader().auction("day").join();
    }

    private Watch watch(Client client) {
        return new Watch(client, 0, false, new Watch.Keeper() {
                    @Override
                    public RollReader.Holder holder() {
                        return new RollReader.Holder("anna", key, List.of(), 1);
                    }

                    @Override
                    public Watch.Kept keep(Extract extract, RollQuestion question) {
                        pushes.add(extract);
                        return Watch.Kept.ALL;
                    }
                })
                .start();
    }
}
