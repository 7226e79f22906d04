package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Futures;
import gavel.client.former.AccountFolder;
import gavel.client.former.Bids;
import gavel.client.former.OwnBid;
import gavel.client.former.Trader;
import gavel.client.trader.Progress;
import gavel.protocol.file.Evidence;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A change that counts, and whose receipt never reached the folder. It moves its cluster's clocks. */
class LostReceiptTest extends Market {
    @Test
    void theProofOfItsRowServesInItsPlace() throws IOException {
        enrol("lost");
        ok("exchange list %s --name lost --close +3m", file("lots", LOTS));
        ok("bid place north 200");
        String slot = json("bid replace north 180").path("slot").asText();
        loseTheLastAnswer();
        Path resending = copy();
        weather.advanceClocks(Duration.ofMinutes(3));
        ok("auction results --wait");
        ok("exchange settlement");

        Path proof = folder.resolve("proof.json");
        ok("bid receipt north --out %s", proof);
        assertThat(Evidence.read(proof).slot()).hasToString(slot);
        Path export = folder.resolve("export");
        ok("audit export lost --out %s --key %s", export, cluster.folder().exchangeKeyFile());
        assertThat(ok("audit receipt %s %s", proof, export)).contains("COUNTED", "180.00", "won");
        Files.writeString(proof, Files.readString(proof).replaceFirst(slot, "0".repeat(slot.length())));
        assertThat(run("audit receipt %s %s", proof, export).out()).contains("FALSE RECEIPT");

        withCluster(client -> {
            Bids bids = new Trader(client, AccountFolder.open(resending))
                    .bids(Futures.await(client.reader().auction(name)));
            bids.resend(Progress.NONE);
            return assertThat(bids.stored()).extracting(OwnBid::describe).containsExactly("withdrawn", "won");
        });
    }
}
