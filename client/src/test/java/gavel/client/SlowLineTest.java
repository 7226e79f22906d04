package gavel.client;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.ScriptedCluster.Asked;
import gavel.protocol.Listing;
import gavel.wire.Wire;
import io.netty.handler.traffic.ChannelTrafficShapingHandler;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A reader whose line needs five seconds for one reply. Every further copy that it asks for would share that line. */
class SlowLineTest extends OnScriptedCluster {
    private static final int SECONDS = 5;
    private static final Listing LISTING = new Listing(
            "day",
            1,
            IntStream.range(0, 40_000)
                    .mapToObj(lot -> Listing.Lot.named("DE-FR-2027-03-01-" + lot))
                    .toList());

    @Test
    @ExpectedToFail(
            value = "it asks another validator every 600 ms, though the reply is arriving",
            withExceptions = AssertionError.class)
    void aReplyThatKeepsArrivingIsAskedOfNoMoreThanIncludeAnHonestValidator() {
        byte[] body = Wire.encode(LISTING);
        servers.script = asked -> trickle(asked, body);

        assertThat(network.client()
                        .reader()
                        .listing(LISTING.id(servers.cluster))
                        .join())
                .isEqualTo(LISTING);
        assertThat(servers.validatorsAsked()).hasSizeLessThanOrEqualTo(ScriptedCluster.LIARS + 1);
    }

    private static void trickle(Asked asked, byte[] body) {
        asked.channel().pipeline().addFirst(new ChannelTrafficShapingHandler(body.length / SECONDS, 0));
        asked.send(200, body);
    }
}
