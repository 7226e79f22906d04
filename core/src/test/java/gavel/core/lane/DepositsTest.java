package gavel.core.lane;

import static gavel.core.lane.Batches.ACCOUNT;
import static gavel.core.lane.Batches.AUCTION;
import static gavel.core.lane.Batches.FUNDS;
import static gavel.core.lane.Batches.LANE;
import static gavel.core.lane.Batches.SEALER;
import static gavel.core.lane.Batches.after;
import static gavel.core.lane.Batches.bid;
import static gavel.core.lane.Batches.first;
import static gavel.core.lane.Batches.replacement;
import static gavel.core.lane.Batches.slot;
import static gavel.core.lane.Batches.times;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.message.LaneMessage;
import gavel.protocol.bid.Change;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.LaneId;
import java.util.List;
import org.junit.jupiter.api.Test;

class DepositsTest {
    private final Bench bench = new Bench();

    @Test
    void depositsInOtherLanesCountAndAReplacementFreesItsOwn() {
        Entries elsewhere = bid(FUNDS);
        bench.makeFirm(first(elsewhere), 5);
        assertThat(bench.submit(bid(1)).words()).containsExactly("insufficient_funds");
        bench.submit(replacement(Change.first(slot(elsewhere)), 600));
        assertThat(bench.heldCents(0)).isEqualTo(600);
    }

    @Test
    void eachRevisionUsesTheDepositOfTheOneBeforeAndALateOneHoldsNothing() {
        Entries bid = bid(FUNDS);
        Change first = Change.first(slot(bid));
        Change third = first.next().next();
        bench.submit(bid);
        bench.submit(replacement(first, FUNDS - 1));
        bench.submit(replacement(third, FUNDS - 10));
        assertThat(bench.heldCents(0)).isEqualTo(FUNDS - 10);
        bench.submit(replacement(first.next(), 5));
        assertThat(bench.heldCents(0)).isEqualTo(FUNDS - 10);
        bench.submit(SEALER.withdrawal(ACCOUNT, 0, third.next()));
        assertThat(bench.heldCents(0)).isZero();
        assertThat(bench.ownEntries().count()).isEqualTo(5);
    }

    @Test
    void changesWithOneRevisionHoldTheLargestDepositUntilAHigherOneComes() {
        Entries bid = bid(600);
        Change first = Change.first(slot(bid));
        bench.submit(bid);
        bench.submit(replacement(first, 700));
        bench.submit(replacement(first, FUNDS));
        bench.submit(replacement(first, 800));
        assertThat(bench.ownEntries().count()).isEqualTo(4);
        assertThat(bench.heldCents(0)).isEqualTo(FUNDS);
        bench.submit(SEALER.withdrawal(ACCOUNT, 0, first.next()));
        assertThat(bench.heldCents(0)).isZero();
    }

    @Test
    void anOverdrawnAccountCanStillChangeAPriceButNotRaiseADeposit() {
        Entries bid = bid(600);
        bench.makeFirm(first(Entries.concat(List.of(bid, bid(600)))), 5);
        Change first = Change.first(slot(bid));
        assertThat(bench.submit(replacement(first, 601)).words()).containsExactly("insufficient_funds");
        bench.submit(replacement(first, 600));
        assertThat(bench.ownEntries().count()).isOne();
    }

    @Test
    void aReplacementInAStalledTipHoldsOnlyWhatItAdds() {
        Entries bid = bid(7);
        Change first = Change.first(slot(bid));
        Batch two = after(first(bid), replacement(first, 9));
        bench.propose(first(bid), two);
        bench.certify(two, 6);
        bench.run(2_500);
        assertThat(bench.heldCents(0)).isEqualTo(9);
        bench.submit(replacement(first.next(), 3));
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
        Entries bid = bid(7);
        Batch two = after(first(bid), SEALER.withdrawal(ACCOUNT, 0, Change.first(slot(bid))));
        bench.propose(first(bid), two);
        bench.certify(two, 6);
        bench.run(2_500);
        return two;
    }

    private void sayHeight(int peer, int number) {
        bench.hear(peer, new LaneMessage.Have(AUCTION, List.of(new LaneMessage.Height(LANE, number))));
    }
}
