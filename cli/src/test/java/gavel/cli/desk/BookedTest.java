package gavel.cli.desk;

import static java.util.Optional.empty;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.trader.Caveats;
import gavel.client.trader.Outcome;
import gavel.client.trader.Plan;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class BookedTest {
    @Test
    void onlyRowsThatAreDoneConfirmABook() {
        assertThat(Outcome.Verdict.values())
                .filteredOn(row -> verdict(row, empty()) == Outcome.Conclusion.CONFIRMED)
                .containsExactly(Outcome.Verdict.DONE);
    }

    @Test
    void aDoubtOrAnAlertOutweighsTheRows() {
        assertThat(verdict(Outcome.Verdict.DONE, Optional.of("no quorum"))).isEqualTo(Outcome.Conclusion.UNCONFIRMED);
        assertThat(verdict(Outcome.Verdict.DONE, empty(), "other bids stand"))
                .isEqualTo(Outcome.Conclusion.NEEDS_ATTENTION);
    }

    private static Outcome.Conclusion verdict(Outcome.Verdict row, Optional<String> doubt, String... alerts) {
        var auction = new AuctionInfo(Digest.fromHex("00".repeat(32)), "day", 1, 1, Stage.OPEN, empty());
        var step = new Plan.Step(
                Plan.Action.WITHDRAW,
                "north",
                "1",
                "",
                empty(),
                empty(),
                empty(),
                empty(),
                Money.ZERO,
                List.of(),
                List.of(),
                empty(),
                false);
        var caveats = new Caveats(doubt, empty(), List.of(alerts), List.of());
        return Booked.of(new Outcome(auction, List.of(new Outcome.Row(step, row, empty(), empty())), caveats))
                .verdict();
    }
}
