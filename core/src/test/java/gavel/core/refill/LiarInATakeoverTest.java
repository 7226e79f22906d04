package gavel.core.refill;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.receipt.Sender;
import gavel.protocol.api.Answers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** This shard withstands one liar. Validators 1 to 4 acknowledge bids, three of them are cut off, and a spare replaces the first. */
class LiarInATakeoverTest {
    private final SmallShard shard = SmallShard.closing();
    private final int entries = shard.entriesOnDisk(1) + SmallShard.BIDS_PER_BATCH;
    private final Runnable fourthLies = shard.forgetting(4);

    @BeforeEach
    void acknowledgeAndCutOff() {
        List<Answers> replies = new ArrayList<>();
        shard.loss = (from, to, _) -> from <= 4 && to > 4;
        shard.validator(1).submit(shard.auction, shard.bids(), new Sender(1, true), replies::add);
        shard.agenda.runFor(Duration.ofMillis(500));
        assertThat(replies.getFirst().answers()).hasOnlyElementsOfType(Answers.Acknowledged.class);

        shard.loss = (from, to, _) -> from == 2 || from == 3 || to == 2 || to == 3;
        shard.takeOver(1);
    }

    @Test
    void theBidsCountIfTheFourthIsHonest() {
        assertThat(settles()).isTrue();
        assertThat(shard.entriesOnDisk(5)).isEqualTo(entries);
    }

    @Test
    @ExpectedToFail(value = "a spare's empty disk takes one liar's place", withExceptions = AssertionError.class)
    void noResultLacksThemIfItLies() {
        fourthLies.run();
        if (settles()) {
            assertThat(shard.entriesOnDisk(5)).isEqualTo(entries);
        }
    }

    private boolean settles() {
        shard.agenda.runFor(Duration.ofSeconds(30));
        return shard.validator(5).results().hasRows(shard.auction);
    }
}
