package gavel.core.refill;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.core.TestCluster;
import gavel.core.host.Archived;
import gavel.core.host.Self;
import gavel.core.host.Table;
import gavel.core.lane.ShardLimits;
import gavel.core.log.ControlLog;
import gavel.core.message.RefillMessage;
import gavel.core.message.ResultMessage;
import gavel.core.opening.Opening;
import gavel.core.tally.ResultCopier;
import gavel.core.tally.Results;
import gavel.protocol.Edition;
import gavel.protocol.ledger.Ended;
import gavel.protocol.ledger.OrderMemory;
import gavel.protocol.ledger.Snapshot;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.tally.CertifiedResult;
import gavel.protocol.tally.LotResult;
import gavel.protocol.tally.Result;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Whose word makes a process leave a settled auction to the archives. Six may lie, and nobody gives anything. */
class RefillTest {
    private static final Digest AUCTION = new Digest(1, 2, 3, 4);
    private static final int TICK_MS = 200;

    private final ManualHost host = new ManualHost();
    private TestCluster keys = TestCluster.of(21, 14, 1);
    private Refill refill;
    private boolean othersHaveLostIt = true;

    @BeforeEach
    void startAfterASettlement() {
        Self self = keys.self(21, host);
        ControlLog log = new ControlLog(self, () -> 0, () -> {});
        log.ledger()
                .restore(new Snapshot(
                        1,
                        9,
                        List.of(),
                        List.of(),
                        List.of(new Ended(
                                AUCTION,
                                "monday",
                                Optional.empty(),
                                0,
                                Optional.empty(),
                                1,
                                1,
                                0,
                                9,
                                Optional.empty(),
                                Optional.empty())),
                        new OrderMemory.Image(0, List.of(), List.of()),
                        Optional.empty(),
                        Optional.empty(),
                        List.of(),
                        Optional.empty(),
                        List.of(),
                        Optional.empty(),
                        Optional.empty(),
                        Optional.empty()));
        self.activate();
        refill = new Refill(
                self,
                keys.shares().getLast(),
                log,
                new ResultCopier(self, new Results(self)),
                _ -> false,
                () -> ShardLimits.ENTRIES_PER_SHARD);
    }

    @Test
    void rowsAreGivenUpOnlyWhenEveryPeerWasAskedAndAnHonestOneHasArchivedThem() {
        storeTheOpening();
        storeTheResult();

        othersHaveLostIt = false;
        runWhileTheySayArchived(12, 120);
        assertThat(isLeftToArchives()).as("on the silence of the others").isFalse();

        othersHaveLostIt = true;
        runWhileTheySayArchived(6, 120);
        assertThat(isLeftToArchives()).isFalse();
        assertThat(refill.isIdle()).isFalse();

        runWhileTheySayArchived(7, 60);
        assertThat(isLeftToArchives()).isTrue();
        assertThat(refill.isIdle()).isTrue();
    }

    @Test
    void anAuctionThatLacksOnlyItsResultIsNeverTakenForArchived() {
        storeTheOpening();
        new Table<>("page-root", Digest.class).put(host, Digest.ZERO, AUCTION);
        host.runMs(1);

        runWhileTheySayArchived(20, 120);
        assertThat(isLeftToArchives()).isFalse();
        assertThat(refill.isIdle()).isFalse();
    }

    @Test
    void rowsAreNotGivenUpWhileAPeerHasYetToBeAsked() {
        storeTheOpening();
        storeTheResult();

        runWhileTheySayArchived(12, 19);
        assertThat(isLeftToArchives()).isFalse();
        runWhileTheySayArchived(12, 3);
        assertThat(isLeftToArchives()).isTrue();
    }

    @Test
    void anAuctionIsGivenUpUntriedOnlyOnTheWordOfAQuorumLessOne() {
        runWhileTheySayArchived(12, 5);
        assertThat(isLeftToArchives()).isFalse();
        runWhileTheySayArchived(13, 1);
        assertThat(isLeftToArchives()).isTrue();
        assertThat(refill.isIdle()).as("idle, without even the result").isFalse();
    }

    @Test
    void winnersThatNoPeerHasAreGivenUpWithoutAWaitForEach() {
        storeADivisibleLotsResult();
        Self self = keys.self(21, host);
        ResultCopier copier = new ResultCopier(self, new Results(self));
        copier.want(AUCTION);
        copier.forgoRows(AUCTION);
        copier.seekWinners(AUCTION);
        copier.tick();
        assertThat(copier.isIdle()).isFalse();

        for (int round = 0; round < 20; round++) {
            self.others().forEach(peer -> copier.onMessage(peer, new ResultMessage.GivesPages(AUCTION, List.of())));
        }
        assertThat(copier.isIdle()).isTrue();
    }

    /** A cluster that has handed over keeps its rules for good, whatever release its processes run. */
    @ParameterizedTest
    @EnumSource
    void aRestartDoesNotEndTheSearchForThem(Edition rules) {
        keys = TestCluster.of(21, 14, 1, rules);
        startAfterASettlement();
        storeADivisibleLotsResult();
        runWhileTheySayArchived(13, 1);
        assertThat(isLeftToArchives()).isTrue();

        startAfterASettlement();
        runWhileTheySayArchived(13, 1);
        assertThat(refill.isIdle()).isFalse();
        runWhileTheySayArchived(13, 30);
        assertThat(refill.isIdle()).isTrue();

        startAfterASettlement();
        runWhileTheySayArchived(13, 1);
        assertThat(refill.isIdle()).as("idle, once all were asked").isTrue();
    }

    private void storeADivisibleLotsResult() {
        storeTheResult(new LotResult(
                "cable",
                Optional.empty(),
                Optional.empty(),
                0,
                Optional.of(LotResult.Cleared.NOTHING),
                Optional.empty()));
    }

    private void storeTheOpening() {
        new Table<>("opening.finished", Long.class).put(host, 0L, AUCTION);
        host.runMs(1);
        assertThat(Opening.isStored(host, AUCTION)).isTrue();
    }

    private void storeTheResult(LotResult... lots) {
        Result result = new Result(AUCTION, List.of(Digest.ZERO), List.of(lots));
        new Table<>("result", CertifiedResult.class)
                .put(host, new CertifiedResult(result, new Certificate(List.of())), AUCTION);
        host.runMs(1);
    }

    private void runWhileTheySayArchived(int peers, int seconds) {
        for (int tick = 0; tick < seconds * 1000 / TICK_MS; tick++) {
            refill.tick();
            for (RefillMessage.Lacks lacks : host.take(RefillMessage.Lacks.class)) {
                IntStream.rangeClosed(1, peers)
                        .forEach(peer -> refill.onMessage(peer, new RefillMessage.Archived(lacks.auction())));
                IntStream.rangeClosed(peers + 1, othersHaveLostIt ? 13 : 0)
                        .forEach(peer -> refill.onMessage(peer, new RefillMessage.Kept(lacks.auction(), false)));
            }
            host.runMs(TICK_MS);
        }
    }

    private boolean isLeftToArchives() {
        return Archived.TABLE.get(host, AUCTION).isPresent();
    }
}
