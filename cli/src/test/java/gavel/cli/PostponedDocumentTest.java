package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** A bid document is sent again to the listing that took its auction's place. */
class PostponedDocumentTest extends Market {
    private static final String START = "2099-03-01T23:00Z";
    private static final String END = "2099-03-02T00:00Z";

    @Test
    void itIsRejectedIfTheNewListingRefusesIt() throws IOException {
        enrol("papers");
        Path capacity = file("capacity", Papers.capacity(START, END, "A01", "PT60M", "1 500"));
        ok("exchange list %s --terms %s --name papers --close +1h", capacity, terms(100));
        ok("account eic %s --exchange %s", Papers.TRADER, Papers.EXCHANGE);
        Path bids = Files.writeString(
                folder.resolve("bids.xml"),
                Papers.bids(1, START, END, Papers.series("peak", name, Papers.period(START, END, "PT60M", "1 10 20"))));
        ok("bid set %s", bids);
        ok("exchange postpone %s --terms %s --name papers --close +2h --reason Fog", capacity, terms(15));

        assertThat(refused("bid set %s", bids)).contains("outside the lot's range");

        assertThat(Files.readString(folder.resolve("bids.ack.xml"))).contains("<code>A02</code>");
    }

    private Path terms(int highest) throws IOException {
        return file("terms", "border,reserve,deposit,highest\n*,1,5000," + highest + "\n");
    }
}
