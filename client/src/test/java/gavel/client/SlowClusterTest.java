package gavel.client;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.api.Answers;
import gavel.protocol.api.Outlook;
import gavel.protocol.api.Reason;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A client that is connected leaves a slow cluster's handshakes to newcomers. Every time here is simulated. */
class SlowClusterTest extends OnScriptedCluster {
    enum Trouble {
        SILENT,
        BUSY,
        HELD
    }

    /** Each span is as long as all before it together. */
    @ParameterizedTest
    @EnumSource
    void theLongerItsBidsWaitTheLessAClientSends(Trouble trouble) {
        for (int seed = 0; seed < 10; seed++) {
            ManualTransport client = new ManualTransport(servers.cluster, 5, seed);
            client.expectTheClose();
            client.swamped = trouble == Trouble.SILENT;
            client.script = request -> Answers.all(request.entries().count(), new Answers.Refused(Reason.BUSY, 100));
            client.keeps = request -> trouble != Trouble.BUSY && request.withinNs() == 0;
            for (int bid = 0; bid < 50; bid++) {
                var _ = client.send(entry(bid));
                client.runMs(20);
                if (trouble == Trouble.HELD) {
                    client.kept.getLast().onNotice();
                }
            }
            client.runMs(1_000);
            for (int seconds = 2; seconds <= 16; seconds *= 2) {
                client.requests.clear();
                client.pings = 0;
                client.dials = 0;
                client.runMs(1_000L * seconds);
                assertThat(client.requests.size() + client.pings + client.dials)
                        .as("in %d s, with seed %d", seconds, seed)
                        .isLessThanOrEqualTo(6 + 3 * seconds);
            }
        }
    }

    @Test
    void crashesCostABidOneRoundTripAndNoHandshakeAtTheClose() {
        ManualTransport client = new ManualTransport(servers.cluster, 5, 1);
        client.keeps = _ -> true;
        client.expectTheClose();
        client.runMs(ManualTransport.CLOSE_MS - 1_900 - client.nowMs());
        client.dials = 0;
        var _ = client.send(entry(1));
        client.runMs(10);
        client.routes.onEnded(client.requests.getFirst().validator());
        client.kept.getFirst().onFailure(true);
        client.runMs(10);
        assertThat(client.requests).hasSize(2);

        client.kept.getLast().onOutlook(new Outlook(600, 0));
        client.kept.getLast().onNotice();
        client.swamped = true;
        client.runMs(4_000);
        assertThat(client.dials).isZero();
    }

    @Test
    void aClientWhoseConnectionsHaveAllCrashedOrFallenSilentStillDials() {
        ManualTransport client = new ManualTransport(servers.cluster, 5, 1);
        client.keeps = _ -> true;
        client.runMs(ManualTransport.CLOSE_MS - 1_900 - client.nowMs());
        client.expectTheClose();
        client.swamped = true;
        client.routes.onEnded(1);
        client.dials = 0;

        var _ = client.send(entry(1));
        client.runMs(400);

        assertThat(client.dials).isBetween(1, 2);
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
