package gavel.client;

import static gavel.client.ScriptedCluster.QUORUM;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.policy.Errands;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Reason;
import gavel.wire.Digest;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A client's first bid is held by a liar that refuses nothing and never answers. All the others are slow, and say so to a request
 * that asks for a quick one. Every time here is simulated.
 */
class SlowSitterTest extends OnScriptedCluster {
    private static final long RECEIPT_MS = 2_000;
    private static final long TRIPS_MS = 200;

    private ManualTransport client;
    private CompletableFuture<Fate> held;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aLaterBidDoesNotJoinIt(long seed) {
        CompletableFuture<Fate> later = sendTwo(seed, 350);
        client.runMs(RECEIPT_MS + TRIPS_MS);
        assertThat(later.getNow(new Fate.Unknown())).isInstanceOf(Fate.Acknowledged.class);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void andItFollowsAsSoonAsThatOneHasAReceipt(long seed) {
        CompletableFuture<Fate> later = sendTwo(seed, 1_000);
        while (!later.isDone()) {
            client.runMs(20);
        }
        client.runMs(RECEIPT_MS + TRIPS_MS);
        assertThat(held.getNow(new Fate.Unknown())).isInstanceOf(Fate.Acknowledged.class);
    }

    @Test
    @ExpectedToFail(
            value = "with no later bid to show the way, a copy is taken only after twice the cluster's wait",
            withExceptions = AssertionError.class)
    void byItselfItLosesNoMoreThanOneWait() {
        sendOne(1);
        client.runMs(2 * (RECEIPT_MS + TRIPS_MS));
        assertThat(held.getNow(new Fate.Unknown())).isInstanceOf(Fate.Acknowledged.class);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aSlowReceiptBeforeItDoesNotLetTheLiarKeepItUntilTheClose(long seed) {
        client = new ManualTransport(servers.cluster, 2, seed);
        client.keeps = request -> {
            var _ = client.after(0, () -> {
                Errands.Listener listener = client.kept.removeFirst();
                long leftMs = ManualTransport.CLOSE_MS - request.atMs();
                IntStream.range(0, 3).forEach(_ -> listener.onNotice());
                if (leftMs > 4_000 || leftMs < 3_900) {
                    var _ = client.after(
                            MILLISECONDS.toNanos(leftMs > 4_000 ? 3_000 : 100),
                            () -> listener.onAnswers(
                                    servers.receipts(Digest.ZERO, request.validator(), request.entries(), QUORUM)));
                }
            });
            return true;
        };
        client.runMs(ManualTransport.CLOSE_MS - 11_500 - client.nowMs());
        CompletableFuture<Fate> earlier = client.send(entry(1));
        client.runMs(7_500);
        assertThat(earlier).isDone();

        held = client.send(entry(0));
        client.runMs(3_000 + TRIPS_MS);
        assertThat(held.getNow(new Fate.Unknown())).isInstanceOf(Fate.Acknowledged.class);
    }

    private CompletableFuture<Fate> sendTwo(long seed, long apartMs) {
        sendOne(seed);
        client.runMs(apartMs);
        return client.send(entry(1));
    }

    private void sendOne(long seed) {
        client = new ManualTransport(servers.cluster, 2, seed);
        client.keeps = request -> {
            var _ = client.after(0, () -> serve(request, client.kept.removeFirst()));
            return true;
        };
        held = client.send(entry(0));
    }

    private void serve(ManualTransport.Request request, Errands.Listener listener) {
        boolean lies = request.validator() == client.requests.getFirst().validator();
        long receiptNs = MILLISECONDS.toNanos(RECEIPT_MS);
        if (!lies && request.withinNs() > 0 && request.withinNs() < receiptNs) {
            listener.onAnswers(Answers.all(request.entries().count(), new Answers.Refused(Reason.BUSY, 100)));
            return;
        }
        for (int notice = 0; notice < 3; notice++) {
            var _ = client.after(MILLISECONDS.toNanos(10), listener::onNotice);
        }
        if (!lies) {
            var _ = client.after(
                    receiptNs,
                    () -> listener.onAnswers(
                            servers.receipts(Digest.ZERO, request.validator(), request.entries(), QUORUM)));
        }
    }
}
