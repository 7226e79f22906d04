package gavel.core.room;

import static gavel.core.bidding.Batches.ACCOUNT;
import static gavel.core.bidding.Batches.AUCTION;
import static gavel.core.bidding.Batches.FUNDS;
import static gavel.core.bidding.Batches.LANE;
import static gavel.core.bidding.Batches.after;
import static gavel.core.bidding.Batches.all;
import static gavel.core.bidding.Batches.bid;
import static gavel.core.bidding.Batches.bidOn;
import static gavel.core.bidding.Batches.first;
import static gavel.core.bidding.Batches.slot;
import static gavel.core.bidding.Batches.times;
import static gavel.core.bidding.Batches.withdrawal;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.bidding.Batches;
import gavel.core.bidding.Bench;
import gavel.core.bidding.Reply;
import gavel.core.message.LaneMessage;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.LaneId;
import java.util.List;
import org.junit.jupiter.api.Test;

class DepositsTest {
    private Bench bench = new Bench();

    @Test
    void depositsInOtherLanesCountAndAReplacementFreesItsOwn() {
        bench.makeFirm(first(bidOn(1, 1, FUNDS)), 5);
        assertThat(bench.submit(bidOn(2, 1, 1)).words()).containsExactly("insufficient_funds");
        makeFirmHere(bidOn(1, 2, 600));
        assertThat(bench.heldCents(0)).isEqualTo(600);
    }

    @Test
    void aPlainBidIsOnTheLineThatItsSlotBeginsWith() {
        bench = Bench.underV5();
        Entries bid = Batches.plainBids(1, FUNDS);
        bench.submit(bid);
        makeFirmHere(bidOn(ACCOUNT, Line.startOf(slot(bid)), 0, 600));
        assertThat(bench.heldCents(0)).isEqualTo(600);
    }

    @Test
    void eachRevisionUsesTheDepositOfTheOneBeforeAndALateOneHoldsNothing() {
        bench.submit(bidOn(1, 1, FUNDS));
        bench.submit(bidOn(1, 2, FUNDS - 1));
        makeFirmHere(bidOn(1, 4, FUNDS - 10));
        assertThat(bench.heldCents(0)).isEqualTo(FUNDS - 10);
        bench.submit(bidOn(1, 3, 2 * FUNDS));
        assertThat(bench.heldCents(0)).isEqualTo(FUNDS - 10);
        makeFirmHere(withdrawal(1, 5));
        assertThat(bench.heldCents(0)).isZero();
        assertThat(bench.ownEntries().count()).isEqualTo(5);
    }

    @Test
    void aWithdrawalOfALineWithNoBidIsTakenAndAHeldBidThenHoldsNothing() {
        makeFirmHere(withdrawal(1, 2));
        assertThat(bench.ownEntries().count()).isOne();
        bench.makeFirm(first(bidOn(1, 1, FUNDS)), 5);
        assertThat(bench.heldCents(0)).isZero();
    }

    @Test
    void anOverdrawnAccountCanStillChangeAPriceOrWithdrawButNotRaiseADeposit() {
        bench.makeFirm(first(all(bidOn(1, 1, 600), bidOn(2, 1, 600), bidOn(3, 1, 600))), 5);
        assertThat(bench.submit(bidOn(1, 2, 601)).words()).containsExactly("insufficient_funds");
        Entries taken = all(bidOn(1, 2, 600), bidOn(2, 2, 599), withdrawal(3, 2));
        Reply reply = bench.send(1, taken);
        bench.runWithPeers(300);
        assertThat(reply.words()).containsExactly("receipt", "receipt", "receipt");
        assertThat(bench.heldCents(0)).isEqualTo(1_199);
    }

    @Test
    void aReplacementInAStalledTipHoldsOnlyWhatItAdds() {
        Batch one = first(bidOn(1, 1, 7));
        Batch two = after(one, bidOn(1, 2, 9));
        bench.propose(one, two);
        bench.certify(two, 6);
        bench.run(2_500);
        assertThat(bench.heldCents(0)).isEqualTo(9);
        makeFirmHere(bidOn(1, 3, 3));
        assertThat(bench.heldCents(0)).isEqualTo(3);
    }

    @Test
    void aLiarsCopiesOfABidHoldItsDepositOnce() {
        Entries bid = bid(7);
        bench.makeFirm(first(bid), 5);
        bench.makeFirm(first(new LaneId(3, 1), times(100, bid)), 6);
        assertThat(bench.heldCents(0)).isEqualTo(7);
    }

    @Test
    void aDepositIsHeldOnceThoughItsLanesOwnerDiedBeforeRecordingIt() {
        Batch one = first(bid(7));
        bench.propose(one);
        bench.certify(one, 5);
        bench.run(2_500);
        assertThat(bench.heldCents(0)).isEqualTo(7);

        bench.makeFirm(one, 5);
        assertThat(bench.firmStampsMs()).containsExactly(5L);
        assertThat(bench.heldCents(0)).isEqualTo(7);
    }

    @Test
    void aWithdrawalInAStalledTipFreesItsDepositOnceAQuorumHoldsTheTip() {
        stallOnAWithdrawal();
        for (int repeat = 0; repeat < 2; repeat++) {
            sayHeight(3, 2);
            sayHeight(4, 1);
        }
        assertThat(bench.heldCents(0)).isEqualTo(7);
        sayHeight(4, 2);
        assertThat(bench.heldCents(0)).isZero();
    }

    @Test
    void aWithdrawalInAStalledTipFreesNothingUntilItIsCertainToCount() {
        Batch two = stallOnAWithdrawal();
        assertThat(bench.heldCents(0)).isEqualTo(7);
        bench.makeFirm(two, 6);
        assertThat(bench.heldCents(0)).isZero();
    }

    private Batch stallOnAWithdrawal() {
        Entries bid = bidOn(1, 1, 7);
        Batch two = after(first(bid), withdrawal(1, 2));
        bench.propose(first(bid), two);
        bench.certify(two, 6);
        bench.run(2_500);
        return two;
    }

    private void makeFirmHere(Entries entry) {
        assertThat(ChangesTest.send(bench, entry)).containsExactly("receipt");
    }

    private void sayHeight(int peer, int number) {
        bench.hear(peer, new LaneMessage.Have(AUCTION, List.of(new LaneMessage.Height(LANE, number))));
    }
}
