package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import gavel.protocol.file.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** {@code exchange send} answers as the direct command would at that moment, and a draft lapses whatever its drafter did. */
class SentDraftsTest extends Market {
    @AfterEach
    void setClocksBack() {
        weather.advanceClocks(Duration.ZERO);
    }

    @Test
    void aRevocationNamesWhatItReachedAndFailsIfItMissedAClose() throws IOException {
        close = "+10m";
        enrol("prompt");
        Path prompt = signed("exchange change-key prompt --revoke " + newKey());
        open("slow");
        String revoke = "exchange change-key slow --revoke " + newKey();
        Path slow = signed(revoke);
        assertThat(ok("exchange send %s --key %s", prompt, folder.resolve("absent.key")))
                .contains("prompt has the new key", "It reached slow");
        weather.advanceClocks(Duration.ofMinutes(10));
        ok("auction results --wait");

        assertThat(failed("exchange send %s", slow).out()).contains("It did NOT reach slow");
        assertThat(failed("exchange send %s", slow).out()).contains("It did NOT reach slow");
        assertThat(failed("exchange send %s --key %s", slow, folder.resolve("absent.key"))
                        .out())
                .contains("It may NOT have reached slow");
        assertThat(failed(revoke).out())
                .as("on a machine with no note of the first attempt")
                .contains("It did NOT reach slow");
        assertThat(ok("exchange send %s", prompt)).contains("had that key already", "It reached slow");
    }

    @Test
    void aDraftThatIsSentAgainSaysWhetherItStillStands() throws IOException {
        enrol("twice");
        Path change = signed("exchange change-key twice --planned " + newKey());
        assertThat(ok("exchange send %s", change)).contains("has the new key");
        assertThat(ok("exchange send %s", change)).contains("had that key already");
        ok("exchange change-key twice --planned " + newKey());
        assertThat(failed("exchange send %s", change).err()).contains("a later order");

        String key = ok("exchange create-key %s", folder.resolve("brief.key")).strip();
        Path grant = signed("exchange grant-key brief " + key + " --role read");
        ok("exchange send %s", grant);
        ok("exchange revoke-key brief");
        assertThat(failed("exchange send %s", grant).err()).contains("has been revoked");
    }

    @Test
    void theSecondOfTwoDraftedRevocationsLapses() throws IOException {
        enrol("crossed");
        String kept = newKey();
        Path first = signed("exchange change-key crossed --revoke " + kept);
        Path second = signed("exchange change-key crossed --revoke " + newKey());
        ok("exchange send %s", first);

        assertThat(failed("exchange send %s", second).err()).contains("A draft lapses");
        assertThat(ok("exchange accounts --csv")).contains(kept);
    }

    @Test
    void nobodySignsAHeightThatTheLogHasNotReached() throws IOException {
        enrol("edited");
        Path draft = drafted("exchange change-key edited --planned " + newKey());
        edit(draft, tree -> {
            ObjectNode content = tree.withObjectProperty("content");
            content.put("height", content.get("height").asInt() + 1);
        });
        assertThat(refused("exchange sign %s", draft)).contains("might not lapse");

        edit(draft, tree -> tree.put("version", 1).remove("proof"));
        assertThat(refused("exchange sign %s", draft)).contains("no proof");
        assertThat(refused("exchange send %s", draft)).contains("nobody has signed");
        assertThat(refused("exchange sign %s", draft)).contains("no proof");
    }

    @Test
    void signersSeeAPlacementsPins() throws IOException {
        enrol("pinned");
        Path placement = folder.resolve("placement.json");
        ok("exchange placement %s --pins %s", placement, file("pins", "account,shard\npinned,0\n"));
        ObjectNode placed = (ObjectNode)
                Json.decode(ObjectNode.class, Files.readAllBytes(placement)).get("placement");
        Path draft = drafted("exchange two-signatures off");
        edit(
                draft,
                tree -> tree.withObjectProperty("content")
                        .putObject("instruction")
                        .put("type", "place")
                        .set("placement", placed));

        assertThat(ok("exchange show %s", draft))
                .contains(placed.at("/pins/0/draw").asText() + ": shard 0");
        ok("exchange sign %s", draft);
        assertThat(failed("exchange send %s", draft).err()).contains("said that they accept the placement");
    }

    private String newKey() throws IOException {
        return ok(
                        "exchange create-key %s",
                        Files.createTempDirectory(folder, "key").resolve("new.key"))
                .strip();
    }

    private Path drafted(String command) throws IOException {
        Path draft = Files.createTempDirectory(folder, "draft").resolve("draft.order");
        ok(command + " --draft %s", draft);
        return draft;
    }

    private Path signed(String command) throws IOException {
        Path draft = drafted(command);
        ok("exchange sign %s", draft);
        return draft;
    }

    private static void edit(Path draft, Consumer<ObjectNode> change) throws IOException {
        ObjectNode tree = Json.decode(ObjectNode.class, Files.readAllBytes(draft));
        change.accept(tree);
        Files.writeString(draft, Json.pretty(tree));
    }

    private Ran failed(String line, Object... values) {
        Ran ran = run(line, values);
        assertThat(ran.exit()).as(ran.toString()).isEqualTo(Exit.FAILED.code());
        return ran;
    }
}
