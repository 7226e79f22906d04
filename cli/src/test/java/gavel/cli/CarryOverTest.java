package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.former.BidStore;
import gavel.client.former.Bids;
import gavel.protocol.api.Reason;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a postponement takes to the new auction, and what it names as left behind. */
class CarryOverTest extends Market {
    private static final String THREE = "lot;reserve;deposit\nnorth;1;500\nsouth;1;500\neast;1;500\n";

    private int postponements;
    private Path bids;

    @AfterEach
    void cancel() {
        ok("exchange cancel %s --reason Done", auction().id());
    }

    @Test
    void instructionsThatTheCloseOfTheCancelledListingRefusedAreTheLastWord() throws IOException {
        bidOnTwo("outage");
        for (String command : List.of("bid replace north 90", "bid withdraw east", "bid place south 70")) {
            weather.withoutReceipts(() -> run(command));
            BidStore.Sealed sealed = lastSealed();
            storeRefusal(storeFile(storeFiles() + 1), sealed.slot(), Reason.CLOSED);
        }
        postpone(THREE);
        assertThat(json("bid again").findValuesAsText("amount")).containsExactly("90.00", "70.00");
    }

    @Test
    void soIsAWithdrawalThatWasGivenWhileNoValidatorAnswered() throws IOException {
        bidOnTwo("dark");
        assertThat(weather.withoutValidators(() -> run("bid withdraw east")).exit())
                .isEqualTo(Exit.UNAVAILABLE.code());
        postpone(THREE);
        assertThat(ok("bid again")).contains("north").doesNotContain("east");
        assertThat(weather.withoutValidators(() -> run("bid replace north 90")).err())
                .contains("nothing was stored");
        Object id = auction().id();
        // The folder cannot tell that the first of the name was not held, so this could be a repeat for that one.
        assertThat(weather.withoutValidators(() -> run("bid withdraw north")).err())
                .contains("nothing was stored", "--auction " + id);
        assertThat(weather.withoutValidators(() -> run("bid withdraw south --auction %s", id))
                        .err())
                .contains("nothing was stored");
        assertThat(withBids(Bids::hasUnfinished)).isFalse();
        Path north = file("north", "lot\nnorth\n");
        assertThat(weather.withoutValidators(() -> run("bid withdraw --file %s --auction %s", north, id))
                        .err())
                .contains("stored in the folder");
        postpone(THREE);
        run("bid again");
        assertThat(json("bid list")).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "an amount that cannot be checked against the listing is not stored",
            withExceptions = AssertionError.class)
    void soIsALowerPriceThatWasGivenWhileNoValidatorAnswered() throws IOException {
        bidOnTwo("dim");
        weather.withoutValidators(() -> run("bid replace north 90"));
        postpone(THREE);
        assertThat(run("bid again").out()).doesNotContain("190.00");
    }

    @Test
    void anOldCopyDoesNotSkipAListingInWhichOnlyTheOtherBid() throws IOException {
        bidOnTwo("skipped");
        postpone(THREE);
        Path old = copy();
        ok("bid again");
        ok("bid replace north 90");
        ok("bid withdraw east");
        postpone(THREE);
        Ran ran = run("bid again --account %s", old);
        assertThat(ran.err()).contains("on north", "old copy");
        assertThat(ran.exit()).isEqualTo(Exit.FAILED.code());
        assertThat(refused("bid send %s --account %s", bids, old)).contains("was changed before");
        assertThat(json("bid list")).isEmpty();
    }

    @Test
    void nothingIsCarriedOverOnTheFoldersWordAlone() throws IOException {
        bidOnTwo("unasked");
        postpone(THREE);
        Ran ran = weather.withoutComparisons(() -> run("bid again"));
        assertThat(ran.err()).contains("for the cancelled auction", "force it");
        assertThat(ran.exit()).isEqualTo(Exit.UNAVAILABLE.code());
        assertThat(withBids(Bids::stored)).isEmpty();
    }

    @Test
    void theDaysFileBringsBackNothingThatWasTakenBack() throws IOException {
        bidOnTwo("file");
        ok("bid replace north 90");
        ok("bid withdraw east");
        postpone(THREE);
        assertThat(refused("bid send %s", bids)).contains("row 2", "190.00 was changed before");
        ok("bid again");
        postpone(THREE);
        ok("bid again");
        assertThat(json("bid send %s", file("more", "lot,amount\nnorth,190\neast,180\nsouth,70\n"))
                        .findValuesAsText("state"))
                .containsExactly("replaced", "withdrawn", "acknowledged");
        assertThat(refused("bid place east 180")).contains("then withdrawn");
        assertThat(json("bid list").findValuesAsText("amount")).containsExactly("90.00", "70.00");
    }

    @Test
    void norDoesItFromABackupThatNeverSawIt() throws IOException {
        open("night");
        Path old = copy();
        ok("bid place north 190");
        ok("bid withdraw north");
        postpone(LOTS);
        assertThat(refused("bid place north 190 --account %s", old)).contains("another copy withdrew or replaced");
        assertThat(refused("bid place north 450 --account %s", old)).contains("another copy withdrew", "400.00");
        ok("bid place south 70 --deposit 500 --account %s", old);
        ok("bid place north 190 --force --account %s", old);
    }

    @Test
    void norFromOneThatSawOnlyAnEarlierAmount() throws IOException {
        open("morning");
        ok("bid place north 100");
        Path old = copy();
        ok("bid replace north 190");
        ok("bid withdraw north");
        postpone(LOTS);
        assertThat(refused("bid place north 190 --account %s", old)).contains("another copy withdrew or replaced");
    }

    @Test
    void norFromOneThatTookItBackWithoutKnowingItsAmount() throws IOException {
        enrol("blind");
        ok("exchange list %s --name blind --close +1h", file("lots", THREE));
        Path old = copy();
        bids = file(name, "lot,amount\nnorth,190\neast,180\nsouth,70\n");
        ok("bid send %s", bids);
        ok("bid replace north 90 --account %s", old);
        ok("bid withdraw east --account %s", old);
        postpone(THREE);
        assertThat(refused("bid send %s --account %s", bids, old))
                .contains("on north", "on east")
                .doesNotContain("on south");
        run("bid again --account %s", old);
        assertThat(json("bid list --account %s", old).findValuesAsText("amount"))
                .containsExactly("90.00");
    }

    @Test
    void norAnAmountThatALowerBidInAListingBetweenTookThePlaceOf() throws IOException {
        open("between");
        Path old = copy();
        ok("bid place north 190");
        postpone(LOTS);
        ok("bid place north 90");
        postpone(LOTS);
        assertThat(refused("bid place north 190")).contains("190.00 was changed before");
        assertThat(refused("bid place north 190 --account %s", old)).contains("old copy");
        assertThat(json("bid again").findValuesAsText("amount")).containsExactly("90.00");
    }

    @Test
    void butItIsPlacedAsAFurtherBidAndNeverPassedOver() throws IOException {
        open("both");
        ok("bid place north 190");
        postpone(LOTS);
        ok("bid place north 90");
        postpone(LOTS);
        ok("bid place north 90");
        assertThat(refused("bid send %s", file("first", "lot,amount\nnorth,190\n")))
                .contains("--further");
        assertThat(ok("bid place north 190 --further")).contains("acknowledged");
    }

    @Test
    void whoeverMayForceAnUncomparedListingIsToldOfTheSlipsThatWouldPassToo() throws IOException {
        open("warned");
        ok("bid place north 450 --force");
        postpone(LOTS);
        assertThat(weather.withoutComparisons(() -> run("bid place north 450")).err())
                .contains("for the cancelled auction", "400.00");
    }

    @Test
    void anUnsentChangeIsNotCarriedOverAnotherCopysLaterOne() throws IOException {
        open("unsent");
        ok("bid place north 100");
        Path standby = copy();
        weather.withoutReceipts(() -> replaceAhead("north", 180));
        weather.withoutReceipts(() -> run("bid replace north 190"));
        ok("bid replace north 50 --account %s", standby);
        ok("exchange postpone %s --name unsent --close +2h --reason Fog", file("lots", LOTS));
        assertThat(run("bid again").err()).contains("another copy has the last word");
        assertThat(json("bid list")).isEmpty();
    }

    @Test
    void aDroppedLotIsNamedAndStopsNoOther() throws IOException {
        bidOnTwo("dropped");
        postpone("lot;reserve;deposit\nnorth;1;500\n");
        Ran ran = run("bid again");
        assertThat(ran.out()).contains("190.00", "1 acknowledged");
        assertThat(ran.err()).contains("Not placed again: 180.00 on east: dropped has no lot east");
        assertThat(ran.exit()).isEqualTo(Exit.FAILED.code());
    }

    @Test
    void aBidTypedInTheNewListingDecidesItsOwnLotOnly() throws IOException {
        bidOnTwo("typed");
        postpone(THREE);
        ok("bid place north 90");
        assertThat(run("bid again").err()).contains("Not placed again: 190.00 on north", "--further");
        ok("bid again");
        assertThat(json("bid list").findValuesAsText("amount")).containsExactly("90.00", "180.00");
    }

    @Test
    void whatAnEarlierPostponementLeftBehindIsNamedAndCanBeHad() throws IOException {
        bidOnTwo("behind");
        Object first = auction().id();
        postpone(THREE);
        ok("bid place north 90");
        postpone(THREE);
        assertThat(run("bid again").err()).contains("180.00 on east", "--from " + first);
        assertThat(json("bid list").findValuesAsText("amount")).containsExactly("90.00");
        ok("bid again --from %s", first);
        assertThat(json("bid list").findValuesAsText("amount")).containsExactly("90.00", "180.00");
    }

    @Test
    void aListingFromBeforeANewFoldersKeyStopsNothing() throws IOException {
        bidOnTwo("lost");
        Path fresh = folder.resolve("fresh");
        ok(
                "exchange change-key lost %s",
                json("account create lost --dir %s", fresh).path("key").asText());
        postpone(THREE);
        ok("bid send %s --account %s", bids, fresh);
        postpone(THREE);
        assertThat(ok("bid again --account %s", fresh)).contains("2 acknowledged");
    }

    private void bidOnTwo(String account) throws IOException {
        enrol(account);
        ok("exchange list %s --name %s --close +1h", file("lots", THREE), name);
        bids = file(name, "lot,amount\nnorth,190\neast,180\n");
        ok("bid send %s", bids);
    }

    private void postpone(String lots) throws IOException {
        Instant close = Instant.now().plusSeconds(3600L * (1 + ++postponements));
        ok(
                "exchange postpone %s --name %s --close %s --reason %s",
                file("lots", lots), name, close, "Fog" + postponements);
    }
}
