package gavel.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Bidding;
import gavel.client.Client;
import gavel.client.Fate;
import gavel.client.FoundEntries;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.clock.Times;
import gavel.core.host.Host;
import gavel.crypto.sign.SigningKey;
import gavel.node.LocalRoster;
import gavel.node.Node;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.ledger.Instruction;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three real processes of four, whose clocks are moved once an auction is listed. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WrongClocksTest {
    private static final int QUORUM = 3;
    private static final SigningKey ANNA = SigningKey.generate(new SecureRandom());

    private final AtomicLongArray aheadNs = new AtomicLongArray(QUORUM + 1);
    private final List<Node> nodes = new ArrayList<>();
    private Network network;
    private AuctionInfo day;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        LocalRoster roster = LocalRoster.create(folder, 4, QUORUM, 1);
        Cluster cluster = roster.holdCeremony();
        for (int validator : IntStream.rangeClosed(1, QUORUM).toArray()) {
            nodes.add(Node.start(roster.config(validator), host -> moved(host, validator), (_, _) -> true));
        }
        network = new Network(cluster);
        var exchange = network.client().exchange(LocalRoster.EXCHANGE);
        exchange.order(new Instruction.Enrol(
                        List.of(new Instruction.Enrolment("anna", ANNA.verifyingKey(), Optional.empty()))))
                .join();
        long closeNs = Times.nowNs() + Duration.ofDays(1).toNanos();
        exchange.list(new Listing("day", closeNs, List.of(Listing.Lot.named("north"))), List.of(Money.ZERO))
                .join();
        day = network.client().reader().auction("day").join();
    }

    @AfterEach
    void stop() {
        network.close();
        nodes.forEach(Node::close);
    }

    @ParameterizedTest
    @ValueSource(ints = {-5, 5})
    void aMachineThatIsHoursWrongReadsAndDatesByTheValidatorsTime(int hours) {
        Duration ahead = Duration.ofHours(hours);
        IntStream.rangeClosed(1, QUORUM).forEach(validator -> aheadNs.set(validator, ahead.toNanos()));
        assertThat(Futures.await(network.client().reader().account("anna", ANNA))
                        .admissions())
                .hasSize(1);
        assertThat(Futures.await(network.client().exchange(LocalRoster.EXCHANGE).payouts(Optional.empty())))
                .isEmpty();

        Bidding bidding = network.client().bidding(day.id(), day.closeNs(), 0);
        Revision revision = bidding.revision().join();
        long byOwnClock = Revision.at(Times.nowNs()).value();
        assertThat(Math.round((revision.value() - byOwnClock) / 3_600_000.0)).isEqualTo(hours);
        Entries entry = bidding.sealer()
                .seal(
                        List.of(Sealer.Value.withdrawal(
                                new Sealer.Bidder(ANNA, 0), 0, Line.FIRST, revision, Entries.NO_MARK)),
                        new SecureRandom());
        assertThat(bidding.send(entry).getFirst().join()).isInstanceOf(Fate.Acknowledged.class);

        Client bare = network.client();
        assertThat(read(bare).entries()).isEqualTo(entry);
        assertThat(bare.clock().strays()).isEmpty();
    }

    @Test
    void oneValidatorsWrongClockStopsNoReadAndIsNamed() {
        aheadNs.set(2, -Duration.ofHours(1).toNanos());
        Client client = network.client();
        assertThat(Futures.await(client.reader().account("anna", ANNA)).admissions())
                .hasSize(1);
        assertThat(Duration.ofNanos(read(client).timeNs().orElseThrow() - Times.nowNs())
                        .abs())
                .isLessThan(Duration.ofMinutes(30));
        assertThat(client.clock().strays().orElseThrow()).matches("validator 2's clock is 3,... s behind the others'");
    }

    private FoundEntries read(Client client) {
        return client.reader()
                .entries(day, "anna", ANNA, List.of(), Futures.PATIENCE)
                .join()
                .complete();
    }

    private Host moved(Host real, int validator) {
        return (Host) Proxy.newProxyInstance(
                Host.class.getClassLoader(),
                new Class<?>[] {Host.class},
                (_, method, arguments) -> method.getName().equals("wallNs")
                        ? (Object) (real.wallNs() + aheadNs.get(validator))
                        : method.invoke(real, arguments));
    }
}
