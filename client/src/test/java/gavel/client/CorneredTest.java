package gavel.client;

import static gavel.client.ManualTransport.CLOSE_MS;
import static gavel.client.ScriptedCluster.LIARS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.policy.Errands;
import gavel.protocol.api.Outlook;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** All of a client's connections are to liars that take its bid, tell of an endless wait, and name every honest validator as a laggard. */
class CorneredTest extends OnScriptedCluster {
    @Test
    void aBidOfTheLastTwoSecondsReachesAnHonestValidator() {
        long reached = LongStream.rangeClosed(1, 20).filter(this::reachesOne).count();

        assertThat(reached).as("one of the eight others is a liar too").isGreaterThanOrEqualTo(15);
    }

    private boolean reachesOne(long seed) {
        ManualTransport client = new ManualTransport(servers.cluster, LIARS - 1, seed);
        client.keeps = _ -> {
            var _ = client.after(0, () -> {
                Errands.Listener listener = client.kept.removeFirst();
                listener.onOutlook(new Outlook(Integer.MAX_VALUE, -1 << LIARS));
                listener.onNotice();
            });
            return true;
        };
        client.runMs(CLOSE_MS - 1_900 - client.nowMs());
        client.expectTheClose();
        var _ = client.send(entry(1));
        client.runMs(1_750);
        int dials = client.dials - (LIARS - 1);
        return client.requests.stream()
                .map(ManualTransport.Request::validator)
                .distinct()
                .limit(LIARS - 1 + dials)
                .anyMatch(validator -> validator > LIARS);
    }
}
