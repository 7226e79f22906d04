package gavel.client;

import static gavel.client.ManualTransport.CLOSE_MS;
import static gavel.client.ScriptedCluster.SIZE;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.policy.Delivery;
import gavel.client.policy.Errands;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Money;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.wire.Digest;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A copy can take room in the shard, so many entries are copied only when the wait may cost them the close. */
class BurstCopiesTest extends OnScriptedCluster {
    @ParameterizedTest
    @CsvSource({"35000, false, 1000, 1300", "35000, true, 1000, 1300", "5000, false, 0, 300", "5000, true, 0, 300"})
    void aBurstWaitsASecondForASlowValidatorUnlessTheCloseIsNear(
            long leftMs, boolean noticed, long leastMs, long mostMs) {
        ManualTransport client = new ManualTransport(servers.cluster, SIZE, 1);
        client.keeps = _ -> true;
        client.runMs(CLOSE_MS - leftMs - client.nowMs());
        Random random = new Random(1);
        Sealer.Bidder bidder = new Sealer.Bidder(SigningKey.generate(random), 0);
        Supplier<Sealer.Value> draft =
                () -> Sealer.Value.onNewLine(bidder, 0, Revision.EARLIEST, new Money(5), new Money(9), random);

        client.sendTogether(new Sealer(servers.cluster, Digest.ZERO)
                .seal(Stream.generate(draft).limit(Delivery.BURST).toList(), random));
        client.runMs(20);
        if (noticed) {
            client.kept.forEach(Errands.Listener::onNotice);
        }
        client.runMs(mostMs);

        assertThat(client.requests).hasSizeGreaterThan(1);
        assertThat(client.requests.get(1).atMs() - client.requests.getFirst().atMs())
                .isBetween(leastMs, mostMs);
    }
}
