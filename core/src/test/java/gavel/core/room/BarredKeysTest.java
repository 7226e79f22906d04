package gavel.core.room;

import static gavel.core.bidding.Batches.FUNDS;
import static gavel.core.bidding.Batches.NEW_KEY;
import static gavel.core.bidding.Batches.all;
import static gavel.core.bidding.Batches.bid;
import static gavel.core.bidding.Batches.bidOn;
import static gavel.core.bidding.Batches.bids;
import static gavel.core.bidding.Batches.first;
import static gavel.core.bidding.Batches.withdrawal;
import static gavel.core.room.ChangesTest.send;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.bidding.Bench;
import gavel.core.bidding.Reply;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.lane.LaneId;
import gavel.protocol.ledger.Instruction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A revocation or a suspension reaches an open auction. */
class BarredKeysTest {
    private static final Instruction REVOKE =
            new Instruction.Revoke("a", NEW_KEY.key().verifyingKey());

    private Bench bench = new Bench();

    @Test
    void aCopyIsProposedThoughItsKeyWasUnknownHereWhenItCame() {
        Entries bid = bid(NEW_KEY, 0, 1);
        bench.propose(first(bid));
        bench.send(1, bid);
        bench.log(REVOKE);
        bench.runWithPeers(500);
        assertThat(bench.ownEntries()).isEqualTo(bid);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theNewKeyHasAllTheFundsAndTheLinesThatAThiefTook(boolean restarts) {
        bench.makeFirm(first(bidOn(1, 1_000, FUNDS / 2)), 5);
        send(bench, bidOn(2, 1_000, FUNDS / 2));
        bench.log(REVOKE);
        if (restarts) {
            bench = bench.restarted();
            bench.run(500);
        }
        assertThat(bench.heldCents(0)).isZero();

        assertThat(send(bench, all(bidOn(NEW_KEY, Line.FIRST, 1, FUNDS), bidOn(3, 1, 0), withdrawal(1, 2_000))))
                .containsExactly("receipt", "key_revoked", "key_revoked");
        assertThat(bench.heldCents(0)).isEqualTo(FUNDS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theNewKeyHasRoomOfItsOwn(boolean restarts) {
        bench = ChangesTest.small();
        ChangesTest.useUpTheRoom(bench);
        bench.log(REVOKE);
        if (restarts) {
            bench = bench.restarted();
            bench.run(500);
        }
        Reply onAnotherConnection = bench.send(2, bids(NEW_KEY, 100));
        bench.runWithPeers(300);
        assertThat(onAnotherConnection.words()).containsOnly("receipt");
    }

    @Test
    void itDoesNotMatterWhetherEntriesOrTheOrderComeFirst() {
        bench.makeFirm(first(bidOn(NEW_KEY, Line.FIRST, 1, 300)), 5);
        assertThat(send(bench, bid(NEW_KEY, 0, 1))).containsExactly("unknown_account");
        bench.log(REVOKE);
        bench.makeFirm(first(new LaneId(3, 1), all(bidOn(2, 1, FUNDS), withdrawal(1, 2))), 6);

        assertThat(bench.heldCents(0)).isEqualTo(300);
        assertThat(send(bench, all(bid(NEW_KEY, 0, 701), bid(NEW_KEY, 0, 700))))
                .containsExactly("insufficient_funds", "receipt");
    }

    @Test
    void aSuspendedAccountHoldsNothingAndIsNotLetBackIntoTheAuction() {
        send(bench, bid(FUNDS));
        bench.log(new Instruction.Suspend("a", true));
        assertThat(send(bench, bid(0))).containsExactly("account_suspended");
        bench.log(new Instruction.Suspend("a", false));
        assertThat(send(bench, bid(0))).containsExactly("account_suspended");
        assertThat(bench.heldCents(0)).isZero();
    }

    @Test
    void aPlannedChangeOfKeyVoidsNothing() {
        send(bench, bid(5));
        bench.log(new Instruction.ChangeKey("a", NEW_KEY.key().verifyingKey()));
        assertThat(send(bench, all(bid(2), bid(NEW_KEY, 0, 1)))).containsExactly("receipt", "unknown_account");
        assertThat(bench.heldCents(0)).isEqualTo(7);
    }

    /** It will have a row, and its receipt is the proof of that. */
    @Test
    void anEntryThatWasTakenBeforeItsKeyWasRevokedKeepsItsReceipt() {
        Entries bid = bid(5);
        send(bench, bid);
        bench.log(REVOKE);
        assertThat(send(bench, bid)).containsExactly("receipt");
    }
}
