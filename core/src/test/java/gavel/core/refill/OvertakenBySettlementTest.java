package gavel.core.refill;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.Validator;
import gavel.core.message.OpeningMessage;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The others settle an auction before validator 1 has stored its rows. */
class OvertakenBySettlementTest {
    private final SmallShard shard = SmallShard.closing();
    private final Validator first = shard.validator(1);

    @Test
    void itIsRefillingFromTheSettlementUntilItHasTheRows() {
        assertThat(first.refilling()).isFalse();
        shard.loss = (_, to, message) -> to == 1 && message instanceof OpeningMessage;
        runUntilSettled();
        assertThat(shard.agenda.runUntil(Duration.ofSeconds(3), () -> !first.refilling()))
                .isFalse();

        shard.loss = (_, _, _) -> false;
        assertThat(shard.refillsWithin(Duration.ofSeconds(5))).isTrue();
        assertThat(first.results().hasRows(shard.auction)).isTrue();
    }

    @Test
    void rowsThatACrashCutsShortAfterTheAuctionHasLeftMemoryComeBack() {
        holdUpTheRowsFor20sOrMore();
        runUntilSettled();
        shard.agenda.runFor(Duration.ofSeconds(15));
        assertThat(first.results().hasRows(shard.auction)).isTrue();
        assertThat(shard.isWhole(1)).isFalse();

        shard.restart(1);
        assertThat(shard.refillsWithin(Duration.ofSeconds(30))).isTrue();
        assertThat(shard.isWhole(1)).isTrue();
    }

    @Test
    void withoutACrashItIsReadyOnceThoseRowsAreOnDisk() {
        holdUpTheRowsFor20sOrMore();
        runUntilSettled();
        shard.agenda.runFor(Duration.ofSeconds(15));

        assertThat(shard.refillsWithin(Duration.ofMinutes(2))).isTrue();
        assertThat(shard.isWhole(1)).isTrue();
    }

    /** Rows are announced just before the job that writes them is queued. */
    private void holdUpTheRowsFor20sOrMore() {
        first.results().subscribe(auction -> {
            if (first.results().hasRows(auction)) {
                shard.host(1).starve(20_000);
                shard.agenda.after(Duration.ZERO, () -> shard.host(1).starve(1));
            }
        });
    }

    private void runUntilSettled() {
        assertThat(shard.agenda.runUntil(
                        Duration.ofSeconds(10), () -> first.log().ledger().endedCount() == 1))
                .isTrue();
    }
}
