package gavel.node.keys;

import static gavel.node.LocalRoster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.node.LocalRoster;
import gavel.node.Node;
import gavel.protocol.Cluster;
import gavel.protocol.file.ClusterFile;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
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
}
