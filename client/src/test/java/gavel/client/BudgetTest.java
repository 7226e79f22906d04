package gavel.client;

import static gavel.client.ManualTransport.CLOSE_MS;
import static gavel.client.ScriptedCluster.SIZE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.policy.Budget.Use;
import gavel.client.policy.Errands;
import gavel.client.policy.ReadPace;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Outlook;
import gavel.protocol.api.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A client with five connections, to validators whose receipts take 3 s, and that say so. Every time here is simulated. */
class BudgetTest extends OnScriptedCluster {
    private static final int WAIT_MS = 3_000;

    private ManualTransport client;

    @Test
    void manyBidsShareOneCopyForEachConnection() {
        beginAt(-1_900);
        for (int bid = 0; bid < 15; bid++) {
            var _ = client.send(entry(bid));
            client.runMs(100);
        }
        client.runMs(2_000);

        assertThat(client.requests).hasSizeLessThanOrEqualTo(15 + 1 + 4);
        assertThat(client.routes.budget().count(Use.COPY)).isBetween(1L, 4L);
    }

    @Test
    void connectionsThatHaveJustBrokenAreNotAllReplaced() {
        beginAt(-10_000);
        IntStream.rangeClosed(1, 3).forEach(client.routes::onEnded);
        var _ = client.send(entry(1));
        client.runMs(100);

        IntStream.rangeClosed(6, SIZE).forEach(client::connect);

        assertThat(client.dials).isOne();
    }

    @Test
    void aReadWaitsForWhatPingsHaveSpent() {
        beginAt(-10_000);
        var _ = client.send(entry(1));
        client.runMs(100);
        long pings = IntStream.range(0, 10)
                .filter(_ -> client.routes.budget().take(Use.PING))
                .count();
        long askedMs = client.nowMs();
        List<Long> waitsMs = new ArrayList<>();

        var _ = new ReadPace(client.routes)
                .further(ReadPace.Why.NO_WORD, 0, () -> waitsMs.add(client.nowMs() - askedMs));
        client.runMs(2_000);

        assertThat(pings).isBetween(1L, 4L);
        assertThat(waitsMs).singleElement().matches(ms -> ms > 250 && ms <= 500);
    }

    private void beginAt(long fromCloseMs) {
        client = new ManualTransport(servers.cluster, 5, 1);
        client.runMs(CLOSE_MS + fromCloseMs - client.nowMs());
        client.expectTheClose();
        IntStream.rangeClosed(1, 5).forEach(client.routes::onReceiving);
        client.dials = 0;
        client.keeps = request -> {
            var _ = client.after(0, () -> serve(request, client.kept.removeFirst()));
            return true;
        };
    }

    private void serve(ManualTransport.Request request, Errands.Listener listener) {
        if (request.withinNs() > 0 && request.withinNs() < MILLISECONDS.toNanos(WAIT_MS)) {
            listener.onAnswers(Answers.all(request.entries().count(), new Answers.Refused(Reason.BUSY, 100)));
        } else {
            listener.onOutlook(new Outlook(WAIT_MS, 0));
            listener.onNotice();
        }
    }
}
