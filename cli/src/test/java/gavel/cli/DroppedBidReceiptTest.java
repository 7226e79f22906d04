package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A book withdraws a bid by leaving it out, so the book's commit is all that the trader can show for that. */
class DroppedBidReceiptTest extends Market {
    @Test
    void itsVerdictDoesNotDependOnTheBooksOtherBids() throws IOException {
        close = "+10m";
        open("dropped");
        ok("bid set %s", file("both", "lot,amount,deposit\nnorth,100,500\nsouth,200,500\n"));
        ok("bid set %s", file("north", "lot,amount,deposit\nnorth,100,500\n"));
        ok("exchange withdraw-lots dropped north");
        weather.advanceClocks(Duration.ofMinutes(10));
        ok("auction results --wait");
        Path receipt = folder.resolve("south.json");
        Path export = folder.resolve("export");
        ok("bid receipt south --out %s", receipt);
        ok("audit export dropped --out %s --key %s", export, cluster.folder().exchangeKeyFile());

        assertThat(run("audit receipt %s %s", receipt, export).out()).containsPattern("^(OVERRIDDEN|COUNTED)");
    }
}
