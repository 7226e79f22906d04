package gavel.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import gavel.rehearsal.check.Verdict;
import gavel.rehearsal.cluster.Resources;
import gavel.rehearsal.record.DayRecord;
import gavel.rehearsal.workload.AccountRow;
import gavel.rehearsal.workload.MarketDays;
import gavel.rehearsal.workload.Recipe;
import gavel.rehearsal.workload.Scenario;
import gavel.rehearsal.workload.StandardDay;
import gavel.rehearsal.workload.TraderKind;
import gavel.rehearsal.workload.Workload;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whole days on real processes. */
class RehearsalTest {
    @TempDir
    Path dir;

    @ParameterizedTest
    @CsvSource({"512, 1000, GB of memory", "8192, 64, open files"})
    void aDayThatCannotFitIsRefusedBeforeItStarts(long memoryMb, long mostFiles, String cause) throws Exception {
        StandardDay.make(new Recipe(0.001, 1, 8_000, true, 0, 0, 0, 0), 4, 3, Scenario.CALM)
                .write(dir.resolve("day"));
        Resources room = new Resources(memoryMb, 0, mostFiles);

        assertThatIllegalArgumentException()
                .isThrownBy(() -> rehearse(true, room))
                .withMessageContaining(cause);
        assertThat(dir.resolve("record")).doesNotExist();
        assertThat(dir.resolve("scratch")).isEmptyDirectory();
    }

    @Test
    void aDayOfBooksKeepsEveryPromise() throws Exception {
        MarketDays.ofBooks(StandardDay.make(new Recipe(0.002, 1, 6_000, true, 0, 0, 10, 0), 4, 3, Scenario.CALM), 100)
                .write(dir.resolve("day"));

        Verdict verdict = rehearse(false, Resources.here());

        assertThat(verdict.breaches().examples()).isEmpty();
        assertThat(verdict.counts()).containsKeys("won", "lost", "withdrawn");
    }

    @Test
    void forgeriesThatALiarSmugglesAndVouchesForDoNotCount() throws Exception {
        // Enough bids for honest validators to vouch too, and enough forgeries that the liar is sent many.
        StandardDay.make(new Recipe(0.004, 1, 4_000, true, 0, 50, 0, 0), 4, 3, Scenario.FALSE_WORD)
                .write(dir.resolve("day"));

        Verdict verdict = rehearse(false, Resources.here());

        assertThat(verdict.breaches().examples()).isEmpty();
        assertThat(verdict.counts()).containsKeys("bad_signature", "won");
    }

    @Test
    void greedyAccountsAndALiarThatCopiesBidsCostNobodyElseAReceipt() throws Exception {
        StandardDay.make(new Recipe(0.002, 1, 8_000, true, 0, 0, 0, 0), 4, 3, Scenario.COPIED_BIDS)
                .plusAccounts(2, new AccountRow("greedy", 0, 20_000, -8_000))
                .write(dir.resolve("day"));

        Verdict verdict = rehearse(false, Resources.here());

        assertThat(verdict.breaches().examples()).isEmpty();
        assertThat(verdict.missedBids()).isZero();
        assertThat(verdict.counts().get("over_deposit")).isGreaterThan(1_000);
    }

    @Test
    void lotsOpenWhenTheQuorumReturns() throws Exception {
        assertLotsOpenWhenTheQuorumReturns(
                StandardDay.make(new Recipe(0.001, 1, 8_000, true, 0, 0, 5, 0), 4, 3, Scenario.CALM));
    }

    @Test
    void alsoWithManyChangesAndRealTraders() throws Exception {
        Verdict verdict = playWithRealTraders(i -> i % 2 == 0 ? TraderKind.NONE : TraderKind.PROGRAM);

        assertThat(verdict.real().awards().accounts()).isEqualTo(20);
    }

    @Test
    void alsoWithColdCommands() throws Exception {
        List<TraderKind> kinds = List.of(TraderKind.NONE, TraderKind.PROGRAM, TraderKind.COMMAND);
        Verdict verdict = playWithRealTraders(i -> kinds.get(i % (i < 30 ? 2 : 3)));

        assertThat(verdict.real().traders().get("command").rush().count()).isPositive();
        assertThat(verdict.real().awards().accounts()).isEqualTo(21);
    }

    private Verdict playWithRealTraders(IntFunction<TraderKind> kind) throws Exception {
        Workload bare = StandardDay.make(new Recipe(0.001, 1, 8_000, true, 0, 0, 25, 0), 4, 3, Scenario.CALM);
        List<AccountRow> accounts = IntStream.range(0, bare.accounts().size())
                .mapToObj(i -> new AccountRow(
                        bare.accounts().get(i).name(), bare.accounts().get(i).funds(), 0, 0, kind.apply(i)))
                .toList();

        Verdict verdict = assertLotsOpenWhenTheQuorumReturns(
                new Workload(bare.day(), bare.lots(), accounts, bare.bids(), bare.faults()));

        assertThat(verdict.counts()).containsKeys("applied", "void");
        assertThat(verdict.real().traders().get("program").rush().count()).isGreaterThan(20);
        return verdict;
    }

    private Verdict assertLotsOpenWhenTheQuorumReturns(Workload day) throws Exception {
        day.write(dir.resolve("day"));
        Files.writeString(dir.resolve("day/faults.csv"), """
                at_ms,action,validators,value
                -3000,kill,leader,
                -500,kill,leader+1,
                1000,start,leader,
                """);

        Verdict verdict = rehearse(false, Resources.here());

        assertThat(verdict.breaches().examples()).isEmpty();
        assertThat(verdict.counts()).containsKeys("acknowledged", "refused", "won", "lost", "withdrawn");
        assertThat(verdict.processes()).hasSize(4).allMatch(process -> process.cpuSeconds() > 0);
        assertThat(DayRecord.read(dir.resolve("record")).results())
                .hasSize(3 * 2)
                .allMatch(row -> row.seenUs() > 1_000_000);
        assertThat(LocalRehearsal.check(dir.resolve("day"), dir.resolve("record"), 1)
                        .passed())
                .isTrue();
        assertThat(ProcessHandle.current().children()).isEmpty();
        assertThat(dir.resolve("scratch")).isEmptyDirectory();
        return verdict;
    }

    @Test
    void validatorsThatSitOnBidsAndAForgetfulNatCostNoBid() throws Exception {
        StandardDay.make(new Recipe(0.001, 1, 12_000, true, 0, 0, 0, 0), 7, 5, Scenario.CALM)
                .write(dir.resolve("day"));
        Files.writeString(dir.resolve("day/faults.csv"), """
                at_ms,action,validators,value
                -12000,lie,1,sit
                -12000,lie,2,sit_with_notice
                -6000,forget,1 2 3 4 5 6 7,4500
                """);

        Verdict verdict = rehearse(true, Resources.here());

        assertThat(verdict.breaches().examples()).isEmpty();
        assertThat(verdict.missedBids()).isZero();
        assertThat(DayRecord.read(dir.resolve("record")).history())
                .filteredOn(row -> row.acknowledged() && row.sentUs() > -10_000_000)
                .extracting(row -> Integer.parseInt(row.order().split("-", -1)[2], 16))
                .as("the owners of the lanes that took bids")
                .isNotEmpty()
                .doesNotContain(1, 2);
    }

    @Test
    void hungLinksASilentValidatorAndStrangersDoNotStopTheDay() throws Exception {
        StandardDay.make(new Recipe(0.001, 1, 10_000, true, 0, 0, 0, 0), 4, 3, Scenario.CALM)
                .write(dir.resolve("day"));
        Files.writeString(dir.resolve("day/faults.csv"), """
                at_ms,action,validators,value
                -10000,idle,1 2,20
                -10000,drip,3 4,20
                -10000,read_shares,1,2
                -9000,hang,1 2,
                -7000,heal,,
                -2000,silence,4,
                3000,unsilence,4,
                """);

        Verdict verdict = rehearse(false, Resources.here());

        assertThat(verdict.breaches().examples()).isEmpty();
        assertThat(verdict.counts()).containsKeys("acknowledged", "won");
        assertThat(dir.resolve("record/logs/validator-1-shard-0.log"))
                .content()
                .contains("3/0 is out of reach: nothing arrives from it");
        assertThat(DayRecord.read(dir.resolve("record")).results())
                .filteredOn(row -> row.validator() == 4)
                .isNotEmpty()
                .allMatch(row -> row.seenUs() > 3_000_000);
    }

    @Test
    void aSpareGivesAShardItsQuorumBack() throws Exception {
        StandardDay.make(new Recipe(0.001, 1, 8_000, true, 0, 0, 5, 0), 4, 3, Scenario.CALM)
                .write(dir.resolve("day"));
        Files.writeString(dir.resolve("day/faults.csv"), """
                at_ms,action,validators,value,shards
                -1000,fence,2 4,,1
                """);

        Verdict verdict = rehearse(2, false, Resources.here());

        assertThat(verdict.breaches().examples()).isEmpty();
        assertThat(verdict.counts()).containsKeys("acknowledged", "won");
        assertThat(verdict.timeToResultsMs()).isPositive();
    }

    private Verdict rehearse(boolean ownConnections, Resources room) throws Exception {
        return rehearse(1, ownConnections, room);
    }

    private Verdict rehearse(int shards, boolean ownConnections, Resources room) throws Exception {
        return LocalRehearsal.run(
                dir.resolve("day"),
                dir.resolve("record"),
                dir.resolve("scratch"),
                shards,
                ownConnections,
                false,
                List.of(),
                room,
                _ -> {});
    }
}
