package gavel.client.trader;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.api.AuctionInfo;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Seven liars are enough to answer a read of the auctions. What the folder knows must outweigh them. */
class MisledFolderTest {
    private static final Digest MONDAY = new Digest(1, 0, 0, 0);
    private static final Digest TUESDAY = new Digest(2, 0, 0, 0);

    private final Path folder;

    MisledFolderTest(@TempDir Path folder) {
        this.folder = folder;
    }

    @Test
    void aSettledAuctionIsNeverACancelledListing() {
        assertThat(listingsOfTuesday(monday("day", Stage.SETTLED), monday("day", Stage.CANCELLED)))
                .containsExactly(TUESDAY);
    }

    @Test
    void norOnceTheTruthHasFollowedTheLie() {
        assertThat(listingsOfTuesday(monday("day", Stage.CANCELLED), monday("monday", Stage.SETTLED)))
                .containsExactly(TUESDAY);
    }

    @Test
    void norIsOneThatWasHeardOfUnderAnotherName() {
        assertThat(listingsOfTuesday(monday("monday", Stage.OPEN), monday("day", Stage.CANCELLED)))
                .containsExactly(TUESDAY);
    }

    @Test
    void aTruePostponementIsBelieved() {
        assertThat(listingsOfTuesday(monday("day", Stage.OPEN), monday("day", Stage.CANCELLED)))
                .containsExactly(MONDAY, TUESDAY);
    }

    /** As a new process finds them, once the folder has heard each of these. */
    private List<Digest> listingsOfTuesday(AuctionInfo... heard) {
        Path file = folder.resolve("cache");
        for (AuctionInfo monday : heard) {
            new Catalogue(file)
                    .hear(List.of(monday, new AuctionInfo(TUESDAY, "day", 2, 1, Stage.OPEN, Optional.empty())));
        }
        return new Catalogue(file)
                .lineage(TUESDAY).stream().map(AuctionInfo::id).toList();
    }

    private static AuctionInfo monday(String name, Stage stage) {
        return new AuctionInfo(MONDAY, name, 1, 1, stage, Optional.empty());
    }
}
