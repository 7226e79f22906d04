package gavel.client;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.ScriptedCluster.Asked;
import gavel.client.ask.Inquiry;
import gavel.client.clock.Times;
import gavel.client.net.Call;
import gavel.client.net.Frames;
import gavel.client.net.Reply;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Replies;
import gavel.protocol.api.Urls;
import gavel.protocol.bid.Entries;
import gavel.protocol.ledger.AuctionKeys;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client that has a connection to every validator, and a router that forgets them. {@link SilenceWatchTest} has the times. */
class DeadConnectionsTest extends OnScriptedCluster {
    private static final Duration EVENTUALLY = Duration.ofMinutes(1);
    private static final Call CALL = Call.get(Urls.STATUS);
    private static final SigningKey KEY = SigningKey.generate(new Random(1));
    private static final AuctionInfo OPEN =
            new AuctionInfo(new Digest(1, 2, 3, 4), "day", 0, 1, Stage.OPEN, Optional.empty());

    private Client client;

    @BeforeEach
    void connectToAll() {
        client = network.client();
        servers.script = asked -> asked.send(200, new byte[1]);
        for (int validator = 1; validator <= ScriptedCluster.SIZE; validator++) {
            client.call(validator, 0, CALL).join();
        }
        servers.heard.clear();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aQuestionIsAnswered(boolean resets) {
        servers.forgetConnections(resets);

        assertThat(new Inquiry<>(client, 0, CALL, Reply::status).agreed())
                .succeedsWithin(EVENTUALLY)
                .isEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aQuorumListsTheEntries(boolean resets) {
        AuctionKeys keys = new AuctionKeys(KEY.verifyingKey(), List.of(), false);
        servers.script = asked ->
                asked.reply(new Replies.OwnEntries(Times.nowNs(), true, keys, new byte[2_048], Entries.NONE, false));
        servers.forgetConnections(resets);

        var entries = client.reader().entries(OPEN, "anna", KEY, List.of(), EVENTUALLY);

        assertThat(entries.join().shortfall()).isEmpty();
    }

    @Test
    void aReplyThatBreaksOffIsFetchedAgain() {
        servers.script = asked -> {
            servers.script = again -> again.send(200, new byte[100]);
            var _ = asked.channel()
                    .writeAndFlush(Unpooled.wrappedBuffer(
                            new Frames.ReplyHead(asked.head().id(), 100, 200, false).bytes()));
            servers.forgetConnections(false);
        };

        assertThat(client.call(1, 0, CALL).thenApply(reply -> reply.body().length))
                .succeedsWithin(EVENTUALLY)
                .isEqualTo(100);
    }

    /** Its first copy may have been taken, and the caller would read a refusal of the second as the whole truth. */
    @Test
    void aRequestWithEntriesFailsAndIsNotRepeated() {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        servers.script = _ -> servers.forgetConnections(false);
        var links = client.links(0);

        links.loop().execute(() -> links.to(1).submit(CALL, _ -> {}, reply::complete, reply::completeExceptionally));

        assertThat(reply).failsWithin(EVENTUALLY).withThrowableThat().withMessageContaining("the connection has died");
        assertThat(servers.heard).hasSize(1);
    }

    @Test
    void aSlowAnswerIsAskedForOnceAndKeepsItsConnection() {
        servers.script = asked -> {
            var _ = asked.channel().eventLoop().schedule(() -> asked.send(200, new byte[1]), 3, TimeUnit.SECONDS);
        };

        client.call(1, 0, CALL).join();

        assertThat(servers.heard).singleElement().extracting(Asked::channel).matches(it -> it.isActive());
    }

    @Test
    void aValidatorThatHangsUpAtEveryRequestIsAskedTwice() {
        servers.script = Asked::hangUp;

        assertThat(client.call(1, 0, CALL)).failsWithin(EVENTUALLY);
        assertThat(servers.heard).hasSize(2);
    }
}
