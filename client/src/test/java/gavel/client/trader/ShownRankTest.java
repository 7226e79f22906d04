package gavel.client.trader;

import static gavel.client.trader.PaperAuction.money;
import static gavel.client.trader.PaperAuction.place;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.trader.PaperAuction.Machine;
import gavel.client.trader.PaperAuction.Way;
import gavel.protocol.lane.Rank;
import gavel.protocol.tally.RevealedRow;
import gavel.protocol.tally.Status;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ShownRankTest {
    @Test
    void theResultCorrectsTheStampOfALaterCopysReceipt() {
        Machine machine = new PaperAuction().machine();
        machine.send(place("north", 50));
        View view = machine.setting(Way.CONFIRMED).view();
        OwnBid bid = view.bids().getFirst();
        Rank copy = bid.rank().orElseThrow();
        Rank first = new Rank(
                copy.stampNs() - 1_000_000, copy.shard(), copy.lane(), copy.batch(), copy.member(), copy.index());
        RevealedRow row = new RevealedRow(
                "north",
                bid.slot(),
                "hydro",
                bid.amount(),
                money(500),
                first,
                Optional.empty(),
                Optional.empty(),
                Status.WON);

        view.present().apply(new Fact.Revealed(bid.slot(), row, Optional.empty()));

        assertThat(view.bids().getFirst().rank()).contains(first);
    }
}
