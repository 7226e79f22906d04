package gavel.node.keys;

import static gavel.node.LocalRoster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import gavel.crypto.dkg.Ceremony;
import gavel.crypto.dkg.Outcome;
import gavel.node.LocalRoster;
import gavel.node.Node;
import gavel.node.NodeConfig;
import gavel.node.store.DataFolder;
import gavel.protocol.Cluster;
import gavel.protocol.Roster;
import gavel.protocol.file.ClusterFile;
import gavel.protocol.file.Json;
import gavel.wire.Digest;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(90)
class KeyCeremonyTest {
    @TempDir
    Path folder;

    @Test
    void waitsForALateStarterAndSurvivesARestart() throws Exception {
        LocalRoster local = LocalRoster.create(folder, 3, 2, 1);
        var first = local.joinCeremony(1);
        Queue<String> progress = new ConcurrentLinkedQueue<>();
        Thread second = Thread.ofPlatform()
                .start(() -> assertThatThrownBy(() -> KeyCeremony.run(local.config(2), local.roster(), progress::add))
                        .isInstanceOf(InterruptedException.class));
        await("only v3 is missing", () -> progress.stream().anyMatch(line -> line.startsWith("waiting for v3")));
        second.interrupt();
        second.join();

        for (var rest : List.of(local.joinCeremony(2), local.joinCeremony(3))) {
            assertThat(rest.get().id()).isEqualTo(first.get().id());
        }
        for (int validator = 1; validator <= 3; validator++) {
            Cluster cluster = ClusterFile.read(local.config(validator).cluster());
            Path keys = local.config(validator).keys();
            assertThat(cluster.id()).isEqualTo(first.get().id());
            assertThat(KeyFolder.open(keys).share(cluster).validator()).isEqualTo(validator);
            assertThat(Arrays.stream(keys.toFile().listFiles()).map(File::getName))
                    .noneMatch(name -> name.startsWith("ceremony"));
        }
    }

    @Test
    void aLostDiskGetsNoSecondGenesis() throws Exception {
        LocalRoster local = LocalRoster.create(folder, 2, 2, 1);
        Cluster cluster = local.holdCeremony();
        Files.move(local.config(1).data(), folder.resolve("lost"));

        assertThat(local.holdCeremony().id()).isEqualTo(cluster.id());
        assertThat(Node.genesis(local.config(1))).isFalse();
        assertThat(local.config(1).data()).doesNotExist();
    }

    @Test
    void aStoreThatHasRunOrIsDamagedGetsNoGenesis() throws Exception {
        LocalRoster local = LocalRoster.create(folder, 2, 2, 1);
        Cluster cluster = local.holdCeremony();
        NodeConfig config = local.config(1);
        Files.move(config.data(), folder.resolve("lost"));
        // As on the restored host of a shard other than 0.
        Path mark = keyFile(config, "begun");
        Files.delete(mark);
        try (Node refilled = Node.start(config);
                Node _ = Node.start(local.config(2))) {
            await("it votes", () -> refilled.health().active());
        }
        assertThat(Node.genesis(config)).isFalse();

        Files.delete(mark);
        Files.delete(new DataFolder(config.data()).store(cluster).resolve("CURRENT"));
        assertThatThrownBy(() -> Node.genesis(config)).hasMessageContaining("CURRENT file is gone");
    }

    @Test
    void aRepeatKeepsEditedAddressesAndNeverPassesTheOldKeyOffAsNew() throws Exception {
        LocalRoster local = LocalRoster.create(folder, 2, 2, 1);
        Cluster cluster = local.holdCeremony();
        NodeConfig config = local.config(1);
        String moved = Files.readString(config.cluster()).replace("127.0.0.1", "localhost");
        Files.writeString(config.cluster(), moved);
        local.holdCeremony();
        assertThat(config.cluster()).hasContent(moved);

        NodeConfig next = new NodeConfig(folder.resolve("2.json"), config.keys(), folder.resolve("next"), 0);
        assertThatThrownBy(() -> KeyCeremony.run(next, local.roster(), _ -> {}))
                .hasMessageContaining("has already made cluster " + cluster.id());
        assertThat(next.cluster()).doesNotExist();
    }

    @Test
    void oneThatHasAbortedStillGetsItsShareIfAnotherHasFinished() throws Exception {
        LocalRoster local = LocalRoster.create(folder, 2, 2, 1);
        Digest context = KeyCeremony.CONTEXT.hash(local.roster().id(), 1);
        var identities =
                local.roster().members().stream().map(Roster.Member::identity).toList();
        IntFunction<Ceremony> start = validator -> Ceremony.start(
                new gavel.crypto.dkg.Roster(context, 2, identities),
                KeyFolder.open(local.config(validator).keys()).signingKey(),
                new SecureRandom());
        List<Ceremony> both = List.of(start.apply(1), start.apply(2));
        both.get(1).outbox().forEach(both.get(0)::receive);
        both.get(0).outbox().forEach(both.get(1)::receive);
        both.get(1).outbox().forEach(both.get(0)::receive);
        // Before v1's confirmation, v2 hears a commit from a second copy of v1.
        start.apply(1).outbox().forEach(both.get(1)::receive);
        assertThat(both.get(0).outcome()).isInstanceOf(Outcome.Done.class);
        assertThat(both.get(1).outcome()).isInstanceOf(Outcome.Aborted.class);
        for (int validator = 1; validator <= 2; validator++) {
            KeyCeremony.SNAPSHOT.write(
                    local.config(validator)
                            .keys()
                            .resolve("ceremony-" + context.toString().substring(0, 12) + ".json"),
                    new KeyCeremony.Saved(both.get(validator - 1).snapshot()));
        }

        Cluster cluster = local.holdCeremony();
        assertThat(KeyFolder.open(local.config(2).keys()).share(cluster).validator())
                .isEqualTo(2);
    }

    @Test
    void aWrongShareOrTlsKeyIsNotBackedUp() throws Exception {
        LocalRoster local = LocalRoster.create(folder, 2, 2, 1);
        local.holdCeremony();
        Path keys = local.config(1).keys();
        for (String[] field : new String[][] {
            {"share", "share", "secret"}, {"share", "share", "validator"}, {"identity", "tls", "privateKey"}
        }) {
            // The edits add up: a wrong secret, then all of the other's share, then its TLS key too.
            Path file = keyFile(local.config(1), field[0]);
            JsonNode own = Json.mapper().readTree(file.toFile());
            JsonNode other =
                    Json.mapper().readTree(keyFile(local.config(2), field[0]).toFile());
            ((ObjectNode) own.get(field[1])).set(field[2], other.get(field[1]).get(field[2]));
            Files.writeString(file, own.toString());
            assertThatThrownBy(() -> KeyBackup.of(KeyFolder.open(keys), "a long passphrase"))
                    .hasMessageStartingWith(file + " is ");
        }
    }

    private static Path keyFile(NodeConfig config, String prefix) throws IOException {
        try (var files = Files.newDirectoryStream(config.keys(), prefix + "*")) {
            return files.iterator().next();
        }
    }
}
