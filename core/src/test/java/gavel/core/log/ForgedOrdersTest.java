package gavel.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.LogNet;
import gavel.core.TestCluster;
import gavel.core.host.Peer;
import gavel.core.host.Store;
import gavel.core.host.Table;
import gavel.core.message.LogMessage;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.ledger.Draft;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Role;
import gavel.protocol.log.Body;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A key that may only read signs a cancellation, and names the root beside itself with a signature that is not the root's. */
class ForgedOrdersTest {
    private final Market market = new Market(TestCluster.of(4, 3, 1));
    private final LogNet net = new LogNet(market.keys);
    private final SigningKey reader = SigningKey.generate(new Random(1));
    private final Draft own =
            market.draft(2, new Instruction.Cancel(market.id("day"), "Forged")).signedBy(reader);
    private final Order forged = own.with(
                    List.of(new Draft.Approval(market.keys.exchange().verifyingKey(), reader.sign(Digest.ZERO))))
            .order();

    @BeforeEach
    void grantAndList() {
        net.log(1).submit(market.order(new Instruction.GrantKey("reader", reader.verifyingKey(), List.of(Role.READ))));
        net.msUntilHeight(1);
        net.log(1).submit(market.order(market.list("day")));
        net.msUntilHeight(2);
        assertThat(net.log(1).ledger().wants(forged)).isTrue();
    }

    @Test
    void noWayIntoTheLogTakesIt() {
        assertThat(Verified.check(market.cluster, forged)).isEmpty();
        net.logs().forEach(log -> {
            log.submit(forged);
            log.onMessage(new Peer(4, 0), new LogMessage.Submit(forged));
        });
        net.runMs(20_000);
        assertTheAuctionCloses();
    }

    @Test
    void oneThatAnEarlierReleaseStoredIsDroppedAtTheStart() {
        Table<Order> held = new Table<>("log-cancellation", Order.class);
        Digest signers =
                new Domain("held-signers").hash(forged.keys(market.cluster).toArray());
        Body proposed = new Body(List.of(forged));
        for (int validator = 1; validator <= 4; validator++) {
            Store store = net.node(validator, 0).host().store();
            held.put(store, forged, forged.subject(), signers);
            new Table<>("log-candidate", Body.class).put(store, proposed, proposed.digest());
            store.afterSync(() -> {});
            net.runMs(100);
            net.kill(validator, 0);
        }
        net.start(1, 2, 3, 4);
        assertThat(new Candidates(net.node(1, 0).self()).isForged(proposed.digest()))
                .isTrue();
        net.runMs(20_000);
        assertTheAuctionCloses();
        held.scan(net.node(1, 0).host().store(), left -> assertThat(left).isNull());
    }

    private void assertTheAuctionCloses() {
        net.logs().forEach(log -> log.submit(market.close("day", 0)));
        net.msUntilHeight(3);
        assertThat(net.log(1).ledger().auction(market.id("day")).flatMap(day -> day.cut(0)))
                .isPresent();
    }
}
