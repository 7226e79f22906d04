package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A withdrawal of lots is final, so a postponement must not undo it unasked. */
class PostponedWithdrawnLotTest extends Market {
    @Test
    void aPostponementWithTheFirstFileDoesNotSellAWithdrawnLot() throws IOException {
        open("day");
        ok("exchange withdraw-lots day north");

        Ran postponed = run("exchange postpone %s --name day --close +2h --reason storm", file("lots", LOTS));

        Ran bid = run("bid place north 200");
        assertThat(bid.exit()).as("%s, and then %s", postponed, bid).isNotZero();
    }
}
