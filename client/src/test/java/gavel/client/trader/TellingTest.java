package gavel.client.trader;

import static gavel.client.trader.PaperAuction.place;
import static gavel.client.trader.PaperAuction.replace;
import static gavel.client.trader.PaperAuction.verdicts;
import static gavel.client.trader.PaperAuction.wish;
import static gavel.client.trader.PaperAuction.withdraw;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.trader.Outcome.Verdict;
import gavel.client.trader.PaperAuction.Machine;
import gavel.client.trader.PaperAuction.Way;
import gavel.protocol.api.Reason;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The trader is told what became of an instruction that it gave while no quorum could be read. */
class TellingTest {
    private final PaperAuction auction = new PaperAuction();
    private final Machine main = auction.machine();
    private final Machine other = auction.machine();

    @Test
    void aBidThatMeetsAnUnreadCancellationIsNotCalledRefused() {
        main.list();
        Setting setting = main.setting(Way.OUTAGE);
        Planner.Planned planned = Planner.plan(setting, place("north", 100), Consent.of());
        main.carryOut(Way.OUTAGE, setting, planned);
        Words known = setting.view().present();
        List<Word> sent = List.copyOf(known.all());
        sent.forEach(word -> known.apply(new Fact.TurnedAway(word.slot, Reason.CANCELLED)));
        View after = new View(
                setting.view().auction(), List.of(known), setting.view().key(), main.keys);
        Verdicts told =
                new Verdicts(Optional.empty(), planned, sent, after, Optional.of("no quorum"), Optional.empty());
        assertThat(verdicts(told.rows())).singleElement().isIn(Verdict.WAITING, Verdict.UNCONFIRMED);
        assertThat(after.bids()).extracting(OwnBid::state).containsExactly(OwnBid.State.UNCONFIRMED);
    }

    @Test
    void aRepeatedWithdrawalThatIsDatedLateSparesALaterBid() {
        main.send(place(wish("north", 100, "a")));
        main.send(Way.NEVER_READ, withdraw("a"));
        main.send(Way.OUTAGE, withdraw("a"));
        other.send(place(wish("north", 70, "a")));
        main.resend();
        assertThat(auction.standing()).containsExactly("north 70");
    }

    @Test
    void theNoteOnAnUndatedChangeEndsOnceItIsGivenAgain() {
        main.send(place(wish("north", 100, "a")));
        other.send(replace("a", 190));
        main.restarted = true;
        main.send(Way.OUTAGE, replace("a", 50));
        main.aheadNs = Duration.ofHours(1).toNanos();
        auction.pass(Duration.ofMinutes(1));
        assertThat(main.bids().getFirst().remark().orElseThrow()).contains("give yours again");
        main.send(replace("a", 50));
        other.send(replace("a", 70));
        assertThat(main.bids().getFirst().remark()).isEmpty();
    }

    @Test
    void anUndatedWithdrawalOfALotEndsAnUnseenBidOnAFurtherLineAndHasANote() {
        main.list();
        auction.pass(Duration.ofMinutes(1));
        other.send(place(wish("north", 190, "").onLine("2")));
        auction.pass(Duration.ofMinutes(1));
        main.restarted = true;
        main.send(Way.OUTAGE, withdraw("north"));
        auction.pass(Duration.ofMinutes(1));
        main.resend();
        assertThat(auction.standing()).isEmpty();
        assertThat(main.bids().getFirst().remark().orElseThrow()).contains("give it again");
    }

    @Test
    void aWithdrawalIsNotDoneWhileItsNameStillFindsABid() {
        main.send(place("north", 100));
        Setting setting = main.setting(Way.CONFIRMED);
        Planner.Planned planned = Planner.plan(setting, withdraw("north"), Consent.NONE);
        other.send(place(wish("north", 190, "").onLine("2")));
        assertThat(verdicts(main.carryOut(Way.CONFIRMED, setting, Optional.of(withdraw("north")), planned)))
                .containsExactly(Verdict.OVERRIDDEN);
    }

    @Test
    void placingAgainWithNoReadTellsOfABidThatStillWaits() {
        other.send(Way.HELD, place("north", 100));
        auction.postpone();
        main.list();
        auction.arrive();
        Setting setting = main.setting(Way.UNREAD);
        Planner.Planned planned = Planner.plan(setting, PaperAuction.again(), Consent.NONE);
        assertThat(main.carryOut(
                        Way.CONFIRMED, main.setting(Way.CONFIRMED), Optional.of(PaperAuction.again()), planned))
                .isEmpty();
        assertThat(main.alerts).singleElement().asString().contains("still waits");
    }

    @Test
    void aChangeIsNotCalledOverriddenByOneThatMayNeverCount() {
        main.send(place("north", 100));
        Setting setting = main.setting(Way.CONFIRMED);
        Planner.Planned planned = Planner.plan(setting, replace("north", 190), Consent.NONE);
        other.send(Way.HELD, replace("north", 50));
        Optional<Ask> later = Optional.of(new Ask(PaperAuction.money(50), Optional.empty()));
        auction.held.forEach(
                sent -> setting.view().present().apply(new Fact.Found(sent.entry(), "north", later, false)));
        assertThat(verdicts(main.carryOut(Way.CONFIRMED, setting, planned))).containsExactly(Verdict.UNCONFIRMED);
        assertThat(auction.standing()).containsExactly("north 190");
    }
}
