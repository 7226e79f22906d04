package gavel.protocol.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AuctionPagesTest {
    @Test
    void anAuctionThatEndsBetweenTwoPagesIsShownOnceAndSoIsEveryOther() {
        List<AuctionInfo> ended = IntStream.range(1, Limits.AUCTIONS_PER_PAGE)
                .mapToObj(day -> auction("day-" + day, Stage.SETTLED))
                .toList();
        List<AuctionInfo> before = new ArrayList<>(ended);
        before.addAll(List.of(auction("monthly", Stage.OPEN), auction("today", Stage.OPEN)));
        List<AuctionInfo> after = new ArrayList<>(ended);
        after.addAll(List.of(auction("today", Stage.SETTLED), auction("monthly", Stage.OPEN)));

        Replies.Auctions first = Replies.Auctions.page(before, 0);
        Replies.Auctions second = Replies.Auctions.page(after, first.next().orElseThrow());
        List<AuctionInfo> read = new ArrayList<>(first.auctions());
        read.addAll(second.auctions());
        assertThat(read).isEqualTo(after);
        assertThat(second.next()).isEmpty();
    }

    private static AuctionInfo auction(String name, Stage stage) {
        return new AuctionInfo(Digest.ZERO, name, 1, 1, stage, Optional.empty());
    }
}
