package gavel.core.tally;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.core.host.Archived;
import gavel.core.host.CloseTimes;
import gavel.core.host.Peer;
import gavel.core.message.ResultMessage;
import gavel.core.message.SlotsMessage;
import gavel.core.message.TallyMessage;
import gavel.protocol.Money;
import gavel.protocol.ledger.Command;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.tally.CertifiedTally;
import gavel.protocol.tally.Page;
import gavel.protocol.tally.ProvedLot;
import gavel.protocol.tally.ProvedPage;
import gavel.protocol.tally.ProvedRow;
import gavel.protocol.tally.Result;
import gavel.protocol.tally.Settlement;
import gavel.protocol.tally.SlotFate;
import gavel.protocol.tally.Tally;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TallyingTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 9})
    void everyProcessServesTheSameVerifiedResultAndItsShardsRows(int shards) {
        Tallies day = new Tallies(shards);
        day.runMs(150);
        day.settle();
        day.runMs(20);
        assertThat(day.running.values()).allMatch(process -> process.tallying.finished());
        assertServesAll(day);
    }

    @Test
    void aDifferentQuorumInEachShardAndLostMessagesOnlyDelayIt() {
        Tallies day = new Tallies(3);
        IntStream.range(0, 3).forEach(shard -> day.running.remove(new Peer(shard + 1, shard)));
        day.loss = 0.4;
        day.runMs(20_000);
        day.settle();
        day.runMs(20);
        assertServesAll(day);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, -1})
    void aProcessThatFiledABatchBeforeTheCutRestampedItSignsWhatTheOthersDo(long stampErrorNs) {
        Tallies day = new Tallies(1);
        day.at(1, 0).stampErrorNs = stampErrorNs;
        day.running.remove(new Peer(4, 0));
        day.at(1, 0).complete = false;
        day.runMs(100);
        day.at(1, 0).complete = true;
        day.runMs(150);
        assertThat(day.at(1, 0).results.published(day.auction.id())).isPresent();
    }

    @Test
    void nothingIsPublishedWhileOneShardLacksAQuorum() {
        Tallies day = new Tallies(2);
        day.at(1, 1).opened = false;
        day.at(2, 1).opened = false;
        day.runMs(3_000);
        for (Tallies.Member process : day.running.values()) {
            assertThat(process.results.published(day.auction.id())).isEmpty();
            assertThat(process.results.pages(day.auction.id(), 0, 0, 0, 1)).isEmpty();
        }
        day.at(2, 1).opened = true;
        day.runMs(500);
        assertThat(day.at(1, 0).results.published(day.auction.id())).isPresent();
    }

    @Test
    void rowsThatAreOnTheirWayBackFromAnArchiveExcludeNothing() {
        Tallies day = new Tallies(1);
        day.runMs(500);
        Archived.TABLE.put(day.at(1, 0).self.store(), true, day.auction.id());
        day.runMs(100);
        Results results = day.at(1, 0).results;
        assertThat(results.fate(day.auction.id(), Digest.ZERO)).isEqualTo(new SlotFate.Unknown());
        assertThat(results.fates(day.auction.id(), List.of(Digest.ZERO))).containsExactly(new SlotFate.Unknown());
        assertThat(results.pages(day.auction.id(), Tallies.LOTS, 0, Tallies.LOTS, 1))
                .isEmpty();
    }

    @Test
    void aValidatorThatIsStillOpeningPublishesTheOthersResult() {
        Tallies day = new Tallies(1);
        day.at(4, 0).opened = false;
        day.runMs(500);
        Results slow = day.at(4, 0).results;
        assertThat(slow.published(day.auction.id()).orElseThrow().result().verify(day.cluster))
                .isTrue();
        assertThat(slow.fate(day.auction.id(), day.bids.getFirst().slot())).isEqualTo(new SlotFate.Unknown());
    }

    @Test
    void aProcessThatIsStillOpeningSecondsItsShardsTally() {
        Tallies day = new Tallies(2);
        day.at(4, 1).opened = false;
        // Its vote must stand in for the third validator's, whose signature is spoiled.
        day.forge = (from, message) -> from.equals(new Peer(3, 1)) && message instanceof TallyMessage.Signed signed
                ? new TallyMessage.Signed(
                        signed.auction(),
                        signed.kind(),
                        signed.roots(),
                        day.at(3, 1).self.vote(Digest.ZERO))
                : message;
        day.runMs(500);
        assertThat(day.at(1, 0).results.published(day.auction.id())).isPresent();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFullMachineLeavesItsRowsUntilItIsIdleOrTheShardIsHeld(boolean oneCore) {
        Tallies day = new Tallies(1);
        for (int validator = 1; validator <= 2; validator++) {
            day.at(validator, 0).host.oneCore = oneCore;
            day.at(validator, 0).host.coresFull = true;
        }
        day.runMs(500);
        assertThat(day.at(3, 0).results.published(day.auction.id())).isEmpty();
        day.at(1, 0).host.coresFull = false;
        day.runMs(500);
        assertThat(day.at(3, 0).results.published(day.auction.id())).isPresent();
        assertThat(day.at(2, 0).tallying.finished()).isFalse();
        day.hold(0);
        day.runMs(500);
        assertThat(day.at(2, 0).tallying.finished()).isTrue();
    }

    @Test
    void aFullMachineThatHasLaggedLeavesItsRowsOnlyUntilTheShardIsHeld() {
        Tallies day = new Tallies(1);
        Tallies.Member slow = day.at(1, 0);
        slow.host.coresFull = true;
        slow.opened = false;
        IntStream.rangeClosed(2, 4).forEach(slow.self.strain()::onLagging);
        day.runMs(500);
        assertThat(slow.self.closeTimes().latest().orElseThrow().steps())
                .containsKey(CloseTimes.Step.RESULT)
                .doesNotContainKey(CloseTimes.Step.ROWS);
        day.hold(0);
        day.runMs(500);
        assertThat(slow.self.closeTimes().latest().orElseThrow().steps()).containsKey(CloseTimes.Step.ROWS);
        slow.opened = true;
        day.runMs(500);
        assertThat(slow.tallying.finished()).isTrue();
    }

    @Test
    void aSlotIsInNoOtherShardOnlyOnceEachHasSaidSo() {
        Tallies day = new Tallies(3);
        day.runMs(200);
        Digest elsewhere = day.bids.stream()
                .filter(bid -> bid.shard() == 2)
                .findFirst()
                .orElseThrow()
                .slot();
        assertThat(search(day, Digest.ZERO, elsewhere)).containsExactly(new OtherShards.Finding.RevealedIn(2));
        assertThat(search(day, Digest.ZERO)).containsExactly(new OtherShards.Finding.None());

        day.forge = (from, message) -> from.shard() == 2 && message instanceof SlotsMessage.Searched it
                ? new SlotsMessage.Searched(it.id() + 1, true, false)
                : message;
        assertThat(search(day, elsewhere))
                .as("with an answer to another question")
                .isEmpty();

        day.forge = (_, message) -> message;
        day.start(new Peer(1, 2), new ManualHost());
        assertThat(search(day, elsewhere)).containsExactly(new OtherShards.Finding.Unknown());
    }

    private static List<OtherShards.Finding> search(Tallies day, Digest... slots) {
        List<OtherShards.Finding> findings = new ArrayList<>();
        day.at(1, 1)
                .otherShards
                .search(day.auction.id(), day.auction.cluster().shards(), List.of(slots), findings::add);
        day.runMs(20);
        return findings;
    }

    @Test
    void everyShardServesTheResultBeforeTheSettlement() {
        Tallies day = new Tallies(9);
        day.runMs(150);
        assertServesAll(day);
    }

    @Test
    void shardsThatHaveTheResultGiveItBackToAFirstShardThatHasLostIt() {
        Tallies day = new Tallies(2);
        day.runMs(150);
        day.submitted.clear();
        IntStream.rangeClosed(1, 4).forEach(validator -> day.start(new Peer(validator, 0), new ManualHost()));
        day.forge = (_, message) -> message instanceof TallyMessage.Gives(CertifiedTally tally)
                ? new TallyMessage.Holds(tally.auction(), List.of())
                : message;
        day.runMs(1_000);
        day.settle();
        day.runMs(20);
        assertServesAll(day);
    }

    @Test
    void lateProcessesDoNotMakeTheResultWaitForARetry() {
        Tallies day = new Tallies(3);
        day.at(1, 1).opened = false;
        day.at(2, 2).opened = false;
        day.at(4, 0).opened = false;
        day.runMs(190);
        for (int validator = 1; validator <= 4; validator++) {
            assertThat(day.at(validator, 0).results.published(day.auction.id())).isPresent();
        }
    }

    @Test
    void theResultDoesNotWaitForDisksButTheSettlementDoes() {
        Tallies day = new Tallies(1);
        day.running.values().forEach(process -> process.host.diskStalled = true);
        day.runMs(1_000);
        assertServesAll(day);
        assertThat(day.submitted).isEmpty();

        Result first = day.at(1, 0)
                .results
                .published(day.auction.id())
                .orElseThrow()
                .result()
                .result();
        day.cutAllPower();
        day.runMs(150);
        day.settle();
        day.cutAllPower();
        assertThat(day.auction.result().orElseThrow().result()).isEqualTo(first);
        assertServesAll(day);
    }

    @Test
    void aSettlementNeedsEveryShardsWordThatItsRowsAreStored() {
        Tallies day = new Tallies(2);
        day.runMs(150);
        Settlement sound = ((Command.Settle) day.submitted.getFirst()).settlement();
        Certificate first = sound.stored().getFirst();
        assertThat(sound.verify(day.cluster)).isTrue();
        assertThat(new Settlement(sound.result(), List.of(first)).verify(day.cluster))
                .isFalse();
        assertThat(new Settlement(sound.result(), List.of(first, first)).verify(day.cluster))
                .isFalse();
    }

    @Test
    void aForgedTallyIsDroppedAndFetchedFromSomeoneElse() {
        Tallies day = new Tallies(2);
        day.forge =
                (from, message) -> from.validator() <= 2 && message instanceof TallyMessage.Gives(CertifiedTally real)
                        ? new TallyMessage.Gives(new CertifiedTally(
                                new Tally(
                                        real.auction(),
                                        real.tally().roots(),
                                        real.tally().lots(),
                                        new byte[0]),
                                real.certificate()))
                        : message;
        day.runMs(5_000);
        day.settle();
        day.runMs(20);
        assertServesAll(day);
    }

    @Test
    void aWipedProcessCopiesTheResultAndRowsPastAPeerThatOmitsPages() {
        Tallies day = new Tallies(2);
        day.runMs(150);
        day.settle();
        day.runMs(20);
        day.forge = (from, message) -> from.validator() != 4
                        && message instanceof ResultMessage.GivesPages(Digest auction, List<ProvedPage> pages)
                ? new ResultMessage.GivesPages(auction, pages.subList(1, pages.size()))
                : message;
        day.start(new Peer(1, 1), new ManualHost());
        day.at(1, 1).tallying.stop();
        day.at(1, 1).copier.want(day.auction.id());
        day.runMs(30_000);
        day.cutAllPower();
        assertServesAll(day);
    }

    @ParameterizedTest
    @ValueSource(ints = {700, 25_000})
    void aWipedProcessCopiesTheResultAndRowsHoweverSlowTheNetwork(int delayMs) {
        Tallies day = new Tallies(1);
        day.runMs(150);
        day.settle();
        day.runMs(20);
        day.delayMs = delayMs;
        day.start(new Peer(1, 0), new ManualHost());
        Tallies.Member wiped = day.at(1, 0);
        wiped.tallying.stop();
        wiped.copier.want(day.auction.id());
        // One round trip for the result and two for the pages.
        for (int passedMs = 0; passedMs < 7 * delayMs; passedMs += 100) {
            wiped.copier.tick();
            day.runMs(100);
        }

        assertThat(wiped.copier.isIdle()).isTrue();
        day.cutAllPower();
        assertServesAll(day);
    }

    private static void assertServesAll(Tallies day) {
        Digest auction = day.auction.id();
        long highest = day.bids.stream()
                .filter(bid -> bid.lot() == 0)
                .mapToLong(Tallies.Bid::cents)
                .max()
                .orElseThrow();
        day.running.forEach((peer, process) -> {
            ProvedLot lot = process.results.published(auction).orElseThrow().lot(0);
            assertThat(lot.verify(day.cluster, auction)).isTrue();
            assertThat(lot.result().winner().orElseThrow().amount().cents()).isEqualTo(highest);
            List<Tallies.Bid> own =
                    day.bids.stream().filter(bid -> bid.shard() == peer.shard()).toList();
            for (Tallies.Bid bid : own) {
                ProvedRow proof = ((SlotFate.Included) process.results.fate(auction, bid.slot())).proof();
                assertThat(proof.under(lot.summary(), bid.slot()).orElseThrow().amount())
                        .contains(new Money(bid.cents()));
            }
            assertThat(process.results.fate(auction, Digest.ZERO)).isEqualTo(new SlotFate.Excluded());
            assertThat(process.results.pages(auction, 0, 0, 0, 99).orElseThrow().stream()
                            .flatMap(page -> page.page().rows().stream()))
                    .extracting(Page.Row::slot)
                    .isEqualTo(own.stream()
                            .filter(bid -> bid.lot() == 0)
                            .map(Tallies.Bid::slot)
                            .toList());
            assertThat(process.results.pages(auction, Tallies.LOTS, 0, Integer.MAX_VALUE, 1))
                    .contains(List.of());
            assertThat(process.results.pages(auction, -1, -1, 0, 1)).contains(List.of());
        });
    }
}
