package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** An auction from its document of capacity to its documents of results. */
class DocumentCommandsTest extends Market {
    private static final String START = "2099-03-01T23:00Z";
    private static final String END = "2099-03-02T02:00Z";

    @Test
    void bothSidesWriteTheSameAwardsUnderOneContract() throws IOException {
        enrol("papers");
        ok(
                "exchange list %s --terms %s --name papers --close +1h",
                xml("capacity", Papers.capacity(START, END, "A03", "PT60M", "1 100")),
                file("terms", "border,reserve,deposit\n*,1,1000\n"));
        ok("exchange amend papers %s", xml("capacity", Papers.capacity(START, END, "A03", "PT60M", "1 100", "3 30")));
        assertThat(refused("bid set %s", bids(1, "1 70 9"))).contains("gavel account eic");
        Path register = file("register", ok("account eic %s --exchange %s", Papers.TRADER, Papers.EXCHANGE));

        assertRejected("set", bids(1, "1 70 9"), Papers.TRADER, "11XOTHER-------X", "has the bids of");
        assertRejected("set", bids(1, "1 70 9"), Papers.EXCHANGE, "11XOTHER-------X", "addressed to");
        assertRejected("set", bids(1, "1 70 9"), ">papers<", ">other<", "for the auction");
        assertRejected("set", bids(1, "1 70 9"), "</Period>", "", "XML is broken");
        assertRejected("set", bids(1, "1 70 900"), "", "", "deposit");
        Path yesterdays = xml("bids", Papers.bids(1, "2099-02-28T23:00Z", START));
        assertRejected("set", yesterdays, "", "", "no lot");
        assertThat(json("bid list").isEmpty()).isTrue();

        ok("bid send %s", bids(1, "1 70 9"));
        assertThat(values("bids.ack", "received_MarketDocument.mRID|code")).containsExactly("D&amp;1", "A01");
        assertRejected("set", bids(1, "1 71 9"), "", "", "raise its revisionNumber");
        assertRejected("send", bids(2, "1 70 8"), "", "", "as a book");
        ok("bid set %s", bids(2, "1 70 8"));
        assertRejected("set", bids(1, "1 70 9"), "", "", "has been given revision 2");
        ok("bid set %s", bids(2, "1 70 8"));

        weather.advanceClocks(Duration.ofHours(1));
        ok("auction results --wait");
        assertThat(run("bid set %s", bids(2, "1 70 8")).exit()).isEqualTo(Exit.FAILED.code());
        assertThat(values("bids.ack", "received_MarketDocument.revisionNumber|code"))
                .as("its bids stand, so a late repeat is not rejected")
                .containsExactly("2", "A01");
        assertThat(run("bid set %s", bids(3, "1 70 7")).exit()).isEqualTo(Exit.FAILED.code());
        assertThat(values("bids.ack", "received_MarketDocument.revisionNumber|code"))
                .containsExactly("3", "A02");

        ok("account winnings --document %s", folder.resolve("own.xml"));
        assertThat(values("own", "[^>]*bid_TimeSeries.mRID|quantity|amount_Price.amount|secondaryQuantity"))
                .containsExactly("base", "70", "5.00", "70", "30", "2.00", "40", "peak", "30", "5.00", "50");
        assertThat(refused("exchange documents --eic %s --out %s", Papers.EXCHANGE, folder))
                .contains("none for: papers");
        ok("exchange documents --eic %s --parties %s --out %s", Papers.EXCHANGE, register, folder);
        assertThat(values("total-allocation", "[^> ]*biddingParty[^> ]*|quantity|amount_Price.amount"))
                .containsExactly(Papers.TRADER, "100", "5.00", "30", "2.00");
        assertThat(values("total-allocation", "start"))
                .as("the hour between has no award")
                .containsExactly(START, START, "2099-03-02T01:00Z");
        assertThat(values("own", "marketAgreement.mRID"))
                .containsOnly(values("total-allocation", "contract_MarketAgreement.mRID")
                        .getFirst());
        assertThat(values("prices", "quantity|price.amount")).containsExactly("100", "5.00", "0", "30", "2.00");
    }

    private void assertRejected(String command, Path file, String good, String bad, String why) throws IOException {
        Path changed = xml("bids", Files.readString(file).replace(good, bad));
        assertThat(refused("bid %s %s", command, changed)).contains(why);
        assertThat(values("bids.ack", "code")).containsExactly("A02");
        assertThat(values("bids.ack", "text").getFirst()).contains(why);
    }

    private Path bids(int revision, String firstHour) throws IOException {
        return xml(
                "bids",
                Papers.bids(
                        revision,
                        START,
                        END,
                        Papers.series("base", name, Papers.period(START, END, "PT60M", firstHour, "2 0", "3 40 2")),
                        Papers.series("peak", name, Papers.period(START, "2099-03-02T00:00Z", "PT60M", "1 50 5"))));
    }

    private static Path xml(String stem, String content) throws IOException {
        return Files.writeString(folder.resolve(stem + ".xml"), content);
    }

    private static List<String> values(String stem, String elements) throws IOException {
        return Pattern.compile("<(?!/)(?:" + elements + ")(?: [^>]*)?>([^<]*)<")
                .matcher(Files.readString(folder.resolve(stem + ".xml")))
                .results()
                .map(found -> found.group(1))
                .toList();
    }
}
