package gavel.client.trader;

import static gavel.client.trader.PaperAuction.place;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.trader.PaperAuction.Machine;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Money;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seven liars name a revoked key as the auction's, to a folder that also has its successor. */
class KeysOutOfOrderTest {
    private final PaperAuction auction = new PaperAuction();
    private final Machine owner = auction.machine();
    private final SigningKey successor = SigningKey.generate(new Random(1));

    @Test
    void theThiefReadsNothingIfTheSuccessorWasAddedLast() {
        owner.keys.addLast(successor);
        assertThat(whatTheThiefReads()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "a folder takes the key that was added last for the newest, and seals under it alone",
            withExceptions = AssertionError.class)
    void norIfItWasAddedFirst() {
        owner.keys.addFirst(successor);
        assertThat(whatTheThiefReads()).isEmpty();
    }

    private Optional<Money> whatTheThiefReads() {
        owner.send(place("north", 50));
        return auction.machine().bids().getFirst().amount();
    }
}
