package gavel.core.refill;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.message.HoldingsMessage;
import gavel.protocol.lane.CertificateBundle;
import gavel.protocol.ledger.Instruction;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CancelledRefillTest {
    private static final int ENTRIES = SmallShard.SIZE * SmallShard.BATCHES_PER_LANE * SmallShard.BIDS_PER_BATCH;

    private final SmallShard shard = SmallShard.open();

    @BeforeEach
    void cancel() {
        shard.order(new Instruction.Cancel(shard.auction, "storm"));
    }

    @Test
    void itsBidsOutliveEveryDisk() {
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
        shard.toFirst = (from, message, deliver) -> deliver.accept(
                from == 2 && message instanceof HoldingsMessage.LastTips(var auction, var _)
                        ? new HoldingsMessage.LastTips(auction, Optional.of(CertificateBundle.EMPTY))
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
        shard.toFirst = (from, message, deliver) -> deliver.accept(
                from >= 4 && message instanceof HoldingsMessage.LastTips(var auction, var _)
                        ? new HoldingsMessage.LastTips(auction, Optional.empty())
                        : message);
        shard.replaceFirstDisk();
        assertThat(shard.refillsWithin(Duration.ofSeconds(10))).isTrue();
        assertThat(shard.firstHasLeftItToArchives()).isTrue();
    }
}
