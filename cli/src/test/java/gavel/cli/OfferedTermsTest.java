package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.ledger.Stage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The exchange sells only the megawatts that it offers now, and loses no reserve in silence. */
class OfferedTermsTest extends Market {
    private static final String START = "2099-03-01T23:00Z";
    private static final String END = "2099-03-02T00:00Z";
    private static final String LIST = "exchange list %s --name %s --close +1h --allow resale";
    private static final String POSTPONE = "exchange postpone %s --name %s --close +2h --reason Fog --allow resale";

    @Test
    void aFileOfLotsNeedsItsReserves() throws IOException {
        name = "bare";
        assertThat(refused(LIST, file("lots", "lot,offered_mw\nnorth,100\n"), name))
                .contains("reserve");
        assertThat(ok(LIST, file("lots", "lot,reserve\na,0\nb,1\nc,0\n"), name)).contains("2 of them with no reserve");
        ok("exchange cancel bare --reason Done");
    }

    @Test
    void aPostponedDocumentNeedsItsTermsAgain() throws IOException {
        name = "fog";
        Path terms = file("terms", "border,reserve\n*,12\n");
        ok(LIST + " --terms %s", offer(1, 100), name, terms);

        assertThat(refused(POSTPONE, offer(1, 100), name)).contains("--terms");
        assertThat(auction().stage()).isEqualTo(Stage.OPEN);
        assertThat(ok(POSTPONE + " --terms %s", offer(1, 100), name, terms)).doesNotContain("no reserve");
    }

    @Test
    void aRowOfTermsIsUsedOrNamed() throws IOException {
        name = "terms";
        String mistyped = Papers.BORDER.replace("NORTH", "N0RTH");
        assertThat(refused(LIST + " --terms %s", offer(1, 9), name, terms(mistyped)))
                .contains("row 2", "check character");
        assertThat(refused(LIST + " --terms %s", offer(1, 9), name, file("terms", "border,deposit\n*,5\n")))
                .contains("reserve");

        String reversed = Papers.BORDER.replaceFirst("(.*)>(.*)", "$2>$1");
        Ran listed = run(LIST + " --terms %s", offer(1, 9), name, terms(reversed));
        assertThat(listed.exit()).isZero();
        assertThat(listed.err()).contains(reversed);
        assertThat(listed.out()).contains("1 of them with no reserve");
    }

    @Test
    void aPartyNeedsTheRightCheckCharacter() throws IOException {
        name = "party";
        String mistyped = Papers.TRADER.replace("HYDRO", "HYDR0");
        Path register = file("register", "account,eic\nparty," + mistyped + "\n");
        assertThat(refused("exchange documents --eic %s --parties %s --out %s", Papers.EXCHANGE, register, folder))
                .contains("check character");
    }

    @Test
    void anOlderRevisionPutsNothingBackOnSale() throws IOException {
        name = "revised";
        Path terms = file("terms", "border,reserve\n*,1\n");
        ok(LIST + " --terms %s", offer(1, 100), name, terms);
        ok("exchange amend revised %s", offer(3, 20));

        assertThat(refused("exchange amend revised %s", offer(2, 80))).contains("revision 2", "revision 3");
        assertThat(refused(POSTPONE + " --relist --terms %s", offer(2, 80), name, terms))
                .contains("revision 3");
        ok("exchange amend revised %s", offer(3, 20));
        assertThat(ok("auction lots --csv")).contains(",20,");
    }

    @Test
    void norDoesItOnAnotherMachine() throws IOException {
        name = "elsewhere";
        Path copy = Files.copy(
                cluster.folder().exchangeKeyFile(),
                Files.createDirectory(folder.resolve("laptop")).resolve("exchange.key"));
        Path terms = file("terms", "border,reserve\n*,1\n");
        ok(LIST, offer(1, 100), name);
        ok("exchange amend elsewhere %s --key %s", offer(1, 100), copy);
        ok("exchange amend elsewhere %s", offer(3, 20));

        assertThat(refused("exchange amend elsewhere %s --key %s", offer(2, 80), copy))
                .contains("--newer");
        assertThat(refused(POSTPONE + " --terms %s --key %s", offer(2, 80), name, terms, copy))
                .contains("--newer");
        assertThat(ok("auction lots --csv")).contains(",20,");

        ok("exchange amend elsewhere %s --key %s --newer", offer(4, 30), copy);
        ok("exchange amend elsewhere %s --key %s", offer(5, 40), copy);
        assertThat(refused("exchange amend elsewhere %s", offer(4, 30))).contains("--newer");
        assertThat(ok("auction lots --csv")).contains(",40,");
        ok("exchange cancel elsewhere --reason Done");
    }

    @Test
    @ExpectedToFail(
            value = "a revision is told by its MW, and these are the first one's",
            withExceptions = AssertionError.class)
    void norIfTheLatestHasTheMegawattsOfAnEarlierOne() throws IOException {
        name = "returned";
        Path copy = Files.copy(
                cluster.folder().exchangeKeyFile(),
                Files.createDirectory(folder.resolve("standby")).resolve("exchange.key"));
        if (run(LIST, offer(1, 20), name).exit() != 0
                || run("exchange amend returned %s --key %s", offer(3, 20), copy)
                                .exit()
                        != 0) {
            throw new IllegalStateException("the third revision was not given");
        }
        Ran outdated = run("exchange amend returned %s", offer(2, 80));
        run("exchange cancel returned --reason Done");

        assertThat(outdated.out()).doesNotContain("80 MW");
    }

    @Test
    void whatARevisionDropsIsNotSold() throws IOException {
        name = "dropped";
        String one = Files.readString(offer(1, 100));
        String series = one.substring(one.indexOf("<TimeSeries>"), one.indexOf("</TimeSeries>")) + "</TimeSeries>";
        String back = series.replace("in_Domain", "swap")
                .replace("out_Domain", "in_Domain")
                .replace("swap", "out_Domain");
        Path both = Files.writeString(folder.resolve("both.xml"), one.replace(series, series + back));
        ok(LIST, both, name);

        Path other = Files.writeString(folder.resolve("other.xml"), one.replaceFirst("<mRID>", "<mRID>other"));
        Ran partial = run("exchange amend dropped %s", other);
        assertThat(partial.exit()).isEqualTo(Exit.FAILED.code());
        assertThat(partial.err()).contains("leaves out 1 lot");

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(ok("exchange amend dropped %s", offer(2, 70))).contains("2 lots", "70 MW");
        }
        assertThat(ok("auction lots --csv")).contains(",70,").doesNotContain(",100,");
        ok("exchange cancel dropped --reason Done");
    }

    @Test
    void norDoesAnOlderBidDocumentComeBackFromAnotherMachine() throws IOException {
        Path other = withTheSecondRevision("agent", "set");

        assertThat(run("bid set %s --account %s", bids(1, "1 400 9"), other).err())
                .contains("the account has set revision 2");
        ok("bid set %s --account %s", bids(3, "1 20 9"), other);
    }

    @Test
    @ExpectedToFail(value = "only a book's commit tells its revision", withExceptions = AssertionError.class)
    void norIfTheLaterOneWasNoBook() throws IOException {
        Path other = withTheSecondRevision("broker", "send");

        assertThat(run("bid set %s --account %s", bids(1, "1 400 9"), other).exit())
                .isNotZero();
    }

    /** Returns a copy of the folder from before it. */
    private Path withTheSecondRevision(String account, String verb) throws IOException {
        enrol(account);
        run(LIST + " --terms %s", offer(1, 500), name, file("terms", "border,reserve,deposit\n*,1,5000\n"));
        run("account eic %s --exchange %s", Papers.TRADER, Papers.EXCHANGE);
        Path other = copy();
        if (run("bid " + verb + " %s", bids(2, "1 10 9")).exit() != 0) {
            throw new IllegalStateException("it was not sent");
        }
        return other;
    }

    @Test
    void aPostponementNeverGuessesWhichMegawattsAreNewer() throws IOException {
        name = "tripped";
        ok(LIST, lots(100), name);
        ok("exchange amend tripped %s", file("offers", "lot,offered_mw\nnorth,60\n"));
        ok("exchange amend tripped %s", file("offers", "lot,offered_mw\nnorth,10\n"));

        for (int mw : new int[] {100, 60, 5}) {
            assertThat(refused(POSTPONE, lots(mw), name)).contains("north", "--keep-amendments", "--relist");
        }
        assertThat(auction().stage()).isEqualTo(Stage.OPEN);

        ok(POSTPONE + " --keep-amendments", lots(60), name);
        assertThat(ok("auction lots --csv")).contains(",10,");
        String again = POSTPONE.replace("+2h", "+3h") + " --id " + auction().id();
        assertThat(refused(again, lots(60), name)).contains("10 MW");
        ok(again, lots(10), name);
    }

    private Path bids(int revision, String point) throws IOException {
        return Files.writeString(
                folder.resolve("bids.xml"),
                Papers.bids(
                        revision, START, END, Papers.series("peak", name, Papers.period(START, END, "PT60M", point))));
    }

    private Path lots(int mw) throws IOException {
        return file("lots", "lot,reserve,quantity\nnorth,1," + mw + "\n");
    }

    private Path terms(String border) throws IOException {
        return file("terms", "border,reserve\n" + border + ",12\n*,0\n");
    }

    private static Path offer(int revision, int mw) throws IOException {
        return Files.writeString(
                folder.resolve("offer.xml"),
                Papers.capacity(START, END, "A01", "PT60M", "1 " + mw)
                        .replace("<revisionNumber>1", "<revisionNumber>" + revision));
    }
}
