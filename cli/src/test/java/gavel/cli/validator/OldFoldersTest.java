package gavel.cli.validator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.legacy.OldBids;
import gavel.client.legacy.OldEntry;
import gavel.protocol.file.ReceiptFile;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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

    private static List<Path> in(Path folder, String pattern) throws IOException {
        List<Path> paths = new ArrayList<>();
        try (DirectoryStream<Path> found = Files.newDirectoryStream(folder, pattern)) {
            found.forEach(paths::add);
        }
        return paths;
    }
}
