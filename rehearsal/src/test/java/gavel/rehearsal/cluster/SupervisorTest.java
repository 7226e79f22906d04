package gavel.rehearsal.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.host.Peer;
import gavel.rehearsal.record.Usage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SupervisorTest {
    @Test
    void onlyAProcessThatDiedBeforeTheEndHasCrashed(@TempDir Path dir) throws IOException, InterruptedException {
        ClusterFolder folder = ClusterFolder.create(dir.resolve("cluster"), 3, 2, 1, Addresses.loopback());
        List<Peer> peers = folder.processes(_ -> true);
        Supervisor supervisor = new Supervisor(folder, peers, JvmSizing.smallest());
        try (supervisor) {
            supervisor.start();
            SupervisedProcess first = supervisor.process(peers.getFirst());
            ProcessHandle.of(first.pid()).orElseThrow().destroyForcibly();
            Patience.await("its end", () -> first.exitCode().isPresent());
        }

        assertThat(supervisor.usage()).extracting(Usage::crashes).containsExactly(1, 0, 0);
    }
}
