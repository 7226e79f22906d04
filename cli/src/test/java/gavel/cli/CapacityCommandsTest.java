package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import gavel.client.Futures;
import gavel.client.exchange.Curtailing;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Money;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.market.Capacity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Lots of 0 MW, amendments and curtailments, as the exchange, a trader and an auditor see them. */
class CapacityCommandsTest extends Market {
    private static final String OFFER =
            "lot,reserve,quantity,minutes\ncut,1,100,15\nshut,1,0,15\nback,1,0,15\nwhole,1,,\n";

    @Test
    void anAmendedAuctionClearsAtItsNewOffersAndIsCurtailedToTheCent() throws IOException {
        enrol("storm");
        ok("exchange list %s --name storm --close +12s --collateral limit", file("lots", OFFER));
        ok("bid set %s", file("book", "lot,amount,quantity\ncut,9,31\ncut,5.01,50\nshut,7,5\nback,3,4\n"));
        assertThat(ok("exchange amend storm %s", offers("cut,61", "back,10"))).contains("2 lots of storm to 71 MW");
        assertThat(ok("auction lots --csv")).contains("cut,,0.00,,61,", "shut,,0.00,,0,");
        assertThat(run("exchange curtail storm %s", offers("cut,30")).err()).contains("only a settled auction");

        assertThat(ok("auction results --wait --csv"))
                .contains(
                        "cut,sold,,5.01,1.00,2,61,81,61,",
                        "shut,unsold,,,1.00,1,0,5,0,",
                        "back,sold,,1.00,1.00,1,10,4,4,");
        Ran late = run("exchange amend storm %s", offers("cut,60"));
        assertThat(late.exit()).isEqualTo(Exit.FAILED.code());
        assertThat(late.err()).contains("before the close").doesNotContain("4.0.0");
        assertThat(ok("exchange curtail storm %s", offers("cut,40", "back,5", "shut,0")))
                .contains("1 lot", "refunded 26.30 to 1 account");
        assertThat(ok("exchange curtail storm %s", offers("cut,30"))).contains("refunded 12.52");
        assertThat(ok("exchange curtail storm %s", offers("cut,30"))).contains("Nothing changed");
        assertThat(refused("exchange curtail storm %s", offers("cut,40"))).contains("has been cut to 30 MW");

        assertThat(ok("exchange accounts --csv")).contains("\nstorm,9961.42,0.00,38.58,");
        assertThat(ok("exchange settlement --csv")).contains("charged,refunded", "storm,2,77.40,38.82,");
        assertThat(ok("exchange rows --csv"))
                .contains("charged,left,refunded", ",31,5.01,38.83,15,20.04,", ",30,5.01,37.57,15,18.78,");
        assertThat(ok("account winnings --csv"))
                .contains("charge,left,refunded", ",61,76.40,30,38.82,", ",4,1.00,4,0.00,");
        JsonNode bill = json("account winnings");
        assertThat(bill.path("refunded").asText()).isEqualTo("38.82");
        assertThat(ok("account winnings")).contains("owes " + bill.path("owed").asText());
        assertThat(ok("exchange accounts --csv"))
                .containsPattern("storm,[^,]+,[^,]+," + bill.path("owed").asText());
        assertThat(ok("auction results --csv")).contains("sold_mw,curtailed_to_mw", ",61,81,61,30,");
        assertThat(audit("honest").out())
                .contains("Amended   2 lots", "1 lot by 2 orders, with 38.82 refunded", "PASSED");

        assertThat(refundACentTooLittle()).isEqualTo(new Outcome.Applied());
        assertThat(audit("short").out())
                .contains("refund: curtailment 3 refunds storm 0.01 too little", "FAILED with 1 finding");
    }

    @Test
    void oneBadRowAmendsNothing() throws IOException {
        enrol("slip");
        ok("exchange list %s --name slip --close +1h", file("lots", OFFER));
        assertThat(refused("exchange amend slip %s", offers("cut,60", "cutt,5", "whole,5", "cut,70")))
                .contains("no lot \"cutt\"", "sold whole", "twice");
        assertThat(refused("exchange amend slip %s", offers("cut,")))
                .contains("offered_mw", "empty")
                .doesNotContain("quantity");
        assertThat(refused("exchange amend slip %s", offers("cut,-1"))).contains("-1");
        assertThat(refused("exchange amend slip %s", file("lots", OFFER))).contains("reserve");
        assertThat(auction().changes()).isEmpty();
    }

    @Test
    void anAmendmentSaysThatAWithdrawnLotIsNotBackOnSale() throws IOException {
        enrol("trip");
        ok("exchange list %s --name trip --close +1h", file("lots", OFFER));
        ok("exchange withdraw-lots trip back");
        assertThat(ok("exchange amend trip %s", offers("cut,70", "back,0"))).contains("1 lot of trip to 70 MW");

        Ran amended = run("exchange amend trip %s", offers("cut,60", "back,10"));
        assertThat(amended.exit()).isEqualTo(Exit.FAILED.code());
        assertThat(amended.out()).contains("1 lot of trip to 60 MW");
        assertThat(amended.err()).contains("\"back\"", "withdrawn", "--relist");
    }

    @Test
    void anotherDaysLotIsNamedWhole() throws IOException {
        String lot = "10YGB----------A_10YBE----------2_20270302T2300Z_60";
        enrol("day");
        ok("exchange list %s --name day --close +1h", file("lots", OFFER));
        assertThat(refused("exchange amend day %s", offers(lot + ",5"))).contains(lot);
    }

    @Test
    void aPostponementKeepsTheAmendmentsOrTheFilesFiguresAsItIsTold() throws IOException {
        enrol("later");
        ok("exchange list %s --name later --close +1h", file("lots", OFFER));
        ok("exchange amend later %s", offers("cut,60", "back,10"));
        Path lots = file("lots", OFFER.replace("back,1,0", "back,1,20"));
        for (String close : List.of("+2h", "+3h")) {
            ok(
                    "exchange postpone %s --name later --close %s --reason Fault --keep-amendments --id %s",
                    lots, close, auction().id());
            assertThat(ok("auction lots --csv")).contains("cut,,0.00,,60,", "back,,0.00,,10,");
        }
        ok(
                "exchange postpone %s --name later --close +4h --reason Mended --relist --id %s",
                lots, auction().id());
        assertThat(ok("auction lots --csv")).contains("cut,,0.00,,100,");
    }

    private Outcome refundACentTooLittle() {
        SigningKey key = cluster.folder().exchange();
        return withCluster(client -> {
            Instruction.Curtail right = new Curtailing(client, key, auction().id())
                    .to(List.of(new Capacity.Level(0, 0)))
                    .orElseThrow();
            Money less = right.refunds().getFirst().amount().minus(new Money(1));
            return Futures.await(client.exchange(key)
                    .order(new Instruction.Curtail(
                            right.auction(),
                            right.earlier(),
                            right.lots(),
                            List.of(new Instruction.Transfer(name, less)),
                            right.charged())));
        });
    }

    private Ran audit(String export) {
        ok("audit export %s --key %s --out %s", name, cluster.folder().exchangeKeyFile(), folder.resolve(export));
        return run("audit %s", folder.resolve(export));
    }

    private Path offers(String... rows) throws IOException {
        return file("offers", "lot,offered_mw\n" + String.join("\n", rows) + "\n");
    }
}
