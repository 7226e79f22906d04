package gavel.cli.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.lane.ShardLimits;
import gavel.protocol.Listing;
import org.junit.jupiter.api.Test;

class AddedLotsTest {
    private static final int SMALL_LIMIT = 16_000;

    @Test
    void withFullHeapsAPostponementMayHaveAnyLots() {
        assertThat(AddedLots.objection(ShardLimits.ENTRIES_PER_SHARD, false, 1, Listing.MAX_LOTS))
                .isEmpty();
    }

    @Test
    void besideOtherAuctionsASmallHeapIsSureOfOnlyAFewMore() {
        assertThat(AddedLots.objection(SMALL_LIMIT, false, 2_000, 2_100)).isEmpty();
        assertThat(AddedLots.objection(SMALL_LIMIT, false, 2_000, 2_101).orElseThrow())
                .contains("nothing was changed", "2,100", "2,101");
    }

    @Test
    void anAuctionThatIsAloneMayTakeTheWholeLimit() {
        assertThat(AddedLots.objection(SMALL_LIMIT, true, 2_000, 3_200)).isEmpty();
        assertThat(AddedLots.objection(SMALL_LIMIT, true, 2_000, 3_201)).isPresent();
    }
}
