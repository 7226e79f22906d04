package gavel.rehearsal.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import gavel.rehearsal.files.BadFileException;
import gavel.rehearsal.workload.BidRow.Flaw;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class WorkloadTest {
    @TempDir
    Path dir;

    @Test
    void theStandardDayHasItsStatedShape() {
        Workload day = StandardDay.make(Recipe.standard(1, 7), 21, 14, Scenario.CALM);
        List<BidRow> bids = day.bids().where(_ -> true);

        assertThat(bids.size()).isEqualTo(1_500_000);
        assertThat(day.accounts().size()).isEqualTo(40_000);
        assertThat(day.lots().size()).isEqualTo(2_000);
        assertThat(share(bids, bid -> bid.atMs() >= -90_000 && bid.atMs() < 0)).isCloseTo(0.80, within(0.01));
        assertThat(share(bids, bid -> bid.atMs() >= -1_000 && bid.atMs() < 0) * bids.size())
                .isCloseTo(53_000, within(500.0));
        assertThat(share(bids, bid -> bid.lot() == 0)).isCloseTo(0.10, within(0.005));
        assertThat(share(bids, bid -> bid.account() == 0)).isCloseTo(0.05, within(0.005));
        assertThat(share(bids, bid -> bid.flaw() == Flaw.RESEND)).isCloseTo(0.02, within(0.002));
        assertThat(share(bids, bid -> !bid.ordinary() || bid.amount() > bid.deposit()))
                .isCloseTo(0.008, within(0.001));
        assertThat(share(bids, bid -> bid.atMs() >= 0)).isPositive();
        assertThat(Collections.max(bids.stream()
                        .collect(Collectors.groupingBy(
                                bid -> bid.atMs() * 100_000L + bid.account(), Collectors.counting()))
                        .values()))
                .isGreaterThan(2_000);
    }

    @Test
    void theAskedShareIsLateAndMostlyInTheFirstSecond() {
        Recipe recipe = new Recipe(0.02, 7, 20_000, false, 0, 0, 0, 0, null, 1.0);
        List<BidRow> bids =
                StandardDay.make(recipe, 21, 14, Scenario.CALM).bids().where(_ -> true);

        assertThat(bids).hasSize(30_000);
        assertThat(bids).filteredOn(bid -> bid.atMs() >= 0).hasSize(300);
        assertThat(bids).filteredOn(bid -> bid.atMs() >= 1_000).hasSize(30);
    }

    @Test
    void theRealDayHasItsStatedTraders() {
        Workload day = RealTraders.of(StandardDay.make(Recipe.standard(1, 7), 21, 14, Scenario.CALM), 7);

        assertThat(day.accounts().stream().collect(Collectors.groupingBy(AccountRow::trader, Collectors.counting())))
                .isEqualTo(Map.of(
                        TraderKind.PROGRAM,
                        28_000L,
                        TraderKind.DESK,
                        10_000L,
                        TraderKind.COMMAND,
                        1_950L,
                        TraderKind.PROCESS,
                        50L));
    }

    @Test
    void theAskedShareIsUnopenable() {
        List<BidRow> bids = StandardDay.make(new Recipe(0.02, 7, 20_000, false, 0, 0, 0, 10), 21, 14, Scenario.CALM)
                .bids()
                .where(_ -> true);

        assertThat(share(bids, bid -> bid.flaw() == Flaw.UNOPENABLE)).isCloseTo(0.102, within(0.005));
    }

    @ParameterizedTest
    @CsvSource({
        "KILL_SPARE_5S, -5000, KILL, 7",
        "PAUSE_SUCCESSORS, -1000, PAUSE, 7",
        "ISOLATE_SUCCESSORS, -1000, ISOLATE, 7",
        "KILL_LEADER, -1000, KILL, 1",
        "KILL_TENTH, -1000, KILL, 2"
    })
    void aScheduleHitsTheLeaderAndItsSuccessors(Scenario scenario, long atMs, Fault.Action action, int count) {
        assertThat(StandardDay.make(Recipe.standard(0.001, 1), 21, 14, scenario)
                        .faults()
                        .getFirst())
                .isEqualTo(new Fault(
                        atMs,
                        action,
                        List.of(),
                        IntStream.range(0, count).boxed().toList(),
                        ""));
    }

    @Test
    void sixLieWhoeverLeads() {
        List<Fault> lies = StandardDay.make(Recipe.standard(0.001, 1), 21, 14, Scenario.LIARS)
                .faults();

        for (int leader : IntStream.rangeClosed(1, 21).toArray()) {
            assertThat(lies.stream().flatMap(lie -> lie.resolve(leader, 21, lies).validators().stream()))
                    .hasSize(6)
                    .doesNotHaveDuplicates()
                    .contains(leader);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aDayReadsBackAsItWasWritten(Scenario scenario) throws IOException {
        Workload written =
                RealTraders.of(StandardDay.make(new Recipe(0.001, 1, 20_000, false, 5, 2, 10, 3), 21, 14, scenario), 1);
        written.write(dir.resolve("whole"));
        written.writeWithoutBids(dir.resolve("recipe"));

        for (String folder : List.of("whole", "recipe")) {
            Workload read = Workload.read(dir.resolve(folder));
            assertThat(read.day()).isEqualTo(written.day());
            assertThat(read.lots()).isEqualTo(written.lots());
            assertThat(read.accounts()).isEqualTo(written.accounts());
            assertThat(read.faults()).isEqualTo(written.faults());
            assertThat(read.bids().where(_ -> true)).isEqualTo(written.bids().where(_ -> true));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            day.json     | {"validators":4,"threshold":2,"opens_ms":-1,"ends_ms":1} | threshold must be more than half
            day.json     | {"validators":4,"threshold":3,"ends_ms":1}               | opens_ms must be negative
            lots.csv     | lot;a                                         | no column named reserve
            lots.csv     | lot,reserve;a,1;a,2                           | row 2: lot a is listed twice
            accounts.csv | account,funds;=x,1                            | row 1: account must be 1 to 64 letters
            accounts.csv | account,funds;x,9007199254740993              | funds must be from 0 to 2^53
            bids.csv     | at_ms,account,lot,amount,deposit;-1,y,a,1,1   | account must be listed in accounts.csv
            bids.csv     | at_ms,account,lot,amount,deposit;-1,x,a,1.5,1 | amount must be a whole number
            bids.csv     | at_ms,account,lot,amount,deposit;-1,x,a,1,1;-2,x,a,1,1    | row 2: rows must be sorted
            bids.csv     | at_ms,account,lot,amount,deposit,flaw;-1,x,a,1,1,copied   | needs an earlier ordinary row
            bids.csv     | at_ms,account,lot,amount,deposit,withdraws;-1,x,a,,,1     | in a column named line
            bids.csv     | at_ms,account,lot,amount,deposit,line;-1,x,a,1,1,0        | line must be a number from 1
            bids.csv     | at_ms,account,lot,amount,deposit,line;-1,x,a,,0,          | amount must be a whole number
            bids.csv     | at_ms,account,lot,amount,deposit,line,flaw;-1,x,a,,,1,unopenable | which has no ciphertext
            faults.csv   | at_ms,action,validators,value;0,kill,5,       | validators must be from 1 to 4
            faults.csv   | at_ms,action,validators,shards;0,pause,1,2    | shards must be empty, except in a kill, a fence or a silence
            faults.csv   | at_ms,action,validators,shards;0,kill,1,-2    | shards must be numbers from 0
            faults.csv   | at_ms,action,validators,value;0,melt,1,       | action must be one of kill, fence, start
            faults.csv   | at_ms,action,validators,value;0,slow,1,0      | value must be from 1 to 100
            faults.csv   | at_ms,action,validators,value;0,lie,leader,bad_blind | validators must be numbers, because
            """)
    void anErrorNamesTheFileAndTheCause(String file, String lines, String cause) throws IOException {
        Files.writeString(dir.resolve("day.json"), "{\"validators\":4,\"threshold\":3,\"opens_ms\":-9,\"ends_ms\":9}");
        Files.writeString(dir.resolve("lots.csv"), "\uFEFFlot,reserve,note\r\na,1,extra\r\n");
        Files.writeString(dir.resolve("accounts.csv"), "funds,account\n1,x\n");
        Files.writeString(dir.resolve("bids.csv"), "at_ms,account,lot,amount,deposit,flaw\n");
        Files.writeString(dir.resolve(file), lines.replace(';', '\n'));

        assertThatThrownBy(() -> Workload.read(dir).bids().forEach(_ -> {}))
                .isInstanceOf(BadFileException.class)
                .hasMessageContainingAll(file, cause);
    }

    @Test
    void rowsAreOneBidOnlyIfTheyShareAnAccountALotAndALine() throws IOException {
        Files.writeString(dir.resolve("day.json"), "{\"validators\":4,\"threshold\":3,\"opens_ms\":-9,\"ends_ms\":9}");
        Files.writeString(dir.resolve("lots.csv"), "lot,reserve\na,1\nb,1\n");
        Files.writeString(dir.resolve("accounts.csv"), "account,funds\nx,1\ny,1\n");
        Files.writeString(dir.resolve("bids.csv"), """
                at_ms,account,lot,amount,deposit,line
                -6,x,a,1,1,
                -5,x,a,1,1,1
                -4,x,b,1,1,1
                -3,y,a,1,1,1
                -2,x,a,1,1,
                -1,x,a,,,1
                """);

        List<BidRow> bids = Workload.read(dir).bids().where(_ -> true);

        assertThat(bids.subList(0, 5)).extracting(BidRow::lineId).doesNotHaveDuplicates();
        assertThat(bids.getLast().lineId()).isEqualTo(bids.get(1).lineId());
        assertThat(bids).filteredOn(BidRow::withdraws).containsExactly(bids.getLast());
    }

    @Test
    void theAskedShareChangesAnEarlierBid() {
        List<BidRow> bids = StandardDay.make(new Recipe(0.02, 7, 20_000, false, 0, 0, 20, 0), 21, 14, Scenario.CALM)
                .bids()
                .where(_ -> true);
        Set<BidRow.LineId> seen = new HashSet<>();

        assertThat(share(bids, bid -> !seen.add(bid.lineId()))).isCloseTo(0.20, within(0.01));
        assertThat(share(bids, BidRow::withdraws)).isCloseTo(0.05, within(0.01));
    }

    private static double share(List<BidRow> bids, Predicate<BidRow> which) {
        return (double) bids.stream().filter(which).count() / bids.size();
    }
}
