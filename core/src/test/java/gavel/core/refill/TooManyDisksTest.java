package gavel.core.refill;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.receipt.Sender;
import gavel.protocol.api.Answers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class TooManyDisksTest {
    /** This shard withstands one faulty validator. With no liar among them, all but one disk of a quorum can go. */
    @Test
    void bidsWithReceiptsSurviveOnTheLastDiskOfTheirQuorum() {
        SmallShard shard = SmallShard.open();
        int before = shard.entriesOnDisk(1);
        List<Answers> replies = new ArrayList<>();
        shard.loss = (from, to, _) -> from <= 4 && to > 4;
        shard.validator(1).submit(shard.auction, shard.bids(), new Sender(1, true), replies::add);
        shard.agenda.runFor(Duration.ofMillis(500));
        assertThat(replies.getFirst().answers()).hasOnlyElementsOfType(Answers.Acknowledged.class);
        assertThat(shard.entriesOnDisk(5)).isEqualTo(before);

        shard.loss = (from, to, _) -> from == 4 || to == 4;
        IntStream.rangeClosed(1, 3).forEach(shard::replaceDisk);
        assertThat(shard.refillsWithin(Duration.ofSeconds(10)))
                .as("while the only disk with the bids is out of reach")
                .isFalse();

        shard.loss = (_, _, _) -> false;
        assertThat(shard.refillsWithin(Duration.ofSeconds(30))).isTrue();
        assertThat(shard.entriesOnDisk(1)).isEqualTo(before + SmallShard.BIDS_PER_BATCH);
    }

    @Test
    @ExpectedToFail(
            value =
                    "a shard stops for good if so many disks are emptied at once that a receipt may have been on them alone",
            withExceptions = AssertionError.class)
    void aShardGoesOnFromItsLastWholeDisks() {
        SmallShard shard = SmallShard.open();
        IntStream.rangeClosed(1, 4).forEach(shard::replaceDisk);
        assertThat(shard.refillsWithin(Duration.ofSeconds(30))).isTrue();
    }
}
