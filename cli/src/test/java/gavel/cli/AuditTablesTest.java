package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a regulator reads from an export. */
class AuditTablesTest extends Market {
    @Test
    void rowsAndOrdersAreWhatWasSignedAndARepeatCountsOnce() throws IOException {
        enrol("storm");
        ok("exchange credit %s --reference first-storm", folder.resolve("credit.csv"));
        assertThat(run("exchange pay-out %s --reference greed", file("out", "account,amount\nstorm,20000\n"))
                        .exit())
                .isEqualTo(Exit.FAILED.code());
        Path lots = file("lots", "lot,reserve,quantity,minutes\n=1+1,1,100,15\nTromsø,1,,\ngone,1,5,15\n");
        ok("exchange list %s --name slip --close +2h", lots);
        ok("exchange cancel slip --reason %s", "@SUM(A1), \"sorry\"");
        ok("exchange list %s --name storm --close +1h --collateral limit --disclosure confidential", lots);
        ok("bid set %s", file("book", "lot,amount,quantity\n=1+1,9,31\n=1+1,5.01,50\nTromsø,7,\n"));
        ok("exchange amend storm %s", file("offers", "lot,offered_mw\n=1+1,61\n"));
        ok("exchange withdraw-lots storm gone");
        weather.advanceClocks(Duration.ofHours(1));
        ok("auction results --wait");
        ok("exchange curtail storm %s", file("offers", "lot,offered_mw\n=1+1,40\n"));
        Path export = folder.resolve("export");
        ok("audit export storm --key %s --out %s", cluster.folder().exchangeKeyFile(), export);

        assertThat(ok("audit %s", export)).contains(" 1 Credit, 1 repeated Credit, 1 refused PayOut");
        assertThat(ok("audit rows %s --csv", export))
                .isEqualTo(ok("exchange rows --csv"))
                .contains("\n'=1+1,", ",storm,9.00,31,", "\nTromsø,");
        assertThat(cells(json("audit rows %s", export), "lot", "amount", "charged", "left"))
                .containsExactlyInAnyOrder("=1+1|9.00|38.83|20", "=1+1|5.01|37.57|20", "Tromsø|7.00|7.00|");

        JsonNode orders = json("audit orders %s", export);
        assertThat(cells(orders, "order", "outcome", "account", "amount", "auction_name", "lot", "mw"))
                .containsSubsequence(
                        "Enrol|applied|storm||||",
                        "Credit|applied|storm|10000.00|||",
                        "Credit|repeated|storm|10000.00|||",
                        "PayOut|refused|storm|20000.00|||",
                        "ListAuction|applied|||slip|=1+1|100",
                        "Cancel|applied|||slip||",
                        "ListAuction|applied|||storm|Tromsø|",
                        "Amend|applied|||storm|=1+1|61",
                        "WithdrawLots|applied|||storm|gone|",
                        "Curtail|applied|||storm|=1+1|40",
                        "Curtail|applied|storm|26.30|storm||");
        assertThat(orders.findValuesAsText("signed_by")).hasSize(orders.size()).allMatch(by -> by.startsWith("root ("));
        Path table = folder.resolve("orders.csv");
        assertThat(json("audit orders %s --out %s", export, table).path("rows").asInt())
                .isEqualTo(orders.size());
        assertThat(Files.readString(table))
                .startsWith("\uFEFFblock,issued,order,outcome,why,signed_by,")
                .contains(",\"'@SUM(A1), \"\"sorry\"\"\",", ",'=1+1,61,");

        for (String part : List.of("shard-0/rows.bin", "curtailments.bin", "log.bin")) {
            byte[] sound = Files.readAllBytes(export.resolve(part));
            byte[] changed = sound.clone();
            changed[changed.length / 2] ^= 1;
            Files.write(export.resolve(part), changed);
            Ran ran = run("audit rows %s --csv", export);
            assertThat(ran.exit()).as(part).isEqualTo(Exit.BAD_INPUT.code());
            assertThat(ran.err()).contains("does not verify");
            assertThat(ran.out()).isEmpty();
            Files.write(export.resolve(part), sound);
        }
    }

    private static List<String> cells(JsonNode rows, String... headings) {
        return rows.valueStream()
                .map(row -> Stream.of(headings).map(it -> row.path(it).asText()).collect(Collectors.joining("|")))
                .toList();
    }
}
