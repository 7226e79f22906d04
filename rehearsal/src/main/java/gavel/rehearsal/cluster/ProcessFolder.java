package gavel.rehearsal.cluster;

import gavel.core.host.Peer;
import gavel.node.Jvm;
import gavel.node.NodeConfig;
import gavel.node.SpareConfig;
import gavel.node.store.DataFolder;
import gavel.protocol.file.Passphrases;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Where one validator process keeps its config, its data and its log. */
public record ProcessFolder(Peer peer, Path dir) {
    static ProcessFolder under(Path work, Peer peer) {
        return new ProcessFolder(
                peer,
                work.toAbsolutePath().resolve("validator-" + peer.validator()).resolve(name(peer)));
    }

    static String name(Peer peer) {
        return peer.shard() == DataFolder.NO_SHARD ? "spare" : "shard-" + peer.shard();
    }

    boolean isSpare() {
        return peer.shard() == DataFolder.NO_SHARD;
    }

    /** A spare's fencing command confirms only a shard for which this file exists. */
    Path fenced(String shard) {
        return dir.resolve("fenced-" + shard);
    }

    void create(ClusterFolder cluster) throws IOException {
        Files.createDirectories(dir);
        int validator = peer.validator();
        if (isSpare()) {
            SpareConfig.FORMAT.write(
                    config(),
                    new SpareConfig(
                            cluster.clusterFile(validator),
                            cluster.keys(validator),
                            data(),
                            cluster.spares().get(validator - 1),
                            Optional.empty(),
                            Optional.of(NodeConfig.ANY_LOOPBACK_PORT),
                            Optional.of(List.of(
                                    "/usr/bin/env",
                                    "test",
                                    "-e",
                                    fenced("{shard}").toString())),
                            Optional.empty()));
            return;
        }
        NodeConfig.FORMAT.write(
                config(),
                new NodeConfig(
                        cluster.clusterFile(validator),
                        cluster.keys(validator),
                        data(),
                        peer.shard(),
                        Optional.empty(),
                        Optional.of(NodeConfig.ANY_LOOPBACK_PORT)));
    }

    /** Starts a JVM that writes to this process's log. */
    Process spawn(List<String> jvmFlags, List<String> mainAndArguments) throws IOException {
        return spawn(jvmFlags, mainAndArguments, log());
    }

    static Process spawn(List<String> jvmFlags, List<String> mainAndArguments, Path log) throws IOException {
        List<String> command = Jvm.validatorCommand(jvmFlags);
        command.addAll(mainAndArguments);
        return Passphrases.startWithGiven(new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile())));
    }

    /** An error that shows why the process stopped. */
    IOException stopped() throws IOException {
        List<String> lines = new String(Files.readAllBytes(log()), StandardCharsets.UTF_8)
                .lines()
                .toList();
        return new IOException("validator process " + peer + " stopped. Its log ends:\n"
                + String.join("\n", lines.subList(Math.max(0, lines.size() - 30), lines.size())));
    }

    Path config() {
        return dir.resolve("config.json");
    }

    Path data() {
        return dir.resolve("data");
    }

    Path snapshot() {
        return dir.resolve("snapshot");
    }

    public Path log() {
        return dir.resolve("validator.log");
    }
}
