package gavel.client;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.ScriptedCluster.Asked;
import gavel.client.ask.Inquiry;
import gavel.client.clock.Times;
import gavel.client.net.Call;
import gavel.client.net.Frames;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Listing;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Replies;
import gavel.protocol.api.Urls;
import gavel.protocol.bid.Entries;
import gavel.protocol.ledger.AuctionKeys;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import gavel.wire.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.traffic.ChannelTrafficShapingHandler;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A reader whose line needs five seconds for one reply. Every further copy that it asks for would share that line. */
class SlowLineTest extends OnScriptedCluster {
    private static final int SECONDS = 5;
    private static final Duration EVENTUALLY = Duration.ofMinutes(2);
    private static final SigningKey KEY = SigningKey.generate(new Random(1));
    private static final AuctionInfo OPEN =
            new AuctionInfo(new Digest(1, 2, 3, 4), "day", 0, 1, Stage.OPEN, Optional.empty());
    private static final Listing LISTING = new Listing(
            "day",
            1,
            IntStream.range(0, 40_000)
                    .mapToObj(lot -> Listing.Lot.named("DE-FR-2027-03-01-" + lot))
                    .toList());

    @Test
    void aReplyThatKeepsArrivingIsAskedOfNoMoreThanIncludeAnHonestValidator() {
        byte[] body = Wire.encode(LISTING);
        servers.script = asked -> trickle(asked, body);

        assertThat(listing(network.client()).join()).isEqualTo(LISTING);
        assertThat(servers.validatorsAsked()).hasSizeLessThanOrEqualTo(ScriptedCluster.LIARS + 1);
    }

    @Test
    @ExpectedToFail(value = "one reply that trickles may be a liar's", withExceptions = AssertionError.class)
    void aReplyThatKeepsArrivingIsFetchedOnce() {
        byte[] body = Wire.encode(LISTING);
        servers.script = asked -> trickle(asked, body);

        var _ = listing(network.client()).join();
        assertThat(servers.validatorsAsked()).hasSize(1);
    }

    @Test
    void nobodyElseIsAskedWhileAReplyIsBeingChecked() {
        servers.script = asked -> asked.send(200, new byte[1]);

        int askedMeanwhile = new Inquiry<>(network.client(), 0, Call.get(Urls.listing(Digest.ZERO)), _ -> {
                    outlastThePatience();
                    int before = servers.validatorsAsked().size();
                    outlastThePatience();
                    return servers.validatorsAsked().size() - before;
                })
                .proven()
                .join();

        assertThat(askedMeanwhile).isZero();
    }

    @Test
    void readsOfOneListingThatOverlapShareItsCopies() {
        byte[] body = Wire.encode(LISTING);
        List<Integer> senders = new CopyOnWriteArrayList<>();
        servers.script = asked -> {
            senders.add(asked.validator());
            trickle(asked, body);
        };
        Client client = network.client();

        var reads = Stream.generate(() -> listing(client)).limit(4).toList();
        reads.getFirst().cancel(false);

        assertThat(reads.getLast().join()).isEqualTo(LISTING);
        assertThat(listing(client).join()).isEqualTo(LISTING);
        assertThat(client.reader().despite(new Doubt()).listing(LISTING.id(servers.cluster)))
                .isCompletedWithValue(LISTING);
        assertThat(senders).doesNotHaveDuplicates();
    }

    @Test
    void liarsThatTrickleKeepNoReaderFromAnHonestValidator() {
        byte[] body = Wire.encode(LISTING);
        servers.script = asked -> {
            if (asked.turn() < ScriptedCluster.LIARS) {
                drip(asked, body, new CompletableFuture<>());
            } else {
                asked.send(200, body);
            }
        };

        assertThat(listing(network.client())).succeedsWithin(EVENTUALLY).isEqualTo(LISTING);
    }

    /** The readers share one wait, since it must outlast the 30 s after which a silent connection is closed. */
    @Test
    void repliesMayTakeAnyTimeOnlyIfOneOfThemIsHonest() {
        byte[] body = Wire.encode(LISTING);
        AuctionKeys keys = new AuctionKeys(KEY.verifyingKey(), List.of(), false);
        byte[] page =
                Wire.encode(new Replies.OwnEntries(Times.nowNs(), true, keys, new byte[2_048], Entries.NONE, false));
        CompletableFuture<Void> rest = new CompletableFuture<>();
        servers.script = asked -> {
            if (asked.path().equals(Urls.listing(LISTING.id(servers.cluster)))) {
                drip(asked, body, rest);
            } else if (asked.path().equals(Urls.ownEntries(OPEN.id()))) {
                drip(asked, page, rest);
            } else if (asked.validator() <= ScriptedCluster.LIARS) {
                drip(asked, body, new CompletableFuture<>());
            } else {
                asked.fail(503, "it is still catching up");
            }
        };
        var listing = CompletableFuture.supplyAsync(
                () -> Futures.await(listing(network.client())), Thread::startVirtualThread);
        var entries = network.client().reader().entries(OPEN, "anna", KEY, List.of(), Duration.ofSeconds(20));
        var fromLiars = network.client().reader().listing(Digest.ZERO);
        var fromOneLiar = network.client().reader().status(1, 0);

        assertThat(fromLiars).failsWithin(EVENTUALLY).withThrowableThat().withCauseInstanceOf(ClusterException.class);
        assertThat(fromOneLiar).failsWithin(EVENTUALLY).withThrowableThat().withCauseInstanceOf(ClusterException.class);
        var _ = rest.completeOnTimeout(null, 3, TimeUnit.SECONDS);
        assertThat(listing).succeedsWithin(EVENTUALLY).isEqualTo(LISTING);
        assertThat(entries.join().shortfall()).isEmpty();
    }

    private CompletableFuture<Listing> listing(Client client) {
        return client.reader().listing(LISTING.id(servers.cluster));
    }

    private static void outlastThePatience() {
        new CompletableFuture<Void>()
                .completeOnTimeout(null, 3 * Inquiry.PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    /** Sends ten bytes a second, until it is time for the {@code rest}. */
    private static void drip(Asked asked, byte[] body, CompletableFuture<Void> rest) {
        ByteBuf reply =
                Unpooled.wrappedBuffer(new Frames.ReplyHead(asked.head().id(), body.length, 200, false).bytes(), body);
        Runnable next = () -> {
            var _ = asked.channel().writeAndFlush(reply.readBytes(rest.isDone() ? reply.readableBytes() : 1));
        };
        var _ = asked.channel().eventLoop().scheduleWithFixedDelay(next, 0, 100, TimeUnit.MILLISECONDS);
    }

    private static void trickle(Asked asked, byte[] body) {
        asked.channel().pipeline().addFirst(new ChannelTrafficShapingHandler(body.length / SECONDS, 0));
        asked.send(200, body);
    }
}
