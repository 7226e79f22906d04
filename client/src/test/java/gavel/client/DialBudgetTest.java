package gavel.client;

import static gavel.client.ScriptedCluster.SIZE;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.api.Outlook;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a reader gets that wants a connection to every validator, again and again. */
class DialBudgetTest extends OnScriptedCluster {
    @Test
    void aQuickClusterIsDialledFreely() {
        ManualTransport client = nearTheClose(5);

        wantAll(client, 1);

        assertThat(client.dials).isEqualTo(SIZE - 5);
    }

    @Test
    void aClientThatWasToldOfALongWaitDialsOnce() {
        ManualTransport client = nearTheClose(5);
        hearOfALongWait(client);

        wantAll(client, 1);

        assertThat(client.dials).isOne();
    }

    @Test
    void itStillGetsItsFirstFiveConnections() {
        ManualTransport client = nearTheClose(1);
        hearOfALongWait(client);

        wantAll(client, 1);

        assertThat(client.dials).isGreaterThanOrEqualTo(4);
    }

    @Test
    void onceTheSignsHaveFadedItDialsFreelyAgain() {
        ManualTransport client = nearTheClose(5);
        hearOfALongWait(client);
        client.kept.getFirst().onFailure(false);

        wantAll(client, 12);

        assertThat(client.dials).isGreaterThanOrEqualTo(SIZE - 5);
    }

    @Test
    void handshakesThatNobodyAnswersAreNotRepeatedAtOnce() {
        ManualTransport client = nearTheClose(0);
        client.swamped = true;
        client.dialsTimeOut = true;
        wantAll(client, 4);
        client.dials = 0;

        wantAll(client, 30);

        assertThat(client.dials).as("against 60 with no budget").isBetween(5, 14);
    }

    private ManualTransport nearTheClose(int connections) {
        ManualTransport client = new ManualTransport(servers.cluster, connections, 1);
        client.keeps = _ -> true;
        client.expectTheClose();
        client.dials = 0;
        return client;
    }

    private void hearOfALongWait(ManualTransport client) {
        var _ = client.send(entry(1));
        client.runMs(20);
        client.kept.getFirst().onOutlook(new Outlook(2_000, 0));
        client.kept.getFirst().onNotice();
    }

    private static void wantAll(ManualTransport client, int seconds) {
        for (int step = 0; step < 5 * seconds; step++) {
            IntStream.rangeClosed(1, SIZE).forEach(client::connect);
            client.runMs(180);
        }
    }
}
