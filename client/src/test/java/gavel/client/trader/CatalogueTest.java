package gavel.client.trader;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.Edition;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogueTest {
    private static final int LOTS = 30_000;
    private static final AuctionInfo EARLIER =
            new AuctionInfo(new Digest(1, 0, 0, 0), "past", 1, 1, Stage.SETTLED, Optional.empty());

    @Test
    void itsFileDoesNotGrowWithTheChangesThatItHasSeen(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("cache");
        List<Catalogue> processes = List.of(new Catalogue(file), new Catalogue(file));
        for (int change = 0; change < 100; change++) {
            processes.get(change % 2).hear(List.of(EARLIER, changed(change)));
        }

        assertThat(Files.size(file)).isLessThan(5L * Wire.encode(changed(99)).length);
        assertThat(List.of(processes.get(0), processes.get(1), new Catalogue(file)))
                .allSatisfy(catalogue -> assertThat(catalogue.all()).containsExactly(EARLIER, changed(99)));
    }

    private static AuctionInfo changed(int times) {
        List<Integer> withdrawn = IntStream.range(0, 20_000 + times).boxed().toList();
        return new AuctionInfo(
                new Digest(2, 0, 0, 0),
                "day",
                2,
                Edition.NEWEST.field(),
                LOTS,
                Optional.empty(),
                Stage.OPEN,
                Optional.of(withdrawn),
                Optional.empty());
    }
}
