package gavel.core.refill;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.receipt.Sender;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.ledger.Instruction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A validator that has lost its disk learns of a revocation from its peers' log. */
class RevokedKeyRefillTest {
    private final SigningKey replacement = SigningKey.generate(new Random(5));

    @Test
    void inAnOpenAuctionItRefusesTheOldKeyAndGivesTheNewOneAllTheFunds() {
        SmallShard shard = SmallShard.open();
        shard.order(new Instruction.Revoke("anna", replacement.verifyingKey()));
        shard.replaceFirstDisk();
        assertThat(shard.refillsWithin(Duration.ofSeconds(30))).isTrue();

        assertThat(send(shard, shard.bids())).containsOnly(new Answers.Refused(Reason.KEY_REVOKED, 0));
        assertThat(send(shard, shard.bids(replacement, 333))).hasOnlyElementsOfType(Answers.Acknowledged.class);
        assertThat(shard.validator(1).heldCents(0)).isEqualTo(999);
    }

    @Test
    void ofASettledAuctionItMakesTheSameRowsAgain() {
        SmallShard shard = SmallShard.closing();
        shard.order(new Instruction.Revoke("anna", replacement.verifyingKey()));
        assertThat(send(shard, shard.bids(replacement, 333))).hasOnlyElementsOfType(Answers.Acknowledged.class);
        shard.agenda.runFor(Duration.ofSeconds(20));
        shard.order(new Instruction.Suspend("anna", true));

        shard.replaceFirstDisk();
        assertThat(shard.refillsWithin(Duration.ofSeconds(60))).isTrue();
        assertThat(shard.isWhole(1)).isTrue();
    }

    private static List<Answers.Answer> send(SmallShard shard, Entries entries) {
        List<Answers> replies = new ArrayList<>();
        shard.validator(1).submit(shard.auction, entries, new Sender(1, true), replies::add);
        shard.agenda.runFor(Duration.ofMillis(500));
        return replies.getFirst().answers();
    }
}
