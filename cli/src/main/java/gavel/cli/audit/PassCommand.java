package gavel.cli.audit;

import gavel.cli.Action;
import gavel.cli.ClusterOption;
import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.clock.Times;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.api.Pass;
import gavel.protocol.file.FileFormat;
import gavel.protocol.file.KeyFile;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "pass",
        description = {
            "For the exchange: let an auditor start an export, without handing over the key.",
            "For 5 minutes the pass lets its holder read the log and the balances. It can change nothing."
        },
        footer = "  gavel audit pass --key exchange.key --out auditor.pass")
final class PassCommand extends Action {
    static final FileFormat<Pass> FORMAT = new FileFormat<>("pass", 1, Pass.class, true);

    @Option(names = "--key", required = true, paramLabel = "FILE", description = "The exchange's key file.")
    private Path key;

    @Option(names = "--out", required = true, paramLabel = "FILE", description = "A new file.")
    private Path out;

    @Mixin
    private ClusterOption cluster;

    /** The roster's key needs no network. */
    private static SigningKey exchangeKey(Cluster cluster, Path keyFile) {
        SigningKey exchange = KeyFile.read(keyFile);
        if (!exchange.verifyingKey().equals(cluster.roster().exchange())) {
            try (Network network = new Network(cluster)) {
                if (!Futures.await(network.client().orders().keys(Optional.empty()))
                        .mayRead(exchange.verifyingKey())) {
                    throw new Failure(Exit.BAD_INPUT, keyFile + " is not a working key of this cluster's exchange");
                }
            }
        }
        return exchange;
    }

    @Override
    protected Exit run() {
        Cluster known = cluster.read();
        Pass pass = Pass.sign(known, exchangeKey(known, key), Times.nowNs());
        FORMAT.write(out, pass);
        String until = Instant.ofEpochSecond(
                        Duration.ofNanos(pass.timeNs()).plus(Pass.LIFE).toSeconds())
                .toString();
        print(Map.of("until", until), text -> text.printf("Wrote %s. It works until %s.%n", out, until));
        return Exit.OK;
    }
}
