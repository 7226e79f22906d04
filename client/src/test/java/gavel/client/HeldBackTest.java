package gavel.client;

import static gavel.client.ManualTransport.CLOSE_MS;
import static gavel.client.ScriptedCluster.LIARS;
import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.policy.Upkeep;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Reason;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Order;
import gavel.wire.Digest;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What a client holds back for the crowd's sake must not be held back for longer. */
class HeldBackTest extends OnScriptedCluster {
    private static final long NEXT_CLOSE_MS = CLOSE_MS + HOURS.toMillis(1);

    @Test
    void aDialThatWaitedAtOneCloseDelaysNoneAtTheNext() {
        ManualTransport client = new ManualTransport(servers.cluster, 5, 1);
        client.runMs(CLOSE_MS - 4_000 - client.nowMs());
        client.expectTheClose();
        client.routes.budget().onSlowSign();
        client.runMs(4_100);
        IntStream.rangeClosed(1, 5).forEach(client.routes::onReceiving);
        client.dials = 0;
        client.connect(6);
        assertThat(client.dials).isZero();

        client.runMs(NEXT_CLOSE_MS - 4_000 - client.nowMs());
        new Upkeep(client.routes, 0).expect(MILLISECONDS.toNanos(NEXT_CLOSE_MS));
        IntStream.rangeClosed(1, 5).forEach(client::connect);
        client.runMs(1_000);
        client.routes.budget().onSlowSign();
        client.dials = 0;
        client.connect(7);

        assertThat(client.dials).isOne();
    }

    /** Liars sit on the bid. The others are slow, and refuse its copies. It must try one again in the last 1.5 s. */
    @Test
    void refusalsInAnOutageDoNotOutlastIt() {
        assertThat(LongStream.rangeClosed(1, 20).filter(seed -> !getsInAfterAnOutage(seed)))
                .isEmpty();
    }

    private boolean getsInAfterAnOutage(long seed) {
        long endMs = CLOSE_MS - 1_500;
        ManualTransport client = new ManualTransport(servers.cluster, LIARS + 2, seed);
        client.runMs(CLOSE_MS - 7_000 - client.nowMs());
        client.expectTheClose();
        client.script = request -> Answers.all(request.entries().count(), new Answers.Refused(Reason.BUSY, 100));
        client.keeps = request -> {
            client.routes.budget().onSlowSign();
            boolean sits = request.validator() <= LIARS;
            if (sits) {
                var _ = client.after(0, () -> client.kept.removeFirst().onNotice());
            }
            return sits;
        };
        var _ = client.send(entry(1));
        client.runMs(6_900);
        return client.requests.stream().anyMatch(request -> request.validator() > LIARS && request.atMs() > endMs);
    }

    /** At 200 ms each, the liars' refusals take 4 s. Gaps that doubled would make that over 30 s. */
    @Test
    void liarsThatSayTheyAreBusyDoNotSlowAnOrdersWaitForTheQuorum() throws InterruptedException {
        CountDownLatch refusals = new CountDownLatch(20);
        servers.script = asked -> {
            if (asked.turn() < LIARS) {
                asked.fail(503, "busy");
                refusals.countDown();
            } else {
                asked.send(503, new byte[0], true);
            }
        };
        Instruction cancel = new Instruction.Cancel(Digest.ZERO, "storm");
        Order order = Order.sign(servers.cluster, servers.exchange, 0, new Order.After(0, cancel));

        var outcome = new Orders(network.client()).send(order);

        assertThat(refusals.await(25, TimeUnit.SECONDS)).isTrue();
        outcome.cancel(false);
    }
}
