package gavel.cli.validator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.clock.Times;
import gavel.node.NodeConfig;
import gavel.node.Release;
import gavel.node.keys.KeyFolder;
import gavel.node.net.Site;
import gavel.node.port.HttpsServer;
import gavel.node.watch.Health;
import gavel.node.watch.Probe;
import gavel.protocol.Cluster;
import gavel.protocol.api.Status;
import gavel.protocol.api.Urls;
import gavel.protocol.file.Json;
import gavel.wire.Wire;
import io.vertx.core.buffer.Buffer;
import io.vertx.ext.web.RoutingContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The third validator runs an earlier release, and calls itself ready. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LeftBehindTest {
    private static final List<String> MEMBERS = List.of("a", "b", "c");
    private static final int OLD_PROTOCOL = 6;

    @Test
    void aValidatorOfAnotherReleaseDoesNotCountAsReady(@TempDir Path folder) throws Exception {
        try (Administrator admin = new Administrator(folder)) {
            String exchange = admin.ok("exchange create-key @exchange.key").strip();
            MEMBERS.forEach(name -> admin.init(1, name, 1, ""));
            Cluster cluster = admin.holdCeremony(1, MEMBERS, "--threshold 2 --name grid --exchange " + exchange);
            admin.start("1/a/validator-0.json", "1/b/validator-0.json");
            Files.writeString(folder.resolve("anna.csv"), admin.ok("account create anna --dir @anna"));
            admin.ok("exchange enrol @anna.csv --key @exchange.key --cluster @1/a/cluster.json");
            NodeConfig config = NodeConfig.read(folder.resolve("1/c/validator-0.json"));
            KeyFolder keys = KeyFolder.open(config.keys());
            Site site =
                    new Site(cluster.roster(), config.peerIn(cluster, keys), keys.tls(), cluster.id(), config.listen());
            Health health = asOfTheOldRelease(((Probe.Answered) Probe.ask(cluster, 1, 0)).health());
            try (HttpsServer third = new HttpsServer(site)) {
                third.listen(
                        router -> {
                            router.get("/health").handler(request -> reply(request, health));
                            router.get(Urls.STATUS).handler(request -> reply(request, status(cluster)));
                        },
                        request -> request.reply(Wire.encode(status(cluster))));

                assertThat(admin.gavel("validator doctor @1/a/validator-0.json").text())
                        .contains("1 of 2 others are ready", "spoken by c; install the same release");
                assertThat(admin.gavel("exchange ready --cluster @1/a/cluster.json")
                                .text())
                        .contains("on release 5.0.0, not " + Release.VERSION);
            }
        }
    }

    private static Health asOfTheOldRelease(Health peer) {
        List<Health.Neighbour> others = Stream.of(1, 2)
                .map(other -> new Health.Neighbour(other, true, true, Optional.empty()))
                .toList();
        return new Health(
                "5.0.0",
                OLD_PROTOCOL,
                peer.cluster(),
                3,
                0,
                true,
                Optional.empty(),
                Optional.empty(),
                false,
                Optional.empty(),
                false,
                false,
                List.of(),
                Optional.of(true),
                peer.warmth(),
                peer.capacity(),
                MEMBERS.size(),
                peer.quorum(),
                0,
                0,
                others);
    }

    private static Status status(Cluster cluster) {
        return new Status(cluster.id(), 3, 0, Times.nowNs(), true, List.of(1, 2, 3), 1, 0);
    }

    private static void reply(RoutingContext request, Object body) {
        var _ = request.response().end(Buffer.buffer(Json.encode(body)));
    }
}
