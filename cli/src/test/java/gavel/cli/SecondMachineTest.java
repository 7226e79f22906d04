package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.Test;

/** One of an account's folders has not seen what another did. */
class SecondMachineTest extends Market {
    @Test
    void aBidStopsWhileAnExposureIsSealedForANewerKey() throws IOException {
        enrol("keys");
        Path lots = file("lots", "lot,reserve\nnorth,1\n");
        ok("exchange list %s --name keys --close +2h --collateral limit", lots);
        ok("exchange list %s --name keys-next --close +3h --collateral limit", lots);
        Path older = copy();
        ok("account new-key");
        ok("bid place north 9000 --auction keys-next");

        Ran second = run("bid place north 9500 --account %s", older);

        assertThat(second.exit()).as(second.toString()).isEqualTo(Exit.BAD_INPUT.code());
        assertThat(second.err()).contains("--allow unread");
    }

    @Test
    void aPutOnALineThatFollowsFromAReferenceKeepsThat() throws IOException {
        Path other = withAStep("named", "2099-03-01T00:00Z");
        String line = json("bid list").required(0).required("line").asText();

        ok("bid put west 21 --quantity 20 --line %s --account %s", line, other);

        ok("bid withdraw peak");
    }

    @Test
    void theAllocationResultNamesABidThatAnotherFolderChanged() throws IOException {
        Path other = withAStep("award", "2099-03-02T00:00Z");
        ok("account eic %s --exchange %s", Papers.TRADER, Papers.EXCHANGE);
        ok("bid replace west 21 --quantity 20 --account %s", other);
        weather.advanceClocks(Duration.ofHours(1));
        ok("auction results --wait");
        Path document = folder.resolve("allocation.xml");

        ok("account winnings --document %s", document);

        assertThat(Files.readString(document)).contains("bid_TimeSeries.mRID>peak<");
    }

    /** Returns a copy of the folder from before the step was placed. */
    private Path withAStep(String both, String delivery) throws IOException {
        enrol(both);
        ok(
                "exchange list %s --name %s --close %s",
                file(
                        "lots",
                        "lot,reserve,deposit,quantity,border,delivery_start\nwest,1,900,100,%s,%s\n"
                                .formatted(Papers.BORDER, delivery)),
                name,
                weather.now().plus(Duration.ofHours(1)).truncatedTo(ChronoUnit.SECONDS));
        Path other = copy();
        ok("bid place west 20 --quantity 20 --reference peak");
        return other;
    }
}
