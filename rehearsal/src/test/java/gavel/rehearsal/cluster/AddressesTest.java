package gavel.rehearsal.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AddressesTest {
    @Test
    void aStoppedClustersPortsAreNotTheNextToBeGivenOut(@TempDir Path dir) throws IOException, InterruptedException {
        StandingCluster stopped = StandingCluster.create(dir.resolve("cluster"), 3, 2, 1);
        List<Integer> blocks = stopped.folder().roster().members().stream()
                .flatMap(member -> member.endpoints().stream())
                .map(endpoint -> Addresses.blockOf(endpoint.apiPort()))
                .toList();

        assertThat(Stream.generate(() -> Addresses.blocksInTurn().getFirst()).limit(2_000))
                .doesNotContainAnyElementsOf(blocks);
    }
}
