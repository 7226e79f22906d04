package gavel.core.refill;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.message.LaneMessage;
import gavel.core.message.Message;
import gavel.core.receipt.Sender;
import gavel.protocol.api.Answers;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.LaneId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReceiptsOfADeadOwnerTest {
    private static final int OWNER = 6;
    private static final Sender TRADER = new Sender(1, true);

    private final SmallShard shard = SmallShard.open();
    private final List<Answers> replies = new ArrayList<>();
    private boolean dead;

    /** Two never hear from the owner, and nobody gets its own vote for the header that records the batch. */
    @Test
    void aReceiptIsGivenAgainThoughItsRecordWasNeverCertified() {
        shard.restart(OWNER);
        shard.agenda.runFor(Duration.ofSeconds(2));
        shard.loss = (from, to, message) -> {
            dead |= from == OWNER && votesForTheRecord(message);
            return from == OWNER && to != OWNER && (dead || to > 3);
        };
        Entries bids = shard.bids();
        shard.validator(OWNER).submit(shard.auction, bids, TRADER, replies::add);
        shard.agenda.runFor(Duration.ofSeconds(10));
        assertAcknowledged();

        for (int validator = 1; validator < OWNER; validator++) {
            shard.validator(validator)
                    .receipts(
                            shard.auction,
                            List.of(bids.slot(shard.auction, 0, 0)),
                            Duration.ZERO,
                            TRADER,
                            replies::add);
            shard.agenda.runFor(Duration.ofSeconds(6));
            assertAcknowledged();
        }
    }

    private void assertAcknowledged() {
        assertThat(replies.removeFirst().answers()).hasOnlyElementsOfType(Answers.Acknowledged.class);
    }

    private static boolean votesForTheRecord(Message message) {
        return message instanceof LaneMessage.Tick tick
                && tick.votes().stream()
                        .flatMap(votes -> votes.batches().ids().stream())
                        .anyMatch(batch -> batch.lane().equals(new LaneId(OWNER, 2)) && batch.number() == 2);
    }
}
