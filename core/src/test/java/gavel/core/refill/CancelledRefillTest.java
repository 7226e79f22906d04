package gavel.core.refill;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.message.HoldingsMessage;
import gavel.protocol.lane.CertificateBundle;
import gavel.protocol.ledger.Instruction;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CancelledRefillTest {
    private static final int ENTRIES = SmallShard.SIZE * SmallShard.BATCHES_PER_LANE * SmallShard.BIDS_PER_BATCH;

    private final SmallShard shard = SmallShard.open();

    @Test
    void itsBidsOutliveEveryDisk() {
        cancel();
        for (int validator = 1; validator <= SmallShard.SIZE; validator++) {
            int replaced = validator;
            shard.replaceDisk(replaced);
            assertThat(shard.agenda.runUntil(
                            Duration.ofSeconds(10),
                            () -> !shard.validator(replaced).refilling()))
                    .isTrue();
            assertThat(shard.entriesOnDisk(replaced)).isEqualTo(ENTRIES);
        }
    }

    @Test
    void aProcessThatHasYetToGetThemSaysSoAndALiarHidesNone() {
        cancel();
        shard.toFirst = (from, message, deliver) -> deliver.accept(
                from == 2 && message instanceof HoldingsMessage.LastTips(var auction, var _, var _)
                        ? new HoldingsMessage.LastTips(auction, Optional.of(CertificateBundle.EMPTY), List.of())
                        : message);
        shard.loss = (from, _, message) -> from > 2 && message instanceof HoldingsMessage.LastTips;
        shard.replaceFirstDisk();
        assertThat(shard.refillsWithin(Duration.ofMinutes(1))).isFalse();
        assertThat(shard.validator(1).isCopying(shard.auction)).isTrue();

        shard.loss = (_, _, _) -> false;
        assertThat(shard.refillsWithin(Duration.ofSeconds(10))).isTrue();
        assertThat(shard.entriesOnDisk(1)).isEqualTo(ENTRIES);
    }

    @Test
    void whatTooFewPeersHaveKeptCountsAsArchivedAndNotAsEmpty() {
        cancel();
        sayArchived(from -> from >= 4);
        shard.replaceFirstDisk();
        assertThat(shard.refillsWithin(Duration.ofSeconds(10))).isTrue();
        assertThat(shard.firstHasLeftItToArchives()).isTrue();
    }

    @Test
    void itIsCopiedOnceTheArchivesAreBroughtBackEvenAfterARestart() {
        cancel();
        sayArchived(from -> from >= 4);
        shard.replaceFirstDisk();
        assertThat(shard.refillsWithin(Duration.ofSeconds(10))).isTrue();
        shard.restart(1);
        assertThat(shard.refillsWithin(Duration.ofSeconds(10))).isTrue();
        assertThat(shard.firstHasLeftItToArchives()).isTrue();

        sayArchived(_ -> false);
        shard.agenda.runFor(Duration.ofSeconds(20));
        assertThat(shard.firstHasLeftItToArchives()).isFalse();
        assertThat(shard.entriesOnDisk(1)).isEqualTo(ENTRIES);
    }

    @Test
    void onePeersWordAndTheSilenceOfOthersDoNotArchiveWhatAProcessMissedTheEndOf() {
        shard.loss = (from, to, _) -> from == 1 || to == 1;
        cancel();
        shard.loss = (from, to, _) -> to == 1 && from >= 5;
        sayArchived(from -> from == 4);
        shard.restart(1);
        shard.agenda.runFor(Duration.ofMinutes(1));
        assertThat(shard.firstHasLeftItToArchives()).isFalse();
        assertThat(shard.validator(1).isCopying(shard.auction)).isTrue();

        shard.loss = (_, _, _) -> false;
        assertThat(shard.refillsWithin(Duration.ofSeconds(10))).isTrue();
        assertThat(shard.firstHasLeftItToArchives()).isFalse();
    }

    @Test
    void whatAnEarlierReleaseLeftOnOneDiskReachesAllEvenIfThatOneComesLate() {
        cancel();
        shard.agenda.runFor(Duration.ofSeconds(1));
        shard.loss = (from, to, _) -> from == SmallShard.SIZE || to == SmallShard.SIZE;
        IntStream.range(1, SmallShard.SIZE)
                .forEach(validator ->
                        shard.restart(validator, "cancelled-checked", "cancelled-earlier", "batch-2", "certificates"));
        assertThat(shard.refillsWithin(Duration.ofSeconds(10))).isTrue();
        shard.restart(1);
        assertThat(shard.refillsWithin(Duration.ofSeconds(10))).isTrue();
        assertThat(shard.entriesOnDisk(1)).isZero();

        shard.loss = (_, _, _) -> false;
        shard.restart(SmallShard.SIZE);
        assertThat(shard.agenda.runUntil(
                        Duration.ofSeconds(40),
                        () -> IntStream.rangeClosed(1, SmallShard.SIZE)
                                .noneMatch(
                                        validator -> shard.validator(validator).refilling())))
                .isTrue();
        assertThat(IntStream.range(1, SmallShard.SIZE).map(shard::entriesOnDisk))
                .as("once all are ready, and the late one's disk may be replaced")
                .containsOnly(ENTRIES);
    }

    @Test
    void aPeerThatComesAndGoesAndNeverTellsDelaysReadinessOnlyOnce() {
        cancel();
        shard.agenda.runFor(Duration.ofSeconds(1));
        for (int visit = 0; visit < 2; visit++) {
            shard.loss = (from, _, _) -> from == SmallShard.SIZE;
            if (visit == 0) {
                shard.restart(1, "cancelled-checked", "cancelled-earlier");
            }
            shard.agenda.runFor(Duration.ofSeconds(10));
            assertThat(shard.validator(1).refilling()).isFalse();
            shard.loss = (from, _, message) -> from == SmallShard.SIZE && message instanceof HoldingsMessage.LastTips;
            shard.agenda.runFor(Duration.ofSeconds(5));
            assertThat(shard.validator(1).refilling()).isEqualTo(visit == 0);
            assertThat(shard.refillsWithin(Duration.ofSeconds(35))).isTrue();
        }
    }

    @Test
    void anUpgradedStoreIsReadyOnlyWithWhatItMissedAndArchivesDoNotHideWhatItHolds() {
        cancel();
        shard.agenda.runFor(Duration.ofSeconds(1));
        sayArchived(from -> from < SmallShard.SIZE);
        shard.restart(1, "cancelled-checked", "cancelled-earlier", "batch-2", "certificates");
        assertThat(shard.refillsWithin(Duration.ofSeconds(10))).isTrue();
        assertThat(shard.entriesOnDisk(1)).isEqualTo(ENTRIES);
        assertThat(shard.firstHasLeftItToArchives()).isFalse();
    }

    @Test
    void eachOfManyTakesAFewRoundTrips() {
        IntStream.range(0, 20).forEach(number -> shard.listAndCancel("empty-" + number));
        shard.replaceFirstDisk();
        assertThat(shard.agenda.runUntil(
                        Duration.ofSeconds(10), () -> shard.validator(1).self().active()))
                .isTrue();
        assertThat(shard.refillsWithin(Duration.ofSeconds(3))).isTrue();
    }

    private void cancel() {
        shard.order(new Instruction.Cancel(shard.auction, "storm"));
    }

    private void sayArchived(IntPredicate peers) {
        shard.toFirst = (from, message, deliver) -> deliver.accept(
                peers.test(from) && message instanceof HoldingsMessage.LastTips(var auction, var _, var _)
                        ? new HoldingsMessage.LastTips(auction, Optional.empty(), List.of())
                        : message);
    }
}
