package gavel.cli;

import gavel.client.Network;
import gavel.protocol.file.DurableFiles;
import gavel.protocol.file.Passphrases;
import gavel.protocol.file.Presence;
import gavel.rehearsal.Practice;
import gavel.rehearsal.cluster.EmbeddedCluster;
import gavel.rehearsal.cluster.ScratchFolder;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/**
 * Most of a cold bid's time goes in loading classes. This has the JVM record them during some real bids, in the
 * ahead-of-time cache that the launcher passes to later commands.
 */
@Command(
        name = "prepare",
        description = "Make the trader's commands start faster, by placing some bids on a private cluster inside this "
                + "process. 'account create' does it for you; do it again after upgrading gavel or Java.",
        footer = "  gavel prepare")
final class PrepareCommand extends Action {
    /** What the JVM records. Its arguments are the options for the cluster and the account, a file of bids, another lot, and the option for the auction. */
    static final class Training {
        private Training() {}

        public static void main(String[] args) {
            List<List<String>> commands = List.of(
                    List.of("place", args[3], "1000.50", "--deposit=5000.00", "--line=1", "--json", args[4]),
                    List.of("replace", args[3], "1100", "--allow=deposit"),
                    List.of("send", args[2]),
                    List.of("replace", "--file", args[2]),
                    List.of("withdraw", "--file", args[2]),
                    List.of("set", args[2]),
                    List.of("put", args[3], "1200"),
                    List.of("list"));
            int worst = 0;
            for (List<String> words : commands) {
                List<String> line = new ArrayList<>(List.of("bid", args[0], args[1]));
                line.addAll(1, words);
                worst = Math.max(worst, Gavel.run(line.toArray(String[]::new)));
            }
            System.exit(worst);
        }
    }

    @Override
    protected Exit run() throws Exception {
        String named = System.getProperty("gavel.cache");
        if (named == null) {
            throw new Failure(Exit.BAD_INPUT, "only the launcher knows where the cache goes: use bin/gavel");
        }
        // Its keys are thrown away, and a passphrase in a pipe must be left for the command that follows.
        System.setProperty(Passphrases.PROPERTY, "");
        Path cache = Path.of(named);
        DurableFiles.createFolder(DurableFiles.parent(cache));
        note("Preparing gavel to start quickly. This happens once, and takes some seconds...");
        try (ScratchFolder scratch = new ScratchFolder(DurableFiles.parent(cache));
                // Fewer than three votes would not be checked together, as a real cluster's are.
                EmbeddedCluster cluster = new EmbeddedCluster(scratch.dir(), 3, 3);
                Network network = new Network(cluster.folder().cluster())) {
            Practice practice = Practice.open(network.client(), cluster.folder());
            Path draft = scratch.dir().resolve("cache");
            Path file = Files.writeString(
                    scratch.dir().resolve("bids.csv"),
                    "lot,amount\n" + practice.listing().lots().getFirst().name() + ",1234.50\n");
            // The launcher puts it first on the class path of a command that uses the cache.
            Path parser = Path.of(named + ".jar");
            Path jar = scratch.dir().resolve("parser.jar");
            CacheableJar.write(
                    Path.of(CommandLine.class
                            .getProtectionDomain()
                            .getCodeSource()
                            .getLocation()
                            .toURI()),
                    jar);
            Files.move(jar, parser, StandardCopyOption.ATOMIC_MOVE);
            record(
                    draft,
                    parser + File.pathSeparator + System.getProperty("java.class.path"),
                    List.of(
                            "--cluster=" + cluster.folder().clusterFile(),
                            "--account=" + practice.account().path(),
                            file.toString(),
                            practice.listing().lots().getLast().name(),
                            "--auction=" + practice.listing().name()));
            Files.move(draft, cache, StandardCopyOption.ATOMIC_MOVE);
        }
        print(Map.of("cache", cache), out -> out.println("Wrote " + cache + "."));
        return Exit.OK;
    }

    private static void record(Path cache, String classPath, List<String> arguments)
            throws IOException, InterruptedException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        // Without the optimising compiler the Vector API stays unloaded, and a cache cannot hold its classes.
        command.add("-XX:TieredStopAtLevel=1");
        command.add("-D" + Passphrases.PROPERTY + "=");
        command.addAll(List.of("-XX:AOTCacheOutput=" + cache, "-cp", classPath, Training.class.getName()));
        command.addAll(arguments);
        Process jvm = new ProcessBuilder(command).redirectErrorStream(true).start();
        List<String> output = jvm.inputReader().lines().toList();
        if (jvm.waitFor() != 0 || !Presence.exists(cache)) {
            throw new Failure(
                    Exit.FAILED, "this Java made no cache, so commands start more slowly: " + output.getLast());
        }
    }
}
