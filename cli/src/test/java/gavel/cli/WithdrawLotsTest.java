package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the exchange and a trader see when lots are taken out of an open auction, or change in a postponement. */
class WithdrawLotsTest extends Market {
    @Test
    void aBidOnAWithdrawnLotIsVoidAndItsDepositCanBeUsedAgain() throws IOException {
        open("tripped");
        ok("bid place north 200 --deposit 9000 --allow deposit");
        assertThat(refused("bid place south 300 --deposit 9000 --allow deposit"))
                .contains("1000.00 free");

        assertThat(ok("exchange withdraw-lots tripped north")).contains("Withdrew 1 lot");
        assertThat(ok("exchange withdraw-lots tripped north")).contains("already");

        assertThat(refused("bid place north 250")).contains("the exchange has withdrawn north");
        assertThat(run("bid list").toString()).contains("excluded", "The exchange withdrew its lot");
        assertThat(ok("auction lots --csv")).contains("north,500.00,10.00,400.00,yes");
        assertThat(ok("bid place south 300 --deposit 9000 --allow deposit")).contains("acknowledged");
        assertThat(ok("exchange accounts --csv")).contains("\ntripped,1000.00,9000.00,");
    }

    @Test
    void oneUnknownNameWithdrawsNothing() throws IOException {
        open("typo");
        assertThat(refused("exchange withdraw-lots typo north sooth --border DE"))
                .contains("no lot \"sooth\"");
        assertThat(refused("exchange withdraw-lots typo north --border DE")).contains("no border \"DE\"");
        assertThat(refused("exchange withdraw-lots typo")).contains("name the lots");
        assertThat(auction().withdrawn()).isEmpty();
    }

    @Test
    void aWithdrawnLotStaysOutThroughPostponementsWithTheSameFile() throws IOException {
        open("gone");
        ok("exchange withdraw-lots gone north");
        for (String later : List.of("+2h", "+3h")) {
            Ran ran = run(
                    "exchange postpone %s --name gone --close %s --reason Fault --id %s",
                    file("lots", LOTS), later, auction().id());
            assertThat(ran.toString()).contains("Leaving out 1 lot", "Listed gone");
            assertThat(ok("auction lots --csv")).contains("south").doesNotContain("north");
        }
    }

    @Test
    void aPostponementBringsBackTheLotButNotItsBidsAndNoRepeatHitsIt() throws IOException {
        open("back");
        ok("bid place north 200");
        ok("bid place south 300 --deposit 500");
        ok("exchange withdraw-lots back north");
        ok("exchange postpone %s --name back --close +2h --reason Mended --relist", file("lots", LOTS));

        assertThat(refused("exchange withdraw-lots back north"))
                .contains("could be a repeat", auction().id().toString());
        assertThat(run("bid again").toString()).contains("the exchange withdrew its lot");
        Ran list = run("bid list");
        assertThat(list.exit()).isEqualTo(Exit.FAILED.code());
        assertThat(list.out().lines().filter(line -> line.contains("acknowledged") && line.contains(".00")))
                .singleElement()
                .asString()
                .contains("south");
        assertThat(ok("bid place north 150")).contains("acknowledged");
    }

    @Test
    void aPostponementKeepsTheRulesAndCarriesNoAmountOverAsAPrice() throws IOException {
        enrol("terms");
        ok("exchange list %s --name terms --close +1h --ties equal", file("lots", LOTS));
        ok("bid place north 200");
        Path divisible = file("lots", "lot;reserve;deposit;quantity\nnorth;1;500;80\n");
        ok("exchange postpone %s --name terms --close +2h --reason Divided", divisible);

        assertThat(ok("auction lots")).contains("80 MW", "Ties: equal");
        assertThat(run("bid list").toString()).contains("excluded", "changed what its lot delivers");
    }

    @Test
    void norDoesItCarryABidToAnotherBorderOrHour() throws IOException {
        enrol("moved");
        String heading = "lot,reserve,deposit,quantity,border,delivery_start\n";
        ok("exchange list %s --name moved --close +1h", file("lots", heading + """
                reversed,1,500,80,DE>FR,2099-03-01T00:00+01:00
                later,1,500,80,DE>FR,2099-03-01T01:00+01:00
                respelt,1,500,80,DE>FR,2099-03-01T02:00+01:00
                labelled,1,500,80,,
                """));
        ok("bid send %s", file("bids", "lot,amount,quantity\nreversed,9,5\nlater,9,5\nrespelt,9,5\nlabelled,9,5\n"));
        ok("exchange postpone %s --name moved --close +2h --reason Labels", file("lots", heading + """
                reversed,1,500,80,FR>DE,2099-03-01T00:00+01:00
                later,1,500,80,DE>FR,2099-03-01T18:00+01:00
                respelt,1,500,60,DE>FR,2099-03-01T01:00Z
                labelled,1,500,80,DE>FR,2099-03-01T03:00+01:00
                """));

        Ran again = run("bid again");
        assertThat(again.exit()).isEqualTo(Exit.FAILED.code());
        assertThat(again.toString()).contains("changed what its lot delivers");
        assertThat(run("bid list --csv").out().lines().filter(line -> line.contains("acknowledged")))
                .map(line -> line.substring(0, line.indexOf(',')))
                .containsExactlyInAnyOrder("respelt", "labelled");
    }
}
