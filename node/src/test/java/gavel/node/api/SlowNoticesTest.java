package gavel.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Exchange;
import gavel.client.Network;
import gavel.client.clock.Times;
import gavel.client.net.Call;
import gavel.client.net.Dialer;
import gavel.client.net.Frames;
import gavel.client.net.Links;
import gavel.client.net.Reply;
import gavel.core.message.LaneMessage;
import gavel.crypto.sign.SigningKey;
import gavel.node.LocalRoster;
import gavel.node.Node;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.Outlook;
import gavel.protocol.api.Urls;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.ledger.Instruction;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SlowNoticesTest {
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final SigningKey ANNA = SigningKey.generate(RANDOM);

    @Test
    void whileReceiptsAreSlowARequestsFirstNoticeTellsOfTheWait(@TempDir Path folder) throws Exception {
        LocalRoster roster = LocalRoster.create(folder, 2, 2, 1);
        Cluster cluster = roster.holdCeremony();
        try (Node _ = Node.start(roster.config(1));
                Node _ = Node.start(
                        roster.config(2), UnaryOperator.identity(), (_, it) -> !(it instanceof LaneMessage));
                Network network = new Network(cluster);
                Dialer dialer = new Dialer(cluster, 1)) {
            Exchange exchange = network.client().exchange(LocalRoster.EXCHANGE);
            var anna = new Instruction.Enrolment("anna", ANNA.verifyingKey(), Optional.empty());
            exchange.order(new Instruction.Enrol(List.of(anna))).join();
            Listing listing = new Listing(
                    "day", Times.nowNs() + Duration.ofHours(1).toNanos(), List.of(Listing.Lot.named("north")));
            exchange.list(listing, List.of(new Money(100))).join();
            Sealer sealer = new Sealer(cluster, listing.id(cluster));
            var draft = Sealer.Value.onNewLine(
                    new Sealer.Bidder(ANNA, 0), 0, Revision.EARLIEST, new Money(5), Money.ZERO, RANDOM);
            Links links = new Links(cluster, dialer, dialer.nextLoop(), 0, 1, () -> false, Times::nowNs);
            AtomicBoolean told = new AtomicBoolean();

            LocalRoster.await("a first notice tells of over 200 ms", () -> {
                Call bid = Call.post(
                        Urls.entries(listing.id(cluster)),
                        sealer.seal(List.of(draft), RANDOM).bytes());
                AtomicInteger notices = new AtomicInteger();
                Consumer<byte[]> onNotice = outlook -> told.compareAndSet(
                        false,
                        notices.incrementAndGet() == 1
                                && Wire.decode(Outlook.class, outlook).waitMs() > 200);
                links.loop().execute(() -> links.to(1).submit(bid, onNotice, _ -> {}, _ -> {}));
                return told.get();
            });
        }
    }

    @Test
    void aStandbyThatIsNotNeededIsAnsweredOnlyWithTheNextReply(@TempDir Path folder) throws Exception {
        LocalRoster roster = LocalRoster.create(folder, 2, 2, 1);
        Cluster cluster = roster.holdCeremony();
        try (Node _ = Node.start(roster.config(1));
                Dialer dialer = new Dialer(cluster, 1)) {
            var draft = Sealer.Value.onNewLine(
                    new Sealer.Bidder(ANNA, 0), 0, Revision.EARLIEST, new Money(5), Money.ZERO, RANDOM);
            Call standby = Call.post(
                    Urls.entries(Digest.ZERO) + "?standbyFor=2",
                    new Sealer(cluster, Digest.ZERO)
                            .seal(List.of(draft), RANDOM)
                            .bytes());
            Links links = new Links(cluster, dialer, dialer.nextLoop(), 0, 1, () -> false, Times::nowNs);
            Supplier<Reply> ping = () -> CompletableFuture.supplyAsync(() -> links.to(1), links.loop())
                    .thenComposeAsync(link -> link.call(Call.get(Frames.PING)), links.loop())
                    .join();
            // The pings of a new connection must be over.
            var _ = ping.get();
            var _ = ping.get();
            CompletableFuture<Reply> answer = new CompletableFuture<>();

            links.loop()
                    .execute(() -> links.to(1)
                            .submitLazily(standby, _ -> {}, answer::complete, answer::completeExceptionally));
            Thread.sleep(1_000);
            assertThat(answer).isNotDone();

            LocalRoster.await("a pong brings the answer", () -> ping.get().status() == 204 && answer.isDone());
            assertThat(answer.join().status()).isEqualTo(204);
        }
    }
}
