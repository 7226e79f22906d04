package gavel.cli.validator;

import static gavel.cli.Eventually.eventually;
import static gavel.cli.validator.ReleasesTest.ANNA;
import static gavel.cli.validator.ReleasesTest.CONFIGS;
import static gavel.cli.validator.ReleasesTest.EXCHANGE;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.rehearsal.cluster.Addresses;
import gavel.rehearsal.cluster.ClusterFolder;
import gavel.rehearsal.cluster.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every validator has archived the cancelled auction friday. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ArchivedCancellationTest {
    private static final String ARCHIVE = "validator archive --to @shelf --keep 0 @";
    private static final String LIST = "exchange list @lots.csv --name friday" + EXCHANGE + " --close ";

    @TempDir
    Path folder;

    private Administrator admin;

    @BeforeEach
    void cancelAndArchive() throws Exception {
        Folders.copy(ReleasesTest.RELEASES.resolve("4.0.0"), folder);
        new ClusterFolder(folder.resolve("1")).move(Addresses.loopback());
        Files.writeString(folder.resolve("lots.csv"), "lot,reserve,deposit\nnorth,1,20\n");
        admin = new Administrator(folder);
        admin.start(CONFIGS);
        admin.ok(LIST + "+1h");
        admin.ok("exchange cancel friday --reason storm" + EXCHANGE);
        for (String config : CONFIGS) {
            eventually(() -> assertThat(admin.ok(ARCHIVE + config)).contains("friday"));
        }
    }

    @AfterEach
    void stop() {
        admin.close();
    }

    @Test
    @ExpectedToFail(value = "a bid needs a read of the archived listing", withExceptions = AssertionError.class)
    void itsNameCanBeListedAndBidInAgain() {
        admin.ok(LIST + "+2h");
        admin.ok("bid place north 5 --auction friday" + ANNA);
    }

    @Test
    void aNewDiskThatGotItBackFromItsFileCanArchiveItAgain() throws Exception {
        admin.stop(CONFIGS[0]);
        Folders.delete(folder.resolve("1/validator-1/data"));
        admin.start(CONFIGS[0]);
        admin.ok("validator unarchive @" + CONFIGS[0] + " " + firstValidatorsFile());

        assertThat(admin.ok(ARCHIVE + CONFIGS[0])).contains("friday");
    }

    private Path firstValidatorsFile() throws IOException {
        return Folders.walk(folder.resolve("shelf")).stream()
                .filter(path -> path.getFileName().toString().matches("friday-.*-validator-1-.*"))
                .findFirst()
                .orElseThrow();
    }
}
