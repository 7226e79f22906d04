package gavel.core.refill;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.message.BiddingMessage;
import gavel.core.message.LaneMessage;
import gavel.core.message.Message;
import gavel.core.message.OpeningMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All six validators stop before the close, and three start again, which is one too few. */
class WaitingForAQuorumTest {
    private final SmallShard shard = SmallShard.closing();
    private final List<Message> sent = new ArrayList<>();

    @BeforeEach
    void restartTooFew() {
        IntStream.rangeClosed(1, SmallShard.SIZE).forEach(it -> shard.host(it).crash());
        IntStream.rangeClosed(1, 3).forEach(shard::restart);
        shard.loss = (from, to, message) -> from > 3 || to > 3 || !sent.add(message);
        shard.agenda.runFor(Duration.ofSeconds(10));
    }

    @Test
    void theyFileTheirStoredBidsMeanwhile() {
        assertThat(shard.validator(1).self().active()).isFalse();
        assertThat(shard.validator(1).heldCents(0))
                .isEqualTo(SmallShard.SIZE * SmallShard.BATCHES_PER_LANE * SmallShard.BIDS_PER_BATCH);
    }

    @Test
    void theySendNoVoteAndNoShare() {
        assertThat(sent)
                .noneMatch(message -> message instanceof BiddingMessage && !(message instanceof LaneMessage.Fetch))
                .noneMatch(message -> message instanceof OpeningMessage && !(message instanceof OpeningMessage.Want));
    }

    @Test
    void theAuctionSettlesOnceTheFourthIsBack() {
        shard.loss = (from, to, _) -> from > 4 || to > 4;
        shard.restart(4);
        shard.agenda.runFor(Duration.ofSeconds(10));
        assertThat(IntStream.rangeClosed(1, 4)).allMatch(shard::isWhole);
    }
}
