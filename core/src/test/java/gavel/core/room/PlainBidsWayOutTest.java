package gavel.core.room;

import static gavel.core.bidding.Batches.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.bidding.Batches;
import gavel.core.bidding.Bench;
import gavel.protocol.Edition;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** No sweep ends a plain bid, so an empty book has a withdrawal for each. */
class PlainBidsWayOutTest {
    @Test
    void withNoRoomLeftAValidatorTakesItsPartOfAnEmptyBookThatEndsPlainBids() {
        Bench bench = ChangesTest.small(Edition.V5);
        Entries bids = Batches.plainBids(300, 0);
        assertThat(ChangesTest.send(bench, bids)).containsOnly("receipt");
        ChangesTest.useUpTheRoom(bench);

        Revision date = new Revision(Batches.withdrawal(1, 1).revision(0));
        List<Sealer.Value> withdrawals = IntStream.range(0, bids.count())
                .mapToObj(i -> Sealer.Value.withdrawal(
                        ACCOUNT, bids.lot(i), Line.startOf(Batches.slot(bids.only(i))), date, Entries.NO_MARK))
                .toList();
        Entries members =
                Batches.SEALER.sealBook(withdrawals, false, new Random(1)).members();

        assertThat(ChangesTest.send(bench, members.slice(0, members.count() / Batches.CLUSTER.quorum())))
                .containsOnly("receipt");
    }
}
