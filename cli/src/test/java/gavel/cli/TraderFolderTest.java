package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.trader.Consent;
import gavel.client.trader.Outcome;
import gavel.client.trader.OwnBid;
import gavel.client.trader.Wish;
import gavel.protocol.Money;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An account's folder that is empty, damaged or cannot be written. */
class TraderFolderTest extends Market {
    @AfterEach
    void cancel() {
        ok("exchange cancel %s --reason Done", name);
    }

    @Test
    void aBareKeyReadsThousandsOfBidsAndReportsItsProgress() throws IOException {
        open("many");
        String rows = IntStream.range(0, 4_100).mapToObj(i -> "south,1,2,r" + i).collect(Collectors.joining("\n"));
        ok("bid send %s", file("many", "lot,amount,deposit,reference\n" + rows));
        Path bare = folder.resolve("bare");
        ok("account create many --dir %s --from-key %s", bare, folder.resolve("many/key-1.json"));
        List<String> steps = new ArrayList<>();
        withBids(bare, bids -> bids.refresh((done, total) -> steps.add(done + "/" + total)));
        assertThat(steps).hasSizeGreaterThan(1).endsWith("4100/4100");
        assertThat(ok("bid list --account %s", bare)).contains("4100 bids: 4100 acknowledged");
        assertThat(ok("bid replace r4099 1.50 --account %s", bare)).contains("1.50 on south");
    }

    @Test
    void damageToAllButTheKeyLosesNoBidAndDoublesNone() throws IOException {
        open("torn");
        ok("bid place north 20 --reference mine");
        for (Path file : allButTheKey()) {
            Files.writeString(file, "damaged ".repeat(20));
        }
        assertThat(json("bid list").findValuesAsText("amount")).containsExactly("20.00");
        assertThat(run("bid place north 20 --reference mine").err()).contains("given before");
        ok("bid replace mine 30");
        assertThat(json("bid list").findValuesAsText("state")).containsExactly("replaced", "acknowledged");
    }

    @Test
    void aFolderThatCannotBeWrittenListsItsBidsAndSendsNothing() throws IOException {
        open("stuck");
        ok("bid place north 100");
        for (Path file : allButTheKey()) {
            if (Files.size(file) > 0) {
                block(file);
            }
        }
        Ran change = run("bid replace north 190");
        assertThat(change.exit()).as(change.toString()).isEqualTo(Exit.FAILED.code());
        assertThat(change.err()).contains("nothing was sent", "could not be written");
        Ran list = run("bid list");
        assertThat(list.out()).contains("100.00", "1 bid: 1 acknowledged");
        assertThat(list.err()).contains("could not be written");
    }

    @Test
    void aReceiptThatCannotBeWrittenIsStillReportedAndIsFetchedAgain() throws IOException {
        open("full");
        ok("bid place north 100");
        List<Path> caches =
                allButTheKey().stream().filter(file -> file.endsWith("cache")).toList();
        Wish wish = Wish.of("south", new Money(2000), Optional.of(new Money(9000)), "");
        Outcome outcome = withBids(
                bids -> bids.place(List.of(wish), Consent.NONE, (_, _) -> caches.forEach(TraderFolderTest::block)));
        assertThat(outcome.bids()).extracting(OwnBid::describe).containsExactly("acknowledged");
        assertThat(outcome.caveats().notes()).anyMatch(note -> note.contains("could not be written"));
        for (Path cache : caches) {
            Files.delete(cache);
        }
        assertThat(ok("bid list")).contains("2 bids: 2 acknowledged");
    }

    /** Root may write to any file, but not to a folder of its name. */
    private static void block(Path file) {
        try {
            Files.delete(file);
            Files.createDirectory(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private List<Path> allButTheKey() throws IOException {
        try (Stream<Path> files = Files.walk(folder.resolve(name))) {
            return files.filter(Files::isRegularFile)
                    .filter(file -> !file.getFileName().toString().matches("account.json|key-1.json"))
                    .toList();
        }
    }
}
