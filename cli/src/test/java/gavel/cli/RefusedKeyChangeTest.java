package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.exchange.Imports;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import org.junit.jupiter.api.Test;

class RefusedKeyChangeTest extends Market {
    @Test
    void aRefusedRepeatEndsTheAttemptBeforeIt() throws Exception {
        enrol("rekeyed");
        String key = json("account new-key").path("key").asText();
        Order delayed = PostponeTest.signNow(new Instruction.ChangeKey(name, Imports.key(key)));
        ok("exchange list %s --name rekeyed --close +1h", file("lots", LOTS));
        assertThat(refused("exchange change-key rekeyed %s", key)).contains("nothing was changed");

        assertThat(PostponeTest.arrive(delayed)).isInstanceOf(Outcome.Refused.class);

        PostponeTest.arrive(PostponeTest.signNow(new Instruction.ChangeKey(name, Imports.key(key))));
        assertThat(ok("exchange change-key rekeyed %s", key)).contains("had that key already");
    }
}
