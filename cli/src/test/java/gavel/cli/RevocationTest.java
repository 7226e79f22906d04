package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A thief has a copy of a trader's folder, and the exchange stops it while the auction is open. */
class RevocationTest extends Market {
    private static int closes;

    @Test
    void nothingThatTheThiefSentIsChargedAndTheNewKeyBidsAtOnce() throws IOException {
        close = "+90s";
        open("robbed");
        ok("bid place north 150");
        Path stolen = receipt("stolen");
        Path thief = copy();
        ok("bid replace north 400 --account %s", thief);

        String key = json("account new-key").path("key").asText();
        assertThat(refused("exchange change-key robbed %s", key)).contains("--revoke", "--planned");
        assertThat(ok("exchange change-key robbed %s --revoke", key)).contains("It reached robbed");
        assertThat(ok("exchange change-key robbed %s --revoke", key)).contains("already", "It reached robbed");
        assertStopped(thief, "revoked");
        ok("bid place north 130");
        Path replaced = receipt("replaced");
        ok("bid replace north 120");
        Path won = receipt("won");

        assertThat(chargedOnceAudited()).isEqualTo("120.00");
        assertThat(json("auction rows north").findValuesAsText("status"))
                .containsExactlyInAnyOrder("revoked", "revoked", "withdrawn", "won");
        assertVerdict(stolen, Exit.FAILED, "EXCLUDED", "revoked the key");
        assertVerdict(replaced, Exit.OK, "OVERRIDDEN", "replaced or withdrew");
        assertVerdict(won, Exit.OK, "COUNTED", "it won");
    }

    @Test
    void afterAPlannedChangeASuspensionStopsTheOldKeyForGood() throws IOException {
        close = "+90s";
        open("barred");
        ok("bid place north 150");
        Path barred = receipt("barred");
        Path thief = copy();
        ok(
                "exchange change-key barred %s --planned",
                json("account new-key").path("key").asText());
        ok("bid replace north 300 --account %s", thief);

        assertThat(json("exchange suspend barred").path("reached").findValuesAsText("name"))
                .containsExactly("barred");
        ok("exchange readmit barred");
        assertStopped(thief, "suspended");

        assertThat(chargedOnceAudited()).isEqualTo("0.00");
        assertThat(json("auction rows north").findValuesAsText("status")).containsExactly("suspended", "suspended");
        assertVerdict(barred, Exit.FAILED, "EXCLUDED", "suspended its account");
    }

    @Test
    void aReceiptOfACancelledListingGetsAVerdictFromTheClusterOrALaterExport() throws IOException {
        open("moved");
        ok("bid place north 150");
        Path receipt = receipt("moved");
        ok("exchange postpone %s --name moved --close +90s --earlier --reason Fog", file("lots", LOTS));
        assertThat(chargedOnceAudited()).isEqualTo("0.00");

        for (Ran ran : new Ran[] {run("audit receipt %s", receipt), run("audit receipt %s %s", receipt, export())}) {
            assertThat(ran.exit()).as(ran.toString()).isEqualTo(Exit.FAILED.code());
            assertThat(ran.out()).contains("CANCELLED", "Fog");
        }
    }

    private Path receipt(String label) {
        Path receipt = folder.resolve(label + ".json");
        ok("bid receipt north --out %s", receipt);
        return receipt;
    }

    private void assertVerdict(Path receipt, Exit exit, String verdict, String why) {
        Ran ran = run("audit receipt %s %s", receipt, export());
        assertThat(ran.exit()).as(ran.toString()).isEqualTo(exit.code());
        assertThat(ran.out()).startsWith(verdict).contains(why);
    }

    private void assertStopped(Path thief, String why) {
        Ran raise = run("bid replace north 399 --account %s", thief);
        assertThat(raise.exit()).as(raise.toString()).isEqualTo(Exit.FAILED.code());
        assertThat(raise.out() + raise.err()).contains(why);
    }

    private String chargedOnceAudited() {
        weather.advanceClocks(Duration.ofSeconds(90L * ++closes));
        ok("auction results --wait");
        ok("exchange settlement");
        ok("audit export %s --out %s --key %s", name, export(), cluster.folder().exchangeKeyFile());
        assertThat(run("audit %s", export()).out()).containsAnyOf("PASSED", "UNCHAINED");
        JsonNode account = json("exchange accounts").findParents("account").stream()
                .filter(row -> row.path("account").asText().equals(name))
                .findFirst()
                .orElseThrow();
        return account.path("charged").asText();
    }

    private Path export() {
        return folder.resolve(name + "-export");
    }
}
