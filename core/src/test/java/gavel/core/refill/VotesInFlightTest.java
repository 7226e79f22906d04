package gavel.core.refill;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.message.HoldingsMessage;
import gavel.core.message.LaneMessage;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Validator 2 promises a batch to all, and few get it. Validator 1 then starts on a new disk. */
class VotesInFlightTest {
    private final SmallShard shard = SmallShard.open();

    @Test
    void aBatchThatOnlyItsOwnerHasIsNotWaitedFor() {
        promiseAndGiveOnlyTo(List.of());
        shard.replaceFirstDisk();
        assertThat(shard.refillsWithin(Duration.ofSeconds(5))).isTrue();
    }

    /** With the owner's and the forgotten vote, these two make a certificate. */
    @Test
    void aBatchThatMayHaveACertificateIsWaitedFor() {
        promiseAndGiveOnlyTo(List.of(3, 4));
        shard.replaceFirstDisk();
        assertThat(shard.refillsWithin(Duration.ofSeconds(30))).isFalse();
        shard.loss = (_, _, message) -> message instanceof LaneMessage.Tick;
        assertThat(shard.refillsWithin(Duration.ofSeconds(5))).isTrue();
    }

    @Test
    void theWordOfAPeerThatKnewOnlyAnEarlierBootDoesNotCount() {
        promiseAndGiveOnlyTo(List.of());
        shard.toFirst = (_, message, deliver) -> deliver.accept(
                message instanceof HoldingsMessage.NotHeld(int boot, var auction, var batches)
                        ? new HoldingsMessage.NotHeld(boot - 1, auction, batches)
                        : message);
        shard.replaceFirstDisk();
        assertThat(shard.refillsWithin(Duration.ofSeconds(30))).isFalse();
    }

    private void promiseAndGiveOnlyTo(List<Integer> holders) {
        int before = shard.entriesOnDisk(2);
        shard.loss = (_, to, message) -> switch (message) {
            case LaneMessage.Tick _ -> !holders.contains(to);
            case LaneMessage.Batches reply ->
                reply.batches().stream()
                        .anyMatch(batch ->
                                batch.header().end() > SmallShard.BATCHES_PER_LANE * SmallShard.BIDS_PER_BATCH);
            default -> false;
        };
        shard.bidAt(2);
        shard.agenda.runFor(Duration.ofSeconds(2));
        assertThat(IntStream.rangeClosed(3, SmallShard.SIZE)
                        .filter(peer -> shard.entriesOnDisk(peer) > before)
                        .boxed()
                        .toList())
                .isEqualTo(holders);
    }
}
