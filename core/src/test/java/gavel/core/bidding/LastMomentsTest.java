package gavel.core.bidding;

import static gavel.core.bidding.Batches.CLOSE_MS;
import static gavel.core.bidding.Batches.after;
import static gavel.core.bidding.Batches.bid;
import static gavel.core.bidding.Batches.first;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.NetworkedHost;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Batch;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What still stands between a bid and the close, and between the close and the result. */
class LastMomentsTest {
    private final Bench bench = new Bench();

    @Test
    @ExpectedToFail(
            value = "a bid needs a round of votes before the close, so one that comes in the last moments is missed",
            withExceptions = AssertionError.class)
    void aValidatorVotesForABidThatReachedItBeforeTheClose() {
        bench.runUntil(CLOSE_MS - 5);
        bench.send(1, bid(1));
        assertThat(bench.run(500)).contains("vote 1.1#1");
    }

    @Test
    @ExpectedToFail(
            value = "a validator seals by its own clock, so with a bare quorum one fast clock ends bidding for all",
            withExceptions = AssertionError.class)
    void aValidatorStillVotesWhileOnlyItsOwnClockHasReachedTheClose() {
        bench.runUntil(CLOSE_MS - 100);
        List<Integer> peers = bench.inEarshot;
        bench.inEarshot = List.of();
        peers.forEach(peer -> NetworkedHost.heartbeat(bench.self, peer, 0, Batches.ns(CLOSE_MS - 5_000)));
        bench.run(200);
        assertThat(bench.propose(first(bid(1)))).contains("vote 2.1#1");
    }

    @Test
    void aValidatorThatReturnsVotesForANewBatchAtOnce() {
        Batch missed = first(bid(1));
        bench.certify(missed, 5);
        assertThat(bench.propose(after(missed, bid(2)))).contains("vote 2.1#2");
    }

    @Test
    void aBidThatMetAStallGoesAheadOfAnotherClientsLaterOne() {
        Entries opener = bid(1);
        Entries old = bid(2);
        Entries later = bid(3);
        bench.submit(opener);
        bench.run(1_000);
        bench.send(2, old);
        bench.runWithPeers(300);

        bench.send(3, later);
        bench.runWithPeers(100);
        bench.send(2, old);
        bench.runWithPeers(300);
        assertThat(bench.ownEntries()).isEqualTo(Entries.concat(List.of(opener, old, later)));
    }

    @Test
    void aBidThatMetAnOutageGoesAheadOfAnotherClientsLaterOne() {
        bench.inEarshot = List.of();
        bench.run(4_000);
        Entries old = bid(1);
        assertThat(bench.send(2, old, 1).words()).containsExactly("no_quorum");
        bench.inEarshot = Bench.PEERS;

        assertKeptItsPlace(bench, old);
    }

    @Test
    void aBidThatMetARestartGoesAheadOfAnotherClientsLaterOne() {
        bench.send(1, bid(3));
        bench.runWithPeers(500);
        Bench again = bench.restarted();
        Entries old = bid(1);
        assertThat(again.send(2, Batches.all(bid(4), old), 1).words()).containsExactly("not_ready", "pending");

        assertKeptItsPlace(again, old);
    }

    /** Another client's bid comes once all is well, just before the older one's next try. */
    private static void assertKeptItsPlace(Bench bench, Entries old) {
        Entries later = bid(2);
        bench.runWithPeers(300);
        bench.send(3, later);
        bench.runWithPeers(100);
        bench.send(2, old);
        bench.runWithPeers(300);
        assertThat(bench.ownEntries()).isEqualTo(Entries.concat(List.of(old, later)));
    }

    @Test
    @ExpectedToFail(
            value =
                    "if the quorum is lost at the close, a client is sent away after 8 s, and must ask again once it returns",
            withExceptions = AssertionError.class)
    void aClientWaitsForItsReceiptUntilTheQuorumReturns() {
        bench.runUntil(CLOSE_MS - 100);
        Reply reply = bench.send(1, bid(1));
        bench.run(Bench.TICK_MS);
        bench.certify(bench.ownBatches().getFirst(), bench.nowMs());
        bench.inEarshot = List.of();

        bench.run(10_000);
        assertThat(reply.words()).doesNotContain("pending");
    }
}
