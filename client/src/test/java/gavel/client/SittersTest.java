package gavel.client;

import static gavel.client.ScriptedCluster.QUORUM;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.policy.Errands;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Reason;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * A client's only two connections are to liars that take its bids and never answer. Their first notice is late, so it does not dial
 * before it believes in an outage. Every time here is simulated.
 */
class SittersTest extends OnScriptedCluster {
    private static final int LIARS = 2;
    private static final int CLIENTS = 20;
    private static final long HONEST_RECEIPT_MS = 400;

    @Test
    void aBidThatAllItsConnectionsHoldFindsAnotherValidator() {
        for (int seed = 0; seed < CLIENTS; seed++) {
            ManualTransport client = client(seed);
            CompletableFuture<Fate> fate = client.send(entry(0));
            client.runMs(3_000);
            assertThat(fate.getNow(new Fate.Unknown())).isInstanceOf(Fate.Acknowledged.class);
        }
    }

    @Test
    void onceOneHasFoundItTheOthersFollow() {
        for (int seed = 0; seed < CLIENTS; seed++) {
            ManualTransport client = client(seed);
            List<CompletableFuture<Fate>> fates = bidUntilAReceipt(client);
            client.runMs(4_000);
            assertThat(fates).allMatch(fate -> fate.getNow(new Fate.Unknown()) instanceof Fate.Acknowledged);
        }
    }

    @Test
    void andNewBidsGoThereFirst() {
        for (int seed = 0; seed < CLIENTS; seed++) {
            ManualTransport client = client(seed);
            var _ = bidUntilAReceipt(client);
            client.ping(1);
            client.ping(2);
            client.runMs(20);
            CompletableFuture<Fate> fate = client.send(entry(-1));
            client.runMs(HONEST_RECEIPT_MS + 50);
            assertThat(fate.getNow(new Fate.Unknown())).isInstanceOf(Fate.Acknowledged.class);
        }
    }

    private List<CompletableFuture<Fate>> bidUntilAReceipt(ManualTransport client) {
        List<CompletableFuture<Fate>> fates = new ArrayList<>();
        while (fates.stream().noneMatch(CompletableFuture::isDone)) {
            if (fates.size() < 10) {
                fates.add(client.send(entry(fates.size())));
            }
            client.runMs(20);
        }
        return fates;
    }

    private ManualTransport client(long seed) {
        ManualTransport client = new ManualTransport(servers.cluster, LIARS, seed);
        client.keeps = request -> {
            var _ = client.after(0, () -> serve(client, request, client.kept.removeFirst()));
            return true;
        };
        return client;
    }

    private void serve(ManualTransport client, ManualTransport.Request request, Errands.Listener listener) {
        boolean lies = request.validator() <= LIARS;
        long receiptNs = MILLISECONDS.toNanos(HONEST_RECEIPT_MS);
        if (!lies && request.withinNs() > 0 && request.withinNs() < receiptNs) {
            listener.onAnswers(Answers.all(request.entries().count(), new Answers.Refused(Reason.BUSY, 100)));
            return;
        }
        for (int notice = 0; notice < 3; notice++) {
            var _ = client.after(MILLISECONDS.toNanos(client.requests.size() <= LIARS ? 105 : 10), listener::onNotice);
        }
        if (!lies) {
            var _ = client.after(
                    receiptNs,
                    () -> listener.onAnswers(
                            servers.receipts(Digest.ZERO, request.validator(), request.entries(), QUORUM)));
        }
    }
}
