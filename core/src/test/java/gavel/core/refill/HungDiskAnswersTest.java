package gavel.core.refill;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.receipt.Sender;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Reason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Validator 1's disk hangs in the sync of a vote for another's batch. */
class HungDiskAnswersTest {
    private static final Duration UNTIL_IT_SHOWS = Duration.ofSeconds(10);

    private final SmallShard shard = SmallShard.open();

    @BeforeEach
    void hang() {
        shard.host(1).hangDisk(UNTIL_IT_SHOWS);
        shard.bidAt(2);
        shard.agenda.runFor(Duration.ofMillis(200));
    }

    @Test
    void aBidStillGetsItsReceiptFromTheOthers() {
        assertThat(answersWithin(Duration.ofMillis(500))).allMatch(Answers.Acknowledged.class::isInstance);
    }

    @Test
    void onceTheStallShowsItIsRefusedAtOnce() {
        shard.agenda.runFor(UNTIL_IT_SHOWS);
        assertThat(answersWithin(Duration.ofMillis(10)))
                .allMatch(answer -> answer instanceof Answers.Refused(Reason reason, var _) && reason == Reason.BUSY);
    }

    private List<Answers.Answer> answersWithin(Duration limit) {
        List<Answers.Answer> answers = new ArrayList<>();
        shard.validator(1)
                .submit(shard.auction, shard.bids(), new Sender(1, true), all -> answers.addAll(all.answers()));
        shard.agenda.runFor(limit);
        assertThat(answers).hasSize(SmallShard.BIDS_PER_BATCH);
        return answers;
    }
}
