package gavel.cli.validator;

import static gavel.cli.Eventually.eventually;
import static gavel.cli.validator.ReleasesTest.ANNA;
import static gavel.cli.validator.ReleasesTest.CONFIGS;
import static gavel.cli.validator.ReleasesTest.EXCHANGE;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.file.Json;
import gavel.rehearsal.cluster.Addresses;
import gavel.rehearsal.cluster.ClusterFolder;
import gavel.rehearsal.cluster.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Every validator has been told to archive everything, after the auction friday was cancelled. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ArchivedCancellationTest {
    private static final String ARCHIVE = "validator archive --to @shelf --keep 0 @";
    private static final String LIST = "exchange list @lots.csv --name friday" + EXCHANGE + " --close ";

    @TempDir
    Path folder;

    private Administrator admin;

    /** How the names of its archives begin. */
    private String cancelled;

    @BeforeEach
    void cancelAndArchive() throws Exception {
        Folders.copy(ReleasesTest.RELEASES.resolve("4.0.0"), folder);
        new ClusterFolder(folder.resolve("1")).move(Addresses.loopback());
        Files.writeString(folder.resolve("lots.csv"), "lot,reserve,deposit\nnorth,1,20\n");
        admin = new Administrator(folder);
        admin.start(CONFIGS);
        String id = Json.mapper()
                .readTree(admin.ok(LIST + "+1h --json"))
                .required("auction")
                .asText();
        cancelled = "friday-" + id.substring(0, 12);
        admin.ok("exchange cancel friday --reason storm" + EXCHANGE);
        // A start catches up with the log, and stores it.
        admin.restartAt(Instant.now(), CONFIGS);
        for (String config : CONFIGS) {
            admin.ok(ARCHIVE + config);
        }
    }

    @AfterEach
    void stop() {
        admin.close();
    }

    @Test
    void itsNameCanBeListedAndBidInAgain() {
        admin.ok(LIST + "+2h");
        admin.ok("bid place north 5 --auction friday" + ANNA);
    }

    @Test
    void aNewDiskThatGotItBackFromItsFileCanArchiveItAgain() throws Exception {
        admin.ok(LIST + "+5s");
        admin.ok("auction results --wait --auction friday" + ReleasesTest.CLUSTER);
        for (String config : CONFIGS) {
            eventually(() -> assertThat(admin.ok(ARCHIVE + config)).contains(cancelled));
        }
        admin.stop(CONFIGS[0]);
        Folders.delete(folder.resolve("1/validator-1/data"));
        admin.start(CONFIGS[0]);
        admin.ok("validator unarchive @" + CONFIGS[0] + " " + firstValidatorsFile());

        assertThat(admin.ok(ARCHIVE + CONFIGS[0])).contains(cancelled);
    }

    private Path firstValidatorsFile() throws IOException {
        return Folders.walk(folder.resolve("shelf")).stream()
                .filter(path -> path.getFileName().toString().matches(cancelled + "-validator-1-.*"))
                .findFirst()
                .orElseThrow();
    }
}
