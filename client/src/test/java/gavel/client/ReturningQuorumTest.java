package gavel.client;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.clock.Times;
import gavel.protocol.api.Replies;
import gavel.protocol.api.Status;
import gavel.protocol.api.Urls;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.log.OrderReply;
import gavel.protocol.market.Capacity;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A quorum tells the log's height before it has logged the orders of an outage, and those must not outrank what is given now. */
class ReturningQuorumTest extends OnScriptedCluster {
    private static final long HEIGHT = 40;

    @Test
    void anAmendmentRanksByItsDate() {
        assertRanksByDate(exchange -> exchange.amend(Digest.ZERO, List.of(new Capacity.Level(0, 20))));
    }

    @Test
    void soDoesARevocation() {
        assertRanksByDate(exchange -> exchange.revoke("anna", servers.exchange.verifyingKey()));
    }

    private void assertRanksByDate(Function<Exchange, UrgentOrder> give) {
        servers.script = asked -> {
            switch (asked.path()) {
                case Urls.STATUS ->
                    asked.reply(new Status(servers.cluster.id(), 1, 0, Times.nowNs(), false, List.of(), 0, 0));
                case Urls.HEIGHT -> asked.reply(new Replies.Height(HEIGHT));
                case Urls.ORDERS -> asked.reply(new OrderReply(new Outcome.Repeated(), Optional.empty()));
                // A starved machine may give up on the quorum's height, and ask for this one.
                default ->
                    asked.reply(
                            asked.body().length == 0
                                    ? new Replies.LatestCommit(
                                            Optional.of(servers.commit(HEIGHT, ScriptedCluster.QUORUM)))
                                    : new Replies.Holding(true));
            }
        };
        Futures.await(give.apply(network.client().exchange(servers.exchange)).outcome());

        assertThat(servers.heard.stream().filter(asked -> asked.path().equals(Urls.ORDERS)))
                .isNotEmpty()
                .map(asked -> Wire.decode(Order.class, asked.body()))
                .allMatch(order -> order.ranksByDate() && order.height() == HEIGHT);
    }
}
