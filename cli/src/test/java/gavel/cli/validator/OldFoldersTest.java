package gavel.cli.validator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.legacy.OldBids;
import gavel.client.legacy.OldEntry;
import gavel.protocol.file.ReceiptFile;
import gavel.rehearsal.cluster.Folders;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OldFoldersTest {
    @ParameterizedTest
    @ValueSource(strings = {"1.2.0", "2.0.0", "3.0.0"})
    void anOldFolderGivesEveryReceiptThatItsReleaseWroteOut(String release) throws IOException {
        Path saved = Path.of("src/test/releases", release, "mid-auction");
        for (String trader : List.of("anna", "bert", "cora", "dirk")) {
            List<OldEntry> entries = in(saved.resolve(trader + "/bids"), "*").stream()
                    .filter(Files::isDirectory)
                    .flatMap(auction -> OldBids.read(auction).all().stream())
                    .toList();
            List<ReceiptFile> receipts = in(saved, trader + "-*.receipt").stream()
                    .map(ReceiptFile.FORMAT::read)
                    .toList();
            assertThat(receipts)
                    .isNotEmpty()
                    .allSatisfy(file -> assertThat(entries)
                            .filteredOn(entry -> entry.precedence().slot().equals(file.slot()))
                            .singleElement()
                            .extracting(entry -> entry.receipt().orElseThrow().rank())
                            .isEqualTo(file.receipt().rank()));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aDamagedOrMissingFileIsNamedAndStopsNoBiddingInAnotherAuction(boolean missing, @TempDir Path folder)
            throws Exception {
        Folders.copy(ReleasesTest.RELEASES.resolve("3.0.0").resolve(MidAuctionUpgradeTest.FOLDER), folder);
        MidAuctionUpgradeTest.move(folder);
        for (Path auction : in(folder.resolve("anna/bids"), "*")) {
            if (missing) {
                Files.deleteIfExists(auction.resolve("1.bids"));
            } else {
                Files.writeString(auction.resolve("1.bids"), "damaged");
            }
        }
        String anna = MidAuctionUpgradeTest.as("anna");
        try (Administrator admin = new Administrator(folder)) {
            admin.start(MidAuctionUpgradeTest.CONFIGS);
            admin.refused("bid list --auction open" + anna, 1, "1.bids");

            ReleaseMaker.listForGood(folder, "next", "north");
            assertThat(admin.ok("bid place north 20 --auction next" + anna)).contains("acknowledged");
        }
    }

    private static List<Path> in(Path folder, String pattern) throws IOException {
        List<Path> paths = new ArrayList<>();
        try (DirectoryStream<Path> found = Files.newDirectoryStream(folder, pattern)) {
            found.forEach(paths::add);
        }
        return paths;
    }
}
