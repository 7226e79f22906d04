package gavel.cli.rehearsal;

import gavel.cli.Action;
import gavel.cli.Exit;
import gavel.cli.Gavel;
import gavel.node.web.Board;
import gavel.protocol.file.Presence;
import gavel.rehearsal.Demo;
import gavel.rehearsal.Practice;
import gavel.rehearsal.cluster.Addresses;
import gavel.rehearsal.cluster.ClusterFolder;
import gavel.rehearsal.cluster.JvmSizing;
import gavel.rehearsal.cluster.ScratchFolder;
import gavel.rehearsal.cluster.StandingCluster;
import gavel.rehearsal.cluster.Supervisor;
import gavel.rehearsal.load.Observer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "demo",
        description = "Start validators on this machine, hold the key ceremony and a small auction, and stop them.",
        footer = "  gavel demo --keep")
public final class DemoCommand extends Action {
    /** Every validator checks every other's votes, so their work grows with the square of their number. */
    private static final int CORES_FOR_ALL = 8;

    private static final int FEW = 4;

    @Option(names = "--keep", description = "Leave the cluster up, in --dir, with a board and a desk to bid at.")
    private boolean keep;

    @Mixin
    private ClusterCommand.Place place = new ClusterCommand.Place();

    @Mixin
    private ClusterSize size = new ClusterSize();

    @Spec
    private CommandSpec command;

    @Override
    protected Exit run() throws Exception {
        if (!command.commandLine().getParseResult().hasMatchedOption("--validators")
                && !command.commandLine().getParseResult().hasMatchedOption("--threshold")
                && Runtime.getRuntime().availableProcessors() < CORES_FOR_ALL) {
            say("%d validators on one machine need %d cores, so this demo has %d."
                    .formatted(size.validators, CORES_FOR_ALL, FEW));
            size.validators = FEW;
        }
        if (keep) {
            StandingCluster standing = place.up(size, 1, this::say);
            ClusterFolder folder = standing.folder();
            try (Observer observer = new Observer(folder.cluster())) {
                auction(folder, observer);
                Practice practice = Practice.open(observer.client(), folder);
                String desk = standing.openDesk(List.of(
                        Gavel.class.getName(),
                        "desk",
                        "--cluster=" + folder.clusterFile(),
                        "--account=" + practice.account().path()));
                say(nextSteps(folder, practice, desk));
            }
            return Exit.OK;
        }
        try (ScratchFolder scratch = new ScratchFolder(Path.of(System.getProperty("java.io.tmpdir")))) {
            ClusterFolder folder =
                    ClusterFolder.create(scratch.dir(), size.validators, size.threshold(), 1, Addresses.loopback());
            try (Supervisor supervisor = new Supervisor(folder, folder.processes(_ -> true), JvmSizing.smallest())) {
                say("Starting " + size.validators + " validator processes, which make one key together...");
                supervisor.start();
                supervisor.await("the ceremony", () -> Presence.exists(folder.clusterFile()));
                try (Observer observer = new Observer(folder.cluster())) {
                    supervisor.await("the validators", observer::allReady);
                    auction(folder, observer);
                }
            }
        }
        say("Stopped every validator. To bid on a cluster yourself: ./gavel demo --keep");
        return Exit.OK;
    }

    private void auction(ClusterFolder folder, Observer observer) {
        say("Each validator holds one share of the key. No machine has the key, and opening takes %d shares."
                .formatted(folder.cluster().quorum()));
        print(Map.of("lots", new Demo(observer, folder.exchange(), this::say).run()), _ -> {});
    }

    private String nextSteps(ClusterFolder folder, Practice practice, String desk) {
        return """

                The cluster is still up, with a funded account for you and an auction that closes in %d minutes.

                  The board: %s  (your browser will warn that its certificate is self-signed)
                  The desk:  %s

                Or bid from here:

                  export GAVEL_CLUSTER=%s GAVEL_ACCOUNT=%s GAVEL_EXCHANGE_KEY=%s
                  ./gavel auction lots
                  ./gavel bid place north 1234.50 --auction %s
                  ./gavel bid list
                  ./gavel auction results --wait

                Stop it with: ./gavel cluster down --dir %s""".formatted(
                        Practice.BIDDING.toMinutes(),
                        Board.address(folder.cluster(), 1),
                        desk,
                        quoted(folder.clusterFile()),
                        quoted(practice.account().path()),
                        quoted(folder.exchangeKeyFile()),
                        practice.listing().name(),
                        quoted(place.dir));
    }

    private static String quoted(Path path) {
        return "'" + path.toString().replace("'", "'\\''") + "'";
    }

    private void say(String line) {
        if (json()) {
            note(line);
        } else {
            out().println(line);
            out().flush();
        }
    }
}
