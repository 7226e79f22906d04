package gavel.client;

import static gavel.client.ScriptedCluster.QUORUM;
import static gavel.client.ScriptedCluster.SIZE;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.api.Answers;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.wire.Digest;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A client that is connected leaves a slow cluster's handshakes to newcomers. Every time here is simulated. */
class SlowClusterTest extends OnScriptedCluster {
    @Test
    void afterASlowReceiptAClientDialsOnlyOnceReceiptsHaveStopped() {
        ManualTransport client = swamped(4);
        Entries first = entry(1);
        CompletableFuture<Fate> fate = client.send(first);
        client.runMs(20);
        for (int notice = 0; notice < 3; notice++) {
            client.kept.getFirst().onNotice();
        }
        client.runMs(230);
        int validator = client.requests.getFirst().validator();
        client.kept.getFirst().onAnswers(servers.receipts(Digest.ZERO, validator, first, QUORUM));
        assertThat(fate.getNow(new Fate.Unknown())).isInstanceOf(Fate.Acknowledged.class);

        client.dials = 0;
        var _ = client.send(entry(2));
        client.runMs(700);
        assertThat(client.dials).isZero();
        client.runMs(5_000);
        assertThat(client.dials).isPositive();
    }

    @Test
    void aClientThatIsConnectedToAllKeepsAnHonestOne() {
        ManualTransport client = swamped(SIZE);
        for (int bid = 0; bid < 100; bid++) {
            var _ = client.send(entry(bid));
            client.runMs(10);
        }
        client.runMs(10_000);
        assertThat(client.hangUps).isBetween(1, QUORUM - 1);
    }

    @Test
    void ofManyBidsThatWaitForTheirTurnOnlyTheOldestLooksElsewhere() {
        ManualTransport client = new ManualTransport(servers.cluster, SIZE, 1);
        Set<Entries> held = new HashSet<>();
        client.keeps = request -> held.add(request.entries());
        client.script = request -> Answers.all(request.entries().count(), new Answers.Refused(Reason.BUSY, 100));
        for (int bid = 0; bid < 50; bid++) {
            var _ = client.send(entry(bid));
            client.runMs(20);
            for (int notice = 0; notice < 3; notice++) {
                client.kept.getLast().onNotice();
            }
        }
        client.requests.clear();
        client.runMs(5_000);
        assertThat(client.requests).extracting(ManualTransport.Request::entries).containsOnly(entry(0));
    }

    @Test
    void aBidDoesNotWaitForAHandshakeToTakeItsPlace() {
        ManualTransport client = swamped(2);
        var _ = client.send(entry(1));
        client.runMs(1_000);

        var _ = client.send(entry(2));
        client.runMs(20);
        assertThat(client.requests)
                .anyMatch(
                        request -> request.validator() <= 2 && request.entries().equals(entry(2)));
    }

    @Test
    void aLateNoticeShowsThatSilenceIsNoReasonToDial() {
        ManualTransport client = swamped(4);
        var _ = client.send(entry(1));
        client.runMs(1_000);
        assertThat(client.dials - 4).isBetween(1, 5);

        client.kept.getFirst().onNotice();
        client.dials = 0;
        client.runMs(20);
        var _ = client.send(entry(2));
        client.runMs(200);
        assertThat(client.dials).isZero();
    }

    private ManualTransport swamped(int connections) {
        ManualTransport client = new ManualTransport(servers.cluster, connections, 1);
        client.keeps = _ -> true;
        client.swamped = true;
        return client;
    }
}
