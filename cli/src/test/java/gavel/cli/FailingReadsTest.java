package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.cli.Market.Ran;
import gavel.node.port.Incoming;
import gavel.rehearsal.cluster.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each route that the exchange's commands read, and each file that they use, fails in turn. A command then prints what it did
 * before, or does not exit with 0. Every order here is a repeat, so its answer is always the same.
 */
class FailingReadsTest {
    @TempDir
    private static Path folder;

    private static final Weather WEATHER = new Weather();
    private static final Set<String> ASKED = ConcurrentHashMap.newKeySet();
    private static final Map<String, String> OUTPUTS = new LinkedHashMap<>();
    private static final SortedMap<String, List<String>> READERS = new TreeMap<>();
    private static EmbeddedCluster cluster;
    private static volatile String failing = "";

    @BeforeAll
    static void playADay() throws Exception {
        cluster = new EmbeddedCluster(folder.resolve("cluster"), 4, 3, WEATHER::clock, WEATHER, FailingReadsTest::lets);
        for (String account : List.of("hydro", "wind")) {
            write(account + ".csv", ok("account create %s --dir @%s".formatted(account, account)));
            ok("exchange enrol @%s.csv".formatted(account));
        }
        write("credit.csv", "account,amount\nhydro,9000\nwind,9000\n");
        write("payout.csv", "account,amount\nhydro,10\n");
        write("lots.csv", "lot,reserve,quantity\nnorth,1,100\nsouth,1,100\n");
        write("less.csv", "lot,offered_mw\nnorth,40\n");
        write("terms.csv", "border,reserve\n*,1\n");
        write("offer.xml", Papers.capacity("2099-03-01T23:00Z", "2099-03-02T00:00Z", "A01", "PT60M", "1 60"));
        ok("exchange credit @credit.csv --reference first");
        ok("exchange list @lots.csv --name sold --close +1h --disclosure confidential");
        ok("bid place north 9 --quantity 70 --deposit 1000 --auction sold --account @hydro");
        WEATHER.advanceClocks(Duration.ofHours(1));
        ok("auction results --wait --auction sold");
        String close = WEATHER.now()
                .plus(Duration.ofDays(1))
                .truncatedTo(ChronoUnit.MINUTES)
                .toString();
        ok("exchange list @lots.csv --name stormy --close " + close);
        ok("exchange list @lots.csv --name foggy --close " + close);

        for (String line : List.of(
                "exchange enrol @hydro.csv",
                "exchange credit @credit.csv --reference first",
                "exchange curtail sold @less.csv",
                "exchange cancel stormy --reason Storm",
                "exchange postpone @lots.csv --name foggy --reason Fog --close " + close.replace(":00Z", ":30Z"),
                "exchange list @offer.xml --terms @terms.csv --name papers --close " + close,
                "exchange amend papers @offer.xml",
                "exchange list @lots.csv --name open --close " + close,
                "exchange amend open @less.csv",
                "exchange withdraw-lots open south",
                "exchange suspend wind",
                "exchange pay-out @payout.csv --reference out",
                "exchange payouts --csv",
                "exchange accounts --csv",
                "exchange keys --csv",
                "exchange settlement --auction sold --csv",
                "exchange rows --auction sold --csv")) {
            ok(line);
            OUTPUTS.put(line, "");
        }
        for (String line : List.copyOf(OUTPUTS.keySet())) {
            ASKED.clear();
            OUTPUTS.put(line, ok(line));
            ASKED.forEach(route ->
                    READERS.computeIfAbsent(route, _ -> new ArrayList<>()).add(line));
        }
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aReadThatFailsChangesNoAnswer() {
        assertThat(READERS).hasSizeGreaterThan(8);
        List<String> wrong = new ArrayList<>();
        READERS.forEach((route, lines) -> {
            failing = route;
            wrong.addAll(wrongAnswers(route, lines));
        });
        failing = "";
        assertThat(wrong).isEmpty();
    }

    /** A folder in place of a file fails every use of it, and so does a file in place of a folder, also for root. */
    @Test
    void norDoesAFile() throws IOException {
        List<Path> used;
        try (Stream<Path> inputs = Files.list(folder);
                Stream<Path> besideTheKey =
                        Files.list(cluster.folder().exchangeKeyFile().getParent())) {
            used = Stream.concat(inputs, besideTheKey)
                    .filter(path -> String.valueOf(path.getFileName())
                            .matches(".*\\.(csv|xml|key)|\\.gavel-.*|capacity-documents"))
                    .toList();
        }
        assertThat(used).hasSizeGreaterThan(8);
        List<String> wrong = new ArrayList<>();
        for (Path path : used) {
            Path aside = Files.move(path, folder.resolve("aside"));
            var _ = Files.isDirectory(aside) ? Files.createFile(path) : Files.createDirectory(path);
            boolean isNamed = path.toString().matches(".*\\.(csv|xml)");
            wrong.addAll(wrongAnswers(
                    path.toString(),
                    OUTPUTS.keySet().stream()
                            .filter(line -> !isNamed || line.contains("@" + path.getFileName()))
                            .toList()));
            Files.delete(path);
            Files.move(aside, path);
        }
        assertThat(wrong).isEmpty();
    }

    /** All at once, since each may wait until it gives up. */
    private static List<String> wrongAnswers(String fault, List<String> lines) {
        return lines.stream()
                .gather(Gatherers.mapConcurrent(OUTPUTS.size(), line -> Map.entry(line, run(line))))
                .filter(it -> it.getValue().exit() == Exit.OK.code()
                        ? !it.getValue().out().equals(OUTPUTS.get(it.getKey()))
                        : it.getValue().exit() > Exit.UNAVAILABLE.code())
                .map(it -> "without %s, %s gave %s, not %s"
                        .formatted(fault, it.getKey(), it.getValue(), OUTPUTS.get(it.getKey())))
                .toList();
    }

    private static boolean lets(int validator, Incoming request) {
        String route = request.address()
                .replaceAll("\\?.*", "")
                .replaceAll("(/auctions)/[^/]+", "$1/*")
                .replaceAll("/\\p{XDigit}+(?=/|$)", "/*");
        ASKED.add(route);
        if (route.equals(failing)) {
            request.fail(500, "out of order", new byte[0]);
            return false;
        }
        return true;
    }

    private static void write(String name, String content) throws IOException {
        Files.writeString(folder.resolve(name), content);
    }

    private static String ok(String line) {
        Ran ran = run(line);
        assertThat(ran.exit()).as("%s: %s", line, ran).isZero();
        return ran.out();
    }

    /** A word with @ names a file of the test. */
    private static Ran run(String line) {
        return Market.gavel(
                cluster,
                Map.of(),
                Stream.of(line.split(" "))
                        .map(word -> word.startsWith("@")
                                ? folder.resolve(word.substring(1)).toString()
                                : word)
                        .toList());
    }
}
