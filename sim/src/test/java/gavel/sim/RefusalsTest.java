package gavel.sim;

import static gavel.sim.world.Agenda.MS;
import static gavel.sim.world.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.message.BiddingMessage;
import gavel.core.message.LaneMessage;
import gavel.core.message.LogMessage;
import gavel.core.message.Message;
import gavel.core.message.OpeningMessage;
import gavel.core.receipt.ClientRequest;
import gavel.core.receipt.Sender;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Money;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.tally.Status;
import gavel.sim.world.Network;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What four real validators say against an entry, in simulated time. The last of them is the one that falls behind. */
class RefusalsTest extends OnFourMachines {
    @Test
    void whatIsTrueIsRefused() {
        Sealer.Bidder stranger = new Sealer.Bidder(SigningKey.generate(dice), 0);
        Sealer unlisted = new Sealer(KEYS.cluster(), Digest.ZERO);
        assertThat(send(1, day, bid(day, anna, FUNDS))).isEqualTo("receipt");
        run(SECOND);
        assertThat(send(LAST, day, bid(day, anna, 1))).isEqualTo("insufficient_funds");
        assertThat(send(LAST, day, bid(day, stranger, 0))).isEqualTo("unknown_account");
        assertThat(send(LAST, unlisted, bid(unlisted, anna, 0))).isEqualTo("unknown_auction");
    }

    @Test
    void anEntryThatEveryValidatorTurnedAwayForFundsCanStillCountSoThatIsNotFinal() {
        Entries kept = bid(day, anna, 2 * FUNDS);
        for (int validator = 1; validator <= LAST; validator++) {
            assertThat(send(validator, day, kept)).isEqualTo("insufficient_funds");
        }
        credit("anna", "more");
        assertThat(send(1, day, kept)).isEqualTo("receipt");
        assertThat(Reason.INSUFFICIENT_FUNDS.isFinal()).isFalse();
    }

    @Test
    void aRefusalThatCannotBeConfirmedDoesNotKeepBackTheReceiptsBesideIt() {
        withhold(LogMessage.class);
        Entries both = Entries.concat(List.of(bid(day, anna, 1), bid(day, anna, 2 * FUNDS)));
        long sentNs = agenda.nowNs();
        Answers answers =
                ask(LAST, (validator, then) -> validator.submit(day.auction(), both, new Sender(1, true), then));
        assertThat(word(answers)).isEqualTo("receipt");
        assertThat(answers.answers().getLast()).isEqualTo(ClientRequest.refusal(Reason.BUSY));
        assertThat(agenda.nowNs() - sentNs).isLessThan(300 * MS);
    }

    @Test
    void aValidatorThatIsCutOffRefusesNothingForWhatItHasMissed() {
        withhold(Message.class);
        Sealer.Bidder boris = enrol("boris");
        Sealer next = list("next", 60);
        run(5 * SECOND);
        assertThat(send(LAST, day, bid(day, boris, 1))).isEqualTo("no_quorum");
        assertThat(send(LAST, next, bid(next, anna, 1))).isEqualTo("no_quorum");
    }

    @Test
    void norDoesOneWhoseLogIsBehind() {
        Network.Obstacle obstacle = withhold(LogMessage.class);
        Sealer.Bidder boris = enrol("boris");
        credit("anna", "more");
        assertThat(send(LAST, day, bid(day, boris, 1))).isEqualTo("busy");
        agenda.after(SECOND, obstacle::remove);
        Entries covered = bid(day, anna, 2 * FUNDS);
        assertThat(send(LAST, day, covered)).isEqualTo("busy");
        assertThat(send(LAST, day, covered)).isEqualTo("receipt");
    }

    @Test
    void fundsThatAWithdrawalInAnotherAuctionHasFreedAreNotCalledLacking() {
        Sealer next = list("next", 90);
        Entries old = bid(next, anna, FUNDS);
        assertThat(send(1, next, old)).isEqualTo("receipt");
        run(SECOND);
        Network.Obstacle obstacle = network.obstruct(
                (_, to, message) -> to.peer().validator() == LAST
                        && (message instanceof LaneMessage.Tick || message instanceof LaneMessage.Batches),
                true);
        assertThat(send(1, next, withdrawal(next, lineOf(next, old), now()))).isEqualTo("receipt");
        Entries fresh = bid(day, anna, FUNDS);
        assertThat(send(LAST, day, fresh)).isEqualTo("busy");
        agenda.after(SECOND, obstacle::remove);
        assertThat(send(LAST, day, fresh)).isEqualTo("busy");
        assertThat(send(LAST, day, fresh)).isEqualTo("receipt");
    }

    @Test
    void aDepositLeavesWhatAPayoutAndALaterAuctionsDepositNeed() {
        order(new Instruction.PayOut("half", List.of(new Instruction.Transfer("anna", new Money(FUNDS / 2)))));
        Sealer next = list("next", 90);
        assertThat(send(1, next, bid(next, anna, 300))).isEqualTo("receipt");
        assertThat(send(1, day, bid(day, anna, 201))).isEqualTo("insufficient_funds");
        assertThat(send(1, day, bid(day, anna, 200))).isEqualTo("receipt");
    }

    @Test
    void anAccountThatIsEnrolledWhileAnAuctionIsBeingOpenedHoldsNothingThere() {
        Sealer soon = list("soon", 3);
        network.obstruct((_, _, message) -> message instanceof OpeningMessage, true);
        run(5 * SECOND);
        Auction closed = ask(
                1,
                (validator, then) -> then.accept(
                        validator.log().ledger().auction(soon.auction()).orElseThrow()));
        Sealer.Bidder boris = enrol("boris");
        assertThat(closed.bidders().count()).isOne();

        assertThat(send(1, day, bid(day, boris, FUNDS))).isEqualTo("receipt");
        run(SECOND);
        assertThat(send(LAST, day, bid(day, boris, 1))).isEqualTo("insufficient_funds");
        Long heldCents = ask(LAST, (validator, then) -> then.accept(validator.heldCents(1)));
        assertThat(heldCents).isEqualTo(FUNDS);
    }

    @Test
    void aChangeInARetiredFormIsRefusedHoweverFarTheBookLagsAndHoweverLate() {
        Entries original = value(Line.FIRST, Revision.EARLIEST, 0);
        assertThat(send(1, day, original)).isEqualTo("receipt");
        withhold(BiddingMessage.class);
        assertThat(send(1, day, value(Line.FIRST, now(), 70))).isEqualTo("receipt");
        Entries change = inOldLayout(original);

        for (long waitNs : List.of(0L, 56 * SECOND)) {
            run(waitNs);

            assertThat(send(1, day, change)).isEqualTo("outdated_entry");
            assertThat(send(LAST, day, change)).isEqualTo("outdated_entry");
        }
    }

    @Test
    void ofADatedChangeAndAnOldEntryThatArriveTogetherOnlyTheDatedOneGetsAReceipt() {
        Entries original = value(Line.FIRST, Revision.EARLIEST, 0);
        assertThat(send(1, day, original)).isEqualTo("receipt");
        Entries dated = value(Line.FIRST, now(), 70);
        run(5 * SECOND);
        List<Answers> replies = new ArrayList<>();

        machines.getLast().call(it -> it.submit(day.auction(), dated, new Sender(1, true), replies::add));
        assertThat(send(1, day, inOldLayout(original))).isEqualTo("outdated_entry");
        run(SECOND);

        assertThat(word(replies.getFirst())).isEqualTo("receipt");
        assertThat(statuses(original, dated)).containsExactly(Status.WITHDRAWN, Status.WON);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHeldValueDoesNotOverrideALaterWithdrawal(boolean bookLags) {
        Entries held = value(Line.FIRST, now(), 90);
        run(5 * SECOND);
        Entries withdrawal = withdrawal(day, Line.FIRST, now());
        if (bookLags) {
            agenda.after(300 * MS, withhold(BiddingMessage.class)::remove);
        }

        assertThat(send(1, day, withdrawal)).isEqualTo("receipt");
        // A validator that hears no ticks tells the client to ask again.
        assertThat(send(LAST, day, held)).isEqualTo(bookLags ? "pending" : "receipt");
        run(SECOND);
        assertThat(send(LAST, day, held)).isEqualTo("receipt");

        assertThat(statuses(held, withdrawal)).containsExactly(Status.WITHDRAWN, Status.APPLIED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nothingOverridesAWithdrawalWithTheLastRevision(boolean bookLags) {
        assertThat(send(1, day, value(Line.FIRST, now(), 90))).isEqualTo("receipt");
        Revision last = new Revision(Revision.MOST);
        Entries withdrawal = withdrawal(day, Line.FIRST, last);
        if (bookLags) {
            agenda.after(300 * MS, withhold(BiddingMessage.class)::remove);
        }
        assertThat(send(1, day, withdrawal)).isEqualTo("receipt");
        Entries later = value(Line.FIRST, last, 80);

        String answer = send(LAST, day, later);
        if (bookLags && answer.equals("pending")) {
            // Unless a heartbeat falls into the wait, it has heard nobody, and rightly sends its client away.
            run(300 * MS);
            answer = lookUp(LAST, day, later);
        }

        assertThat(answer).isEqualTo("receipt");
        assertThat(statuses(withdrawal, later)).containsExactly(Status.APPLIED, Status.WITHDRAWN);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 57})
    void aWithdrawalThatWasHeldForSecondsIsTakenAlsoByABookThatCannotCatchUp(int seconds) {
        Entries bid = value(Line.FIRST, now(), 90);
        assertThat(send(1, day, bid)).isEqualTo("receipt");
        Entries late = withdrawal(day, Line.FIRST, now());
        run(seconds * SECOND);
        network.obstruct(
                (_, to, message) -> to.peer().validator() == LAST && message instanceof LaneMessage.TipsAre, true);

        assertThat(send(LAST, day, late)).isEqualTo("receipt");
        assertThat(statuses(bid, late)).containsExactly(Status.WITHDRAWN, Status.APPLIED);
    }

    @Test
    void aLineNeedsItsDepositOnceWhicheverOfItsValuesComesFirst() {
        Revision first = now();
        List<Entries> values = LongStream.of(1, 2, 0)
                .mapToObj(step -> seal(day, anna, Line.FIRST, new Revision(first.value() + step), 50, FUNDS))
                .toList();

        for (int i = 0; i < values.size(); i++) {
            assertThat(send(i + 1, day, values.get(i))).isEqualTo("receipt");
            run(SECOND);
        }

        assertThat(send(LAST, day, bid(day, anna, 1))).isEqualTo("insufficient_funds");
        assertThat(statuses(values.toArray(Entries[]::new)))
                .containsExactly(Status.WITHDRAWN, Status.WON, Status.WITHDRAWN);
    }

    @Test
    void aRevokedKeyIsRefusedAndItsReplacementHasItsLinesAndFundsAtOnce() {
        Entries stolen = seal(day, anna, Line.FIRST, new Revision(Revision.MOST), FUNDS, FUNDS);
        assertThat(send(1, day, stolen)).isEqualTo("receipt");
        Sealer.Bidder owner = new Sealer.Bidder(SigningKey.generate(dice), 0);

        order(new Instruction.Revoke("anna", owner.key().verifyingKey()));

        Entries own = seal(day, owner, Line.FIRST, now(), 50, FUNDS);
        assertThat(send(2, day, bid(day, anna, 0))).isEqualTo("key_revoked");
        assertThat(send(2, day, own)).isEqualTo("receipt");
        assertThat(statuses(stolen, own)).containsExactly(Status.REVOKED, Status.WON);
    }

    @Test
    void aValidatorThatHasMissedARevocationNeitherLetsTheOldKeyWinNorRefusesTheNewOne() {
        Network.Obstacle obstacle = withhold(LogMessage.class);
        Sealer.Bidder owner = new Sealer.Bidder(SigningKey.generate(dice), 0);
        order(new Instruction.Revoke("anna", owner.key().verifyingKey()));
        Entries stolen = value(Line.FIRST, now(), 90);

        assertThat(send(LAST, day, stolen)).isEqualTo("receipt");
        assertThat(send(LAST, day, bid(day, owner, 1))).isEqualTo("busy");

        obstacle.remove();
        assertThat(statuses(stolen)).containsExactly(Status.REVOKED);
    }

    @Test
    void aWithdrawnLotTakesNoBidAndHoldsNoDepositThoughAValidatorThatLagsTookOne() {
        Entries earlier = bid(day, anna, FUNDS / 2);
        assertThat(send(1, day, earlier)).isEqualTo("receipt");
        Network.Obstacle obstacle = withhold(LogMessage.class);

        order(new Instruction.WithdrawLots(day.auction(), List.of(0)));

        Entries later = bid(day, anna, FUNDS / 2);
        assertThat(send(LAST, day, later)).isEqualTo("receipt");
        assertThat(send(2, day, bid(day, anna, 0))).isEqualTo("lot_withdrawn");
        obstacle.remove();
        Sealer next = list("next", 90);
        assertThat(send(2, next, bid(next, anna, FUNDS))).isEqualTo("receipt");
        assertThat(statuses(earlier, later)).containsExactly(Status.LOT_WITHDRAWN, Status.LOT_WITHDRAWN);
    }

    @Test
    void aSuspensionIsFinalForTheAuctionsThatItReached() {
        Entries earlier = value(Line.FIRST, now(), 90);
        assertThat(send(1, day, earlier)).isEqualTo("receipt");

        order(new Instruction.Suspend("anna", true));
        order(new Instruction.Suspend("anna", false));

        Sealer next = list("next", 90);
        assertThat(send(2, day, bid(day, anna, 0))).isEqualTo("account_suspended");
        assertThat(send(2, next, bid(next, anna, FUNDS))).isEqualTo("receipt");
        assertThat(statuses(earlier)).containsExactly(Status.SUSPENDED);
    }

    @Test
    void anEntryThatOutrunsItsAccountsEnrolmentIsCountedWithIt() {
        Network.Obstacle obstacle = withhold(LogMessage.class);
        Sealer.Bidder boris = enrol("boris");
        Entries bid = bid(day, boris, 7);
        assertThat(send(1, day, bid)).isEqualTo("receipt");
        run(SECOND);
        obstacle.remove();
        run(SECOND);
        assertThat(machines.getLast().validator().orElseThrow().heldCents(1)).isEqualTo(7);
        assertThat(lookUp(LAST, day, bid)).isEqualTo("receipt");
    }

    @Test
    void aValidatorSaysThatItHasCountedTheDepositsOnlyOnceItHas() {
        Network.Obstacle obstacle = withhold(BiddingMessage.class);
        assertThat(send(1, day, bid(day, anna, 7))).isEqualTo("receipt");
        assertThat(this.<Boolean>ask(LAST, (it, then) -> it.whenDepositsAreCounted(OptionalInt.empty(), then)))
                .isFalse();
        agenda.after(SECOND, obstacle::remove);
        assertThat(this.<Boolean>ask(LAST, (it, then) -> it.whenDepositsAreCounted(OptionalInt.empty(), then)))
                .isTrue();
        assertThat(machines.getLast().validator().orElseThrow().heldCents(0)).isEqualTo(7);
    }

    @Test
    void onlyAnEntryThatTheCutLacksIsCalledLate() {
        Sealer soon = list("soon", 3);
        withhold(Message.class);
        Entries counted = bid(soon, anna, 1);
        assertThat(send(1, soon, counted)).isEqualTo("receipt");
        run(4 * SECOND);
        assertThat(send(1, soon, bid(soon, anna, 1))).isEqualTo("closed");
        assertThat(send(LAST, soon, counted)).isEqualTo("pending");

        // By now the others have settled the auction, and dropped it from memory.
        run(10 * SECOND);
        assertThat(send(1, soon, counted)).isEqualTo("pending");
        assertThat(lookUp(1, soon, counted)).isEqualTo("pending");
        assertThat(send(1, soon, bid(soon, anna, 1))).isEqualTo("closed");
    }

    @Test
    void aValidatorWhoseClockAloneHasReachedTheCloseSendsTheClientOn() {
        Sealer soon = list("soon", 3);
        machines.getLast().setClock(SECOND);
        run(2_300 * MS);
        assertThat(send(LAST, soon, bid(soon, anna, 1))).isEqualTo("not_ready");
    }
}
