package gavel.cli.validator;

import static gavel.cli.Eventually.eventually;
import static gavel.cli.validator.ReleasesTest.CONFIGS;
import static gavel.cli.validator.ReleasesTest.EXCHANGE;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.rehearsal.cluster.Addresses;
import gavel.rehearsal.cluster.ClusterFolder;
import gavel.rehearsal.cluster.Folders;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Replacing the disks one at a time must lose nothing that the stores served. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WinnersOnNewDisksTest {
    @Test
    void whoWasChargedForArchivedMegawattsIsStillTold(@TempDir Path folder) throws Exception {
        Folders.copy(ReleasesTest.RELEASES.resolve("1.2.0"), folder);
        new ClusterFolder(folder.resolve("1")).move(Addresses.loopback());
        try (Administrator admin = new Administrator(folder)) {
            admin.start(CONFIGS);
            Files.writeString(folder.resolve("lots.csv"), "lot,quantity,deposit,reserve\ncable,100,20,0.20\n");
            admin.ok("exchange list @lots.csv --name power --close +1h" + EXCHANGE);
            admin.ok("bid place cable 1 --quantity 5 --auction power" + ReleasesTest.ANNA);
            admin.restartAt(Instant.now().plus(Duration.ofHours(2)), CONFIGS);
            String settlement = "exchange settlement --csv --auction power" + EXCHANGE;
            admin.ok(settlement);
            for (String config : CONFIGS) {
                eventually(() -> assertThat(admin.ok("validator archive --to @shelf --keep 0 @" + config))
                        .contains("power"));
            }

            for (String config : CONFIGS) {
                admin.stop(config);
                Folders.delete(folder.resolve(config).resolveSibling("data/shard-0/epoch-1"));
                admin.start(config);
            }

            assertThat(admin.gavel(settlement).text()).contains("anna,1,1.00");
        }
    }
}
