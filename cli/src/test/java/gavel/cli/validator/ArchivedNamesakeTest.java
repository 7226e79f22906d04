package gavel.cli.validator;

import static gavel.cli.validator.ReleasesTest.CLUSTER;
import static gavel.cli.validator.ReleasesTest.CONFIGS;
import static gavel.cli.validator.ReleasesTest.EXCHANGE;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.node.Maintenance;
import gavel.node.NodeConfig;
import gavel.protocol.file.Json;
import gavel.rehearsal.cluster.Addresses;
import gavel.rehearsal.cluster.ClusterFolder;
import gavel.rehearsal.cluster.Folders;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One auction friday has settled, and a second has been postponed. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ArchivedNamesakeTest {
    private static final String TERMS = " @lots.csv --name friday" + EXCHANGE + " --close ";

    @Test
    void theCancelledListingStaysWhileItsAuctionIsOpen(@TempDir Path folder) throws Exception {
        Folders.copy(ReleasesTest.RELEASES.resolve("4.0.0"), folder);
        new ClusterFolder(folder.resolve("1")).move(Addresses.loopback());
        Files.writeString(folder.resolve("lots.csv"), "lot,reserve,deposit\nnorth,1,20\n");
        try (Administrator admin = new Administrator(folder)) {
            admin.start(CONFIGS);
            admin.ok("exchange list" + TERMS + "+1m");
            admin.restartAt(Instant.now().plusSeconds(60), CONFIGS);
            admin.ok("auction results --wait --auction friday" + CLUSTER);
            String id = Json.mapper()
                    .readTree(admin.ok("exchange list" + TERMS + "+1h --json"))
                    .required("auction")
                    .asText();
            admin.ok("exchange postpone" + TERMS + "+2h --reason storm --id " + id);

            try (Maintenance store = new Maintenance(NodeConfig.read(folder.resolve(CONFIGS[0])))) {
                assertThat(store.archivable())
                        .map(ended -> ended.id().toString())
                        .doesNotContain(id);
            }
        }
    }
}
