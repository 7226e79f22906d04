package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;

/** Three days of the calendar, each round by a command that remembers nothing. cli/src/test/week kills real processes. */
class DailyRunTest extends Market {
    private static final String START = "2099-03-01T23:00Z";
    private static final String END = "2099-03-02T00:00Z";

    private final LocalDate first = LocalDate.now(ZoneOffset.UTC).plusDays(2);

    @Test
    void eachDayIsListedAndPublishedOnceAndEachTroubleShows() throws IOException {
        enrol("loser");
        enrol("hydro");
        namesAuction = false;
        Files.createDirectory(folder.resolve("inbox"));
        file("terms", "border,reserve,deposit\n*,1,1000\n");
        file("parties", "account,eic\nloser,11XLOSER-------T\n");
        assertThat(troubles()).isEmpty();

        goTo(0, "07:00");
        assertThat(troubles()).containsExactly("days_unlisted", "files_missing");
        arrives(0, ".xml", "<?xml version=\"1.0\"?><Publi");
        assertThat(troubles()).containsExactly("days_unlisted");
        arrives(0, ".xml", Papers.capacity(START, END, "A01", "PT60M", "1 100"));
        assertThat(troubles()).isEmpty();
        arrives(0, ".xml", Papers.capacity(START, END, "A01", "PT60M", "1 60"));
        assertThat(troubles()).containsExactly("files_unheeded");
        ok("exchange amend %s %s", first, inbox(0, ".xml"));
        arrives(0, ".xml", Papers.capacity(START, END, "A01", "PT60M", "1 100"));
        assertThat(troubles()).as("the file has gone back").containsExactly("files_unheeded");
        arrives(0, ".xml", Papers.capacity(START, END, "A01", "PT60M", "1 60"));
        String lot = "10YNORTH-------T_10YSOUTH-------5_20990301T2300Z_60";
        ok("bid place %s 9 --quantity 70 --auction %s", lot, first);
        ok("bid place %s 2 --quantity 5 --auction %s --account %s", lot, first, folder.resolve("loser"));
        assertThat(troubles()).isEmpty();

        goTo(0, "11:00");
        ok("auction results --wait --auction %s", first);
        Path draft = Files.createDirectories(folder.resolve("out/.drafts/left-by-a-kill"));
        assertThat(troubles()).as("the winner has no EIC").containsExactly("steps_failing", "unfinished_seconds");
        assertThat(draft).doesNotExist();
        Path awards = out("settlement", 0).resolve("awards");
        assertThat(Files.readString(awards.resolve("hydro.csv"))).contains(",60,9.00,60,540.00,");
        assertThat(Files.readAllLines(awards.resolve("loser.csv"))).hasSize(1);
        assertThat(Files.readString(out("settlement", 0).resolve("settlement.csv")))
                .contains("hydro,1,540.00");
        assertThat(permissions(out("settlement", 0))).isEqualTo("rwx------");
        assertThat(permissions(out("public", 0).resolve("prices.xml"))).isEqualTo("rw-r--r--");
        Files.writeString(awards.resolve("hydro.csv"), "published already");
        file("parties", "account,eic\nhydro," + Papers.TRADER + "\n");
        assertThat(troubles()).isEmpty();
        assertThat(awards.resolve("hydro.csv")).hasContent("published already");
        assertThat(out("documents", 0).resolve("total-allocation.xml"))
                .content()
                .contains(Papers.TRADER);
        FileUtils.deleteDirectory(out("settlement", 0).toFile());

        goTo(1, "10:30");
        arrives(1, ".csv", LOTS);
        assertThat(troubles()).as("it came too late").containsExactly("days_unlisted");
        arrives(1, ".skip", "");
        assertThat(troubles()).isEmpty();

        LocalDate third = first.plusDays(2);
        goTo(2, "08:00");
        arrives(2, ".csv", LOTS);
        assertThat(troubles()).isEmpty();
        ok("exchange cancel %s --reason Fault", third);
        assertThat(troubles()).isEmpty();
        ok("exchange postpone %s --name %s --close %s --reason Fault", inbox(2, ".csv"), third, third + "T13:00Z");
        goTo(2, "11:05");
        ok("bid place north 300 --auction %s", third);
        assertThat(troubles()).isEmpty();
        goTo(2, "13:00");
        ok("auction results --wait --auction %s", third);
        Path evidence = out("evidence", 2);
        ok(
                "audit export %s --out %s --key %s",
                third, evidence, cluster.folder().exchangeKeyFile());
        Files.writeString(evidence.resolve("shard-0/rows.bin"), "damaged");
        assertThat(troubles()).containsExactly("audits_failed", "steps_failing", "unfinished_seconds");
        FileUtils.deleteDirectory(evidence.toFile());
        assertThat(troubles()).isEmpty();

        assertThat(folder.resolve("out/audits/" + third + ".passed.json")).exists();
        assertThat(out("settlement", 0))
                .as("a finished day's folders may be moved away")
                .doesNotExist();
        assertThat(json("auction list").path("auctions").findValuesAsText("name"))
                .containsExactly(first.toString(), third.toString(), third.toString());
        assertThat(ok("exchange accounts --csv")).contains("hydro,9160.00,0.00,840.00");
    }

    @Test
    void aKeyThatCannotListIsRefusedAtTheStart() {
        name = "auditor";
        Path key = folder.resolve("auditor.key");
        ok(
                "exchange grant-key auditor %s --role read",
                ok("exchange create-key %s", key).strip());
        assertThat(refused(
                        "exchange run --from %s --close 11:00 --zone UTC --inbox %s --out %s --key %s",
                        first, folder, folder, key))
                .contains("lacks the role market");
    }

    /** The metrics that show one after a round. */
    private List<String> troubles() {
        Ran ran = run(
                "exchange run --once --from %s --close 11:00 --zone UTC --inbox %s --out %s --terms %s --eic %s --parties %s",
                first,
                folder.resolve("inbox"),
                folder.resolve("out"),
                folder.resolve("terms.csv"),
                Papers.EXCHANGE,
                folder.resolve("parties.csv"));
        List<String> troubles = ran.out()
                .lines()
                .filter(line -> !line.matches(".*( 0|timestamp.*|validators.*)"))
                .map(line -> line.replaceAll("gavel_exchange_| .*", ""))
                .toList();
        boolean allAreReady = ran.out().contains("validators_unready 0");
        assertThat(ran.exit()).as("%s", ran).isEqualTo(troubles.isEmpty() && allAreReady ? 0 : 1);
        return troubles;
    }

    private void goTo(int day, String time) {
        Instant then = first.plusDays(day).atTime(LocalTime.parse(time)).toInstant(ZoneOffset.UTC);
        weather.advanceClocks(Instant.now().until(then.plusSeconds(1)));
    }

    private void arrives(int day, String kind, String content) throws IOException {
        Files.setLastModifiedTime(
                Files.writeString(inbox(day, kind), content),
                FileTime.from(Instant.now().minusSeconds(10)));
    }

    private Path inbox(int day, String kind) {
        return folder.resolve("inbox").resolve(first.plusDays(day) + kind);
    }

    private Path out(String kind, int day) {
        return folder.resolve("out").resolve(kind).resolve(first.plusDays(day).toString());
    }

    private static String permissions(Path path) throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
    }
}
