package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.api.AuctionInfo;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Whose results a command shows when it names no auction. Times are hours, and lists are as the validators give them. */
class LatestDueTest {
    private static final AuctionInfo MONDAY = auction("monday", 11, Stage.SETTLED);
    private static final AuctionInfo TUESDAY = auction("tuesday", 35, Stage.OPEN);
    private static final AuctionInfo CANCELLED = auction("tuesday", 35, Stage.CANCELLED);

    @Test
    void fromItsCloseOnASealedAuctionHidesTheDayBefore() {
        List<AuctionInfo> all = List.of(MONDAY, TUESDAY, auction("wednesday", 59, Stage.OPEN));
        assertThat(AuctionOption.latestDue(all, 34)).isEqualTo(MONDAY);
        assertThat(AuctionOption.latestDue(all, 35)).isEqualTo(TUESDAY);
    }

    @Test
    void soDoesACancelledOne() {
        assertThat(AuctionOption.latestDue(List.of(MONDAY, CANCELLED), 36)).isEqualTo(CANCELLED);
    }

    @Test
    void aPostponedOneStandsForItsSuccessorWhetherThatIsLaterOrEarlier() {
        for (AuctionInfo successor :
                List.of(auction("tuesday", 37, Stage.OPEN), auction("tuesday", 34, Stage.SETTLED))) {
            assertThat(AuctionOption.latestDue(List.of(MONDAY, CANCELLED, successor), 36))
                    .isEqualTo(successor);
        }
    }

    @Test
    void aCloseThatWasCorrectedToAnEarlierOneHidesNothingOnceItHasPassed() {
        AuctionInfo wrong = auction("monday", 50, Stage.CANCELLED);
        AuctionInfo stillWrong = auction("monday", 51, Stage.CANCELLED);
        AuctionInfo settled = auction("tuesday", 35, Stage.SETTLED);
        for (AuctionInfo right : List.of(MONDAY, auction("monday", 11, Stage.CANCELLED))) {
            assertThat(AuctionOption.latestDue(List.of(wrong, stillWrong, right, settled), 52))
                    .isEqualTo(settled);
        }
    }

    @Test
    void anOlderAuctionThatSettledLastHidesNothing() {
        AuctionInfo settled = auction("tuesday", 35, Stage.SETTLED);
        assertThat(AuctionOption.latestDue(List.of(settled, MONDAY), 36)).isEqualTo(settled);
    }

    private static AuctionInfo auction(String name, long close, Stage stage) {
        return new AuctionInfo(
                Digest.ZERO, name, close, 1, stage, Optional.of("Storm").filter(_ -> stage == Stage.CANCELLED));
    }
}
