package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import gavel.client.former.Bids;
import gavel.client.former.OwnBid;
import gavel.client.trader.Progress;
import gavel.client.trader.Wish;
import gavel.protocol.Money;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What an old copy of a folder is told, and what stands afterwards, with and without a quorum. */
class OldCopyTest extends Market {
    private static final int AGAIN = Exit.UNAVAILABLE.code();

    /** Whether the newest folder's changes have the higher revisions, though they were given first. */
    boolean newestIsAhead;

    @AfterEach
    void cancel() {
        ok("exchange cancel %s --reason Done", name);
    }

    @Test
    void aFileOfWithdrawalsCountsOnlyThoseWithReceipts() throws IOException {
        Path old = behind("counted", "bid replace north 190");
        ok("bid list --account %s", old);
        Path lots = file("gone", "lot\nnorth\n");
        Ran ran = weather.withoutReceipts(() -> run("bid withdraw --file %s --account %s", lots, old));
        assertThat(ran.out()).contains("0 of 1 bid withdrawn");
        assertThat(ran.exit()).isEqualTo(AGAIN);
        assertThat(ok("bid withdraw --file %s --account %s", lots, old)).contains("1 of 1 bid withdrawn");
        assertThat(standing(old)).isEmpty();
    }

    @Test
    void aReplacementWithNoReceiptIsNoSuccessAndIsAlreadyHighEnough() throws IOException {
        Path old = behind("unsent", "bid replace north 150", "bid replace north 190");
        Ran ran = weather.withoutReceipts(() -> run("bid replace north 90 --account %s", old));
        assertThat(ran.out()).contains("90.00", "unconfirmed");
        assertThat(ran.exit()).isEqualTo(AGAIN);
        ok("bid replace north 90 --account %s", old);
        assertThat(standing(old)).containsExactly("90.00");
    }

    @Test
    void aRevisionThatTheOtherCopyHasUsedIsRaisedWithoutWaitingForAnAnswer() throws IOException {
        behind("tied");
        weather.withoutReceipts(() -> replaceAhead("north", 101));
        long known = lastSealed().entry().revision(0);
        ok("bid replace north 190 --account %s", copy());
        weather.withoutReceipts(() -> run("bid replace north 90"));
        assertThat(lastSealed().entry().revision(0)).isEqualTo(known + 2);
    }

    @Test
    void aPriceIsLoweredThoughAllFundsAreInUse() throws IOException {
        open("spent");
        ok("bid place south 100 --deposit 10000");
        Path old = copy();
        ok("bid replace south 190");
        ok("bid replace south 90 --account %s", old);
        assertThat(standing(old)).containsExactly("90.00");
    }

    @Test
    void resendingOverridesWhatTheOtherCopyDidBefore() throws Exception {
        Path old = behind("resent", "bid replace north 190");
        assertThat(weather.withoutQuorum(() -> run("bid withdraw north --account %s", old))
                        .exit())
                .isEqualTo(AGAIN);
        resendAll(old);
        assertThat(standing(old)).isEmpty();
    }

    @Test
    void aReplacementThatMayYetBeMadeToStandIsNotListedAsOverridden() throws Exception {
        Path old = behind("listed", "bid replace north 150", "bid withdraw north");
        weather.withoutQuorum(() -> run("bid replace north 90 --account %s", old));
        List<String> states = onceCurrent(
                () -> json("bid list --account %s", old).findValuesAsText("state"),
                seen -> seen.getFirst().equals("unconfirmed"));
        assertThat(states.get(1)).isEqualTo("unconfirmed");
    }

    @Test
    void soDoesGivingTheOldBidAgain() throws Exception {
        Path old = behind("finished", "bid replace north 150", "bid replace north 190");
        weather.withoutQuorum(() -> run("bid replace north 90 --account %s", old));
        Path bids = file("bids", "lot,amount\nnorth,100\n");
        onceCurrent(
                () -> {
                    run("bid send %s --account %s", bids, old);
                    return standing(old);
                },
                List.of("190.00")::equals);
        assertThat(standing(old)).containsExactly("90.00");
    }

    @Test
    void butAChangeThatABackupCaughtInDoubtDoesNotUndoALaterOne() throws Exception {
        behind("caught");
        weather.withoutReceipts(() -> run("bid replace north 190"));
        Path old = copy();
        ok("bid replace north 90");
        resendAll(old);
        assertThat(standing(old)).containsExactly("90.00");
    }

    @Test
    void norDoTwoUnsentOnesUndoAStandbysWithdrawal() throws Exception {
        Path standby = behind("unsent-twice");
        weather.withoutReceipts(() -> run("bid replace north 180"));
        weather.withoutReceipts(() -> run("bid replace north 190"));
        ok("bid withdraw north --account %s", standby);
        resendAll(folder.resolve(name));
        assertThat(latest(standby)).containsExactly(Set.of(""));
        assertThat(json("bid list").findValuesAsText("state")).endsWith("withdrawn");
    }

    @Test
    void aReceiptAloneConfirmsNoChange() throws Exception {
        Path old = behind("blind", "bid replace north 190");
        Ran ran = weather.withoutComparisons(() -> run("bid withdraw north --account %s", old));
        assertThat(ran.exit()).isEqualTo(AGAIN);
        assertThat(withBids(old, Bids::stored)).extracting(OwnBid::describe).containsExactly("unconfirmed");
        resendAll(old);
        assertThat(standing(old)).isEmpty();
    }

    @Test
    void aBidIsNotCalledWithdrawnWhileALaterReplacementMayStand() throws Exception {
        behind("revived", "bid withdraw north");
        loseTheLastAnswer();
        weather.withoutReceipts(() -> run("bid replace north 90"));
        onceCurrent(() -> json("bid list").get(0).path("state").asText(), "unconfirmed"::equals);
        assertThat(ok("bid replace north 90")).contains("acknowledged");
        assertThat(standing(copy())).containsExactly("90.00");
    }

    @Test
    void aRepeatIsNotSaidToStandOnTheFoldersWord() throws Exception {
        Path old = behind("repeat", "bid withdraw north");
        Ran blind = weather.withoutComparisons(() -> run("bid place north 100 --account %s", old));
        assertThat(blind.out()).contains("unconfirmed");
        assertThat(blind.err()).contains("may be out of date");
        assertThat(blind.exit()).isEqualTo(AGAIN);
        assertThat(refused("bid place north 100 --account %s", old)).contains("then withdrawn");
    }

    @Test
    void noSuchBidIsSaidOnlyAfterAQuorumHasBeenAsked() throws IOException {
        Path old = behind("unheard", "bid place south 150 --deposit 500 --reference new");
        assertThat(weather.withoutComparisons(() -> run("bid withdraw south --account %s", old))
                        .exit())
                .isEqualTo(AGAIN);
        assertThat(refused("bid withdraw new --account %s", copy(old))).contains("old copy");
        ok("bid replace south 90 --account %s", copy(old));
        ok("bid withdraw south --account %s", old);
        assertThat(standing(old)).containsExactly("100.00");
    }

    @Test
    void aLotIsNotCalledClearWhileTheOtherCopyHasAnotherBidThere() throws IOException {
        Path old = behind("second", "bid withdraw north", "bid place north 150");
        Ran ran = run("bid withdraw north --account %s", old);
        assertThat(ran.err()).contains("2 bids answer to");
        assertThat(ran.exit()).isEqualTo(Exit.FAILED.code());
    }

    @Test
    void aReplacementDoesNotBringAWithdrawnBidBackBesideTheOtherCopysNewOne() throws Exception {
        Path old = behind("back", "bid withdraw north", "bid place north 150");
        String slot = withBids(old, Bids::stored).getFirst().slot().toString();
        for (String which : List.of("north", slot)) {
            Path copy = copy(old);
            assertThat(run("bid replace %s 190 --account %s", which, copy).exit())
                    .isEqualTo(Exit.FAILED.code());
            resendAll(copy);
            assertThat(latest(copy)).containsExactlyInAnyOrder(Set.of(""), Set.of("150.00"));
        }
        weather.withoutQuorum(() -> run("bid replace north 190 --account %s", old));
        resendAll(old);
        assertThat(latest(old)).containsExactlyInAnyOrder(Set.of(""), Set.of("150.00"));
    }

    @Test
    void aCopyFromBeforeANewKeyChangesItsBidsAndOwnsUpToLaterAuctions() throws IOException {
        Path old = behind("rekeyed");
        ok("exchange change-key rekeyed %s", json("account new-key").path("key").asText());
        ok("exchange list %s --name rekeyed-2 --close +1h", file("lots", LOTS));
        ok("bid place north 150 --auction rekeyed-2");
        ok("exchange cancel rekeyed-2 --reason Done");

        Ran list = run("bid list --auction rekeyed-2 --account %s", old);
        assertThat(list.err()).contains("may be out of date", "takes another key");
        assertThat(list.exit()).isNotZero();
        ok("bid replace north 90 --account %s", old);
        ok("bid withdraw north --account %s", old);
        assertThat(standing(old)).isEmpty();
    }

    @Test
    void forceDoesNotAddABidBesideOneThatTheCopyLacks() throws IOException {
        Path old = behind("forced", "bid place south 190 --deposit 500");
        assertThat(refused("bid place south 90 --deposit 500 --force --account %s", old))
                .contains("from another copy", "--further");
        ok("bid place south 90 --deposit 500 --force --further --account %s", old);
    }

    @Test
    void aStandbyWithoutAQuorumStoresABidAndDoesNotSendItsDouble() throws Exception {
        open("standby");
        Path standby = copy();
        List<Wish> wishes = List.of(Wish.of("north", new Money(20_000), Optional.empty(), ""));
        withBids(standby, bids -> {
            bids.plan(wishes, false);
            ok("bid place north 200");
            OwnBid stored = weather.withoutQuorum(() -> bids.place(wishes, false, Progress.NONE))
                    .bids()
                    .getFirst();
            assertThat(stored.describe()).isEqualTo("unconfirmed");
            bids.resend(Progress.NONE);
            return assertThatThrownBy(() -> bids.place(wishes, false, Progress.NONE))
                    .hasMessageContaining("old copy");
        });
        assertThat(standing(standby)).containsExactly("200.00");
    }

    @Test
    void whileTheNewestCopySendsItOnceTheQuorumIsBack() throws Exception {
        open("patient");
        assertThat(weather.withoutQuorum(() -> run("bid place north 200 --force"))
                        .out())
                .contains("unconfirmed");
        resendAll(folder.resolve(name));
        assertThat(standing(copy())).containsExactly("200.00");
    }

    @Test
    void exportsHaveTheBidsThatTheCopyLacks() throws IOException {
        Path old = behind("export", "bid place south 150 --deposit 600");
        JsonNode list = json("bid list --account %s", old);
        assertThat(list.findValuesAsText("lot")).containsExactly("north", "south");
        assertThat(list.findValuesAsText("amount")).containsExactly("100.00");
        assertThat(ok("bid list --csv --account %s", old)).contains("\nsouth,,600.00,");
    }

    @Test
    void aFolderThatCannotBeWrittenStillListsItsBids() throws IOException {
        Path old = behind("stuck", "bid withdraw north");
        int storeFile = ("/bids/" + auction().id() + "/10.bids").length();
        Path deep = Files.move(old, pathOfLength(longestPath() - storeFile));
        Ran ran = run("bid list --account %s", deep);
        Files.move(deep, old);
        assertThat(ran.out()).contains("north", "100.00");
        assertThat(ran.err()).contains("could not be stored");
        assertThat(ran.exit()).isEqualTo(AGAIN);
    }

    /** A store file fits at the end of such a path, and the longer name of its draft does not. Root could write to any other. */
    private static int longestPath() throws IOException {
        int fits = folder.toString().length() + 2;
        for (int step = 1 << 12; step > 0; step /= 2) {
            try {
                Files.delete(Files.createFile(pathOfLength(fits + step)));
                fits += step;
            } catch (FileSystemException _) {
                // Too long.
            }
        }
        return fits;
    }

    /** Its parent is there. */
    private static Path pathOfLength(int length) throws IOException {
        Path parent = folder;
        while (length - parent.toString().length() > 200) {
            parent = Files.createDirectories(parent.resolve("d".repeat(100)));
        }
        return parent.resolve("f".repeat(length - parent.toString().length() - 1));
    }

    /** Bids 100 on north, and returns a backup from before these commands. */
    private Path behind(String account, String... commands) throws IOException {
        open(account);
        ok("bid place north 100");
        Path old = copy();
        if (newestIsAhead && commands.length > 0 && commands[0].contains("north")) {
            weather.withoutReceipts(() -> replaceAhead("north", 101));
        }
        Stream.of(commands).forEach(this::ok);
        return old;
    }

    private void resendAll(Path account) throws InterruptedException {
        onceCurrent(
                () -> withBids(account, bids -> {
                    bids.resend(Progress.NONE);
                    return bids.hasUnfinished();
                }),
                Boolean::booleanValue);
    }

    /** The amounts that may stand by the validators' entries, sealed in the newest folder or in this copy. */
    private List<String> standing(Path other) {
        return latest(other).stream()
                .flatMap(Set::stream)
                .filter(euros -> !"".equals(euros))
                .toList();
    }

    /** The same for each bid's highest revision, with a blank for a withdrawal. */
    private List<Set<String>> latest(Path other) {
        return withCluster(client -> {
            OpenBook book = new OpenBook(name);
            book.read(client, folder.resolve(name), auction());
            book.read(client, other, auction());
            return book.latest(client, auction()).stream()
                    .map(bid -> bid.stream()
                            .map(OpenBook.Entry::euros)
                            .filter(Objects::nonNull)
                            .collect(Collectors.toSet()))
                    .toList();
        });
    }
}
