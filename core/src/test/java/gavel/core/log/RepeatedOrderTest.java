package gavel.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.LogNet;
import gavel.core.TestCluster;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.wire.Wire;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RepeatedOrderTest {
    private static final int ATTEMPTS = 8;

    private final Market market = new Market(TestCluster.of(4, 3, 1));
    private final LogNet net = new LogNet(market.keys);
    private final List<Outcome> said = new ArrayList<>();

    @Test
    void anOrderThatIsSentAgainWhileItWaitsIsKeptOnce() {
        byte[] body = Wire.encode(market.order(market.list("day")));
        List<WeakReference<Order>> copies =
                Stream.generate(() -> send(body)).limit(ATTEMPTS).toList();

        System.gc();

        assertThat(copies).filteredOn(copy -> !copy.refersTo(null)).hasSize(1);
        net.msUntil(() -> said.size() == ATTEMPTS);
        assertThat(said).hasOnlyElementsOfType(Outcome.Listed.class);
    }

    private WeakReference<Order> send(byte[] body) {
        Order order = Wire.decode(Order.class, body);
        net.log(1).order(market.keys.verified(order), reply -> said.add(reply.outcome()));
        return new WeakReference<>(order);
    }
}
