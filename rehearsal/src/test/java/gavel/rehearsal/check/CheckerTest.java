package gavel.rehearsal.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import gavel.rehearsal.files.JsonFiles;
import gavel.rehearsal.record.DayRecord;
import gavel.rehearsal.record.HistoryRow;
import gavel.rehearsal.record.Usage;
import gavel.rehearsal.traders.Doubts;
import gavel.rehearsal.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts from a small day worked out on paper, plants one wrong thing at a time, and expects it to be named. */
class CheckerTest {
    private static final String SEALED_RESULTS = """
            validator,lot,seen_us,outcome,slot,account,price
            1,east,,sealed,,,
            1,west,,sealed,,,
            2,east,,sealed,,,
            2,west,,sealed,,,
            """;

    private final Map<String, String> files = new HashMap<>();
    private int crashes;
    private boolean settlesDoubts;

    @TempDir
    Path dir;

    @BeforeEach
    void aRightDay() {
        files.put("day.json", "{\"validators\":4,\"threshold\":3,\"opens_ms\":-9000,\"ends_ms\":90000}");
        files.put("lots.csv", "lot,reserve\neast,50\nwest,90\n");
        files.put("accounts.csv", "account,funds\nann,1000\nbob,1000\ncy,150\n");
        files.put("faults.csv", "at_ms,action,validators,value\n-8500,kill,4,\n");
        files.put("bids.csv", """
                at_ms,account,lot,amount,deposit,flaw
                -8000,ann,east,70,100,
                -7000,bob,east,70,100,resend
                -6000,bob,east,101,100,
                -5000,cy,west,80,100,
                -4000,cy,east,99,100,
                -3000,ann,east,99,100,unopenable
                -2000,ann,east,99,100,bad_signature
                -1500,bob,east,60,100,
                100,bob,east,99,100,
                """);
        files.put("history.csv", """
                row,slot,sent_us,answered_us,answer,reason,stamp_us,order
                1,#1,-8000000,-7950000,acknowledged,,-7990000,a
                2,#2,-7000000,-6900000,acknowledged,,-6990000,b
                3,#3,-6000000,-5950000,acknowledged,,-5990000,c
                4,#4,-5000000,-4950000,acknowledged,,-4990000,d
                5,#5,-4000000,-3950000,acknowledged,,-3990000,e
                6,#6,-3000000,-2950000,acknowledged,,-2990000,f
                7,#7,-2000000,-1950000,refused,bad_signature,,
                8,#8,-1500000,,unknown,,,
                9,#9,100000,900000,refused,closed,,
                """);
        files.put("revealed.csv", """
                lot,slot,account,amount,deposit,stamp_us,order,status
                east,#1,ann,70,100,-7990000,a,won
                east,#2,bob,70,100,-6990000,b,lost
                east,#3,bob,101,100,-5990000,c,over_deposit
                west,#4,cy,80,100,-4990000,d,lost
                east,#5,cy,,100,-3990000,e,unfunded
                east,#6,ann,,100,-2990000,f,unopenable
                """);
        files.put("results.csv", """
                validator,lot,seen_us,outcome,slot,account,price
                1,east,700000,sold,#1,ann,70
                1,west,800000,unsold,,,
                2,east,900000,sold,#1,ann,70
                2,west,900000,unsold,,,
                3,east,950000,sold,#1,ann,70
                3,west,950000,unsold,,,
                """);
        files.put("balances.csv", "account,free,held,charged\nann,930,0,70\nbob,1000,0,0\ncy,150,0,0\n");
    }

    @Test
    void aRightDayPassesWithItsFigures() throws IOException {
        Verdict verdict = verdict();

        assertThat(verdict.breaches().examples()).isEmpty();
        assertThat(verdict.passed()).isTrue();
        assertThat(verdict.rushWaitMs()).isCloseTo(100, within(0.1));
        assertThat(verdict.missedBids()).isEqualTo(1);
        assertThat(verdict.timeToResultsMs()).isEqualTo(800);
        assertThat(verdict.cpuPerBidUs()).isCloseTo(2_000, within(0.1));
    }

    @Test
    void onADayWithFaultsABidIsTimelyHalfASecondBeforeTheClose() throws IOException {
        change("bids.csv", "-1500,bob", "-500,bob");
        change("history.csv", "8,#8,-1500000", "8,#8,-500000");

        Verdict verdict = verdict();

        assertThat(verdict.missedBids()).isEqualTo(1);
        assertThat(verdict.missedBidsTo400Ms()).isEqualTo(1);
        assertThat(verdict.rushWaitTo400Ms()).isCloseTo(100, within(0.1));
    }

    @Test
    void aBidThatIsPassedOverForALaterOne() throws IOException {
        missRowTwo();
        expect(Promise.PROGRESS);
    }

    @Test
    void aBidIsNotPassedOverIfTheQuorumGoesJustAfterTheLaterOne() throws IOException {
        missRowTwo();
        add("faults.csv", "-5100,pause,3,\n-4900,resume,3,\n-4000,pause,3,\n-100,resume,3,");
        expect();
    }

    private void missRowTwo() {
        change("history.csv", "-6900000,acknowledged,,-6990000,b", "900000,refused,closed,,");
        change("revealed.csv", "east,#2,bob,70,100,-6990000,b,lost\n", "");
    }

    @Test
    void aTradersAwardsMustBeWhatItWon() throws IOException {
        files.put("accounts.csv", "account,funds,trader\nann,1000,program\nbob,1000,\ncy,150,\n");
        expect(Promise.PROGRESS);

        files.put("awards.csv", "account,seen_us,charge,slots\nann,1000000,70,#1\n");
        expect();
        assertThat(verdict().real().awards().allMs()).isCloseTo(200, within(1.0));
        assertThat(verdict().real().traders().get("program").instructions()).isOne();

        change("awards.csv", "70,#1", "70,#2");
        expect(Promise.WINNER);
        change("awards.csv", "70,#2", "69,#1");
        expect(Promise.WINNER);
    }

    @Test
    void aTraderThatIsToldThatItsNewBidStoodAlready() throws IOException {
        change("history.csv", "-6900000,acknowledged,,-6990000,b", "-6900000,acknowledged,stood,,");
        change("revealed.csv", "east,#2,bob,70,100,-6990000,b,lost\n", "");
        expect(Promise.SAVED);
    }

    @Test
    void aRepeatedWithdrawalThatMeetsTheCloseIsDoneByTheOneBeforeIt() throws IOException {
        bobsCommandIsDoneWithNoRow(",", ",", 900_000);
        expect();
    }

    @Test
    void oneThatIsDoneBeforeTheCloseMustBeRevealed() throws IOException {
        bobsCommandIsDoneWithNoRow(",", ",", -100_000);
        expect(Promise.SAVED);
    }

    @Test
    void soMustAWithdrawalOfABidThatStands() throws IOException {
        bobsCommandIsDoneWithNoRow("60,100", ",", 900_000);
        expect(Promise.SAVED);
    }

    @Test
    void andAWithdrawalThatIsItsLinesFirstRow() throws IOException {
        bobsCommandIsDoneWithNoRow(",", ",", 900_000);
        change("bids.csv", "-200,bob,east,,,,1", "-200,bob,east,,,,2");
        expect(Promise.SAVED);
    }

    @Test
    void andABidWhoseAmountStoodBefore() throws IOException {
        bobsCommandIsDoneWithNoRow("60,100", "60,100", 900_000);
        expect(Promise.SAVED);
    }

    /** Rows 8 and 9 get these amounts and deposits on one line. Both are called done, and only row 8 is revealed. */
    private void bobsCommandIsDoneWithNoRow(String counted, String lost, long answeredUs) {
        settlesDoubts = true;
        files.put("accounts.csv", "account,funds,trader\nann,1000,\nbob,1000,command\ncy,150,\n");
        files.put("awards.csv", "account,seen_us,charge,slots\nbob,1000000,0,\n");
        change("bids.csv", "deposit,flaw", "deposit,flaw,line");
        change("bids.csv", "-1500,bob,east,60,100,", "-1500,bob,east," + counted + ",,1");
        change("bids.csv", "100,bob,east,99,100,", "-200,bob,east," + lost + ",,1");
        change("history.csv", "-1500000,,unknown,,,", "-1500000,-1400000,acknowledged,,,");
        change("history.csv", "100000,900000,refused,closed,,", "-200000," + answeredUs + ",acknowledged,,,");
        add(
                "revealed.csv",
                counted.equals(",") ? "east,#8,bob,,0,-1490000,g,applied" : "east,#8,bob,60,100,-1490000,g,lost");
    }

    @Test
    void aTraderThatIsToldThatNothingWasSentOfABidThatCounts() throws IOException {
        change(
                "history.csv",
                "#2,-7000000,-6900000,acknowledged,,-6990000,b",
                "#0,-7000000,-6900000,refused,not_sent,,");
        expect(Promise.SAVED, Promise.PROGRESS);
    }

    @Test
    void aColdCommandIsTimelyOnlyTwoSecondsBeforeTheClose() throws IOException {
        files.put("accounts.csv", "account,funds,trader\nann,1000,\nbob,1000,command\ncy,150,\n");
        assertThat(verdict().missedBids()).isZero();

        change("bids.csv", "-1500,bob", "-2000,bob");
        assertThat(verdict().missedBids()).isOne();
    }

    @Test
    void aLostBid() throws IOException {
        change("revealed.csv", "east,#2,bob,70,100,-6990000,b,lost\n", "");
        expect(Promise.SAVED);
    }

    @Test
    void aBidRevealedTwice() throws IOException {
        add("revealed.csv", "east,#2,bob,70,100,-6990000,b,lost");
        expect(Promise.SAVED);
    }

    @Test
    void anInventedBid() throws IOException {
        add("revealed.csv", "east,#0,bob,10,100,-990000,g,lost");
        expect(Promise.SAVED);
    }

    @Test
    void aChangedAmount() throws IOException {
        change("revealed.csv", "#2,bob,70", "#2,bob,69");
        expect(Promise.SAVED);
    }

    @Test
    void aRefusedBidThatCounts() throws IOException {
        change("history.csv", ",,unknown,", ",-1400000,refused,busy");
        add("revealed.csv", "east,#8,bob,60,100,-1490000,g,lost");
        expect(Promise.REFUSED);
    }

    @Test
    void anUnansweredBidMayCount() throws IOException {
        add("revealed.csv", "east,#8,bob,60,100,-1490000,g,lost");
        expect();
    }

    @Test
    void aLateBidThatCounts() throws IOException {
        change("bids.csv", "100,bob,east,99", "100,bob,east,9");
        change("history.csv", "refused,closed,,", "acknowledged,,-1,g");
        add("revealed.csv", "east,#9,bob,9,100,-1,g,lost");
        expect(Promise.CLOSED);
    }

    @Test
    void aRankLaterThanTheReceipt() throws IOException {
        change("revealed.csv", "-2990000,f", "-2990000,g");
        expect(Promise.ORDER);
    }

    @Test
    void anOrderThatClientsSawOtherwise() throws IOException {
        change(
                "history.csv",
                "-6000000,-5950000,acknowledged,,-5990000,c",
                "-6899999,-5950000,acknowledged,,-6900200,ab");
        change("history.csv", "-6990000,b", "-6900100,b");
        change("revealed.csv", "-5990000,c", "-6900200,ab");
        change("revealed.csv", "-6990000,b", "-6900100,b");
        assertThat(verdict().breaches().examples())
                .singleElement()
                .asString()
                .contains("row 2 was answered before row 3");
    }

    @Test
    void aWrongStatus() throws IOException {
        change("revealed.csv", "cy,,100,-3990000,e,unfunded", "cy,99,100,-3990000,e,lost");
        expect(Promise.STATUS);
    }

    @Test
    void aTieThatGoesToTheLaterBid() throws IOException {
        change("results.csv", "#1,ann", "#2,bob");
        change("revealed.csv", "a,won", "a,lost");
        change("revealed.csv", "b,lost", "b,won");
        change("balances.csv", "ann,930,0,70\nbob,1000,0,0", "ann,1000,0,0\nbob,930,0,70");
        expect(Promise.WINNER);
    }

    @Test
    void aSaleBelowTheReserve() throws IOException {
        change("results.csv", "unsold,,,", "sold,#4,cy,80");
        change("revealed.csv", "d,lost", "d,won");
        change("balances.csv", "cy,150,0,0", "cy,70,0,80");
        expect(Promise.WINNER);
    }

    @Test
    void noSaleAtTheReserve() throws IOException {
        change("lots.csv", "west,90", "west,80");
        expect(Promise.WINNER);
    }

    @Test
    void validatorsThatDisagree() throws IOException {
        change("results.csv", "3,east,950000,sold,#1,ann", "3,east,950000,sold,#2,bob");
        expect(Promise.WINNER);
    }

    @Test
    void aDepositNotReturned() throws IOException {
        change("balances.csv", "bob,1000,0,0", "bob,900,100,0");
        expect(Promise.MONEY);
    }

    @Test
    void aResultBeforeTheClose() throws IOException {
        change("results.csv", "700000", "-700000");
        expect(Promise.SEALED);
    }

    @Test
    void resultsThatComeTooLate() throws IOException {
        change("results.csv", "950000", "30000001");
        expect(Promise.PROGRESS);
    }

    @Test
    void aValidatorWithoutResultLines() throws IOException {
        add("faults.csv", "-100,start,4,");
        expect(Promise.COMPLETE);
    }

    @Test
    void resultsWithoutAQuorum() throws IOException {
        add("faults.csv", "-100,isolate,1,");
        expect(Promise.SEALED);
    }

    @Test
    void resultsAreTimedFromTheQuorumsReturn() throws IOException {
        add("faults.csv", "-100,pause,3,\n500,resume,3,");
        expect();
        assertThat(verdict().timeToResultsMs()).isEqualTo(300);
    }

    @Test
    void sealedLotsHoldTheDeposits() throws IOException {
        add("faults.csv", "-100,kill,3,");
        files.put("results.csv", SEALED_RESULTS);
        files.put("revealed.csv", files.get("revealed.csv").lines().findFirst().orElseThrow());
        files.put("balances.csv", "account,free,held,charged\nann,800,200,0\nbob,700,300,0\ncy,50,100,0\n");
        expect();

        change("balances.csv", "ann,800,200", "ann,900,100");
        expect(Promise.MONEY);
    }

    @Test
    void aWithdrawnBidThatWins() throws IOException {
        changeTheWinnersBid(",,", "east,#8,ann,,0,-1490000,g,applied");
        expect(Promise.STATUS, Promise.WINNER, Promise.MONEY);
    }

    @Test
    void aForgedWithdrawalOverridesNothing() throws IOException {
        changeTheWinnersBid(",,bad_signature", "east,#8,ann,,0,-1490000,g,bad_signature");
        expect();
    }

    @Test
    void anUnchangedPriceKeepsItsTie() throws IOException {
        changeTheWinnersBid("70,100,", "east,#8,ann,70,100,-1490000,g,won");
        change("revealed.csv", "a,won", "a,withdrawn");
        change("results.csv", "#1,ann", "#8,ann");
        expect();

        change("revealed.csv", "g,won", "g,lost");
        change("revealed.csv", "b,lost", "b,won");
        change("results.csv", "#8,ann", "#2,bob");
        change("balances.csv", "ann,930,0,70\nbob,1000,0,0", "ann,1000,0,0\nbob,930,0,70");
        expect(Promise.WINNER);
    }

    @Test
    void aChangedDepositDoesNot() throws IOException {
        changeTheWinnersBid("70,101,", "east,#8,ann,70,101,-1490000,g,won");
        change("revealed.csv", "a,won", "a,withdrawn");
        change("results.csv", "#1,ann", "#8,ann");
        expect(Promise.WINNER);
    }

    @Test
    void norDoesAPriceThatWasOutMeanwhile() throws IOException {
        changeTheWinnersBid("70,100,", "east,#8,ann,70,100,-1490000,g,won");
        change("bids.csv", "ann,east,99,100,unopenable", "ann,east,,,,1");
        change("revealed.csv", ",100,-2990000,f,unopenable", ",0,-2990000,f,void");
        change("revealed.csv", "a,won", "a,withdrawn");
        change("results.csv", "#1,ann", "#8,ann");
        expect(Promise.WINNER);
    }

    @Test
    void anOverriddenPriceDoesNotComeBackWhenItsChangeIsUnfunded() throws IOException {
        changeTheWinnersBid("60,950,", "east,#8,ann,60,950,-1490000,g,unfunded");
        expect(Promise.STATUS, Promise.WINNER, Promise.MONEY);
    }

    @Test
    void onlyAStandingBidTakesADeposit() throws IOException {
        change("bids.csv", "deposit,flaw", "deposit,flaw,line");
        change("bids.csv", "cy,west,80,100,", "cy,west,80,100,,1");
        change("bids.csv", "cy,east,99,100,", "cy,west,85,100,,1");
        change("revealed.csv", "d,lost", "d,withdrawn");
        change("revealed.csv", "east,#5,cy,,100", "west,#5,cy,85,100");
        expect(Promise.STATUS);

        change("revealed.csv", "e,unfunded", "e,lost");
        expect();
    }

    /** Makes row 8 a later value of the line of row 1, with this amount, deposit and flaw. */
    private void changeTheWinnersBid(String value, String revealed) {
        change("bids.csv", "deposit,flaw", "deposit,flaw,line");
        change("bids.csv", "ann,east,70,100,", "ann,east,70,100,,1");
        change("bids.csv", "-1500,bob,east,60,100,", "-1500,ann,east," + value + ",1");
        add("revealed.csv", revealed);
    }

    @Test
    void manyBreachesOfOneKindDoNotHideAnother() throws IOException {
        change("day.json", "\"validators\":4,\"threshold\":3", "\"validators\":9,\"threshold\":6");
        files.put("faults.csv", "at_ms,action,validators,value\n");
        files.put("results.csv", "validator,lot,seen_us,outcome,slot,account,price\n");
        for (int validator = 1; validator <= 9; validator++) {
            add("results.csv", "%d,east,40000000,sold,#1,ann,70".formatted(validator));
            add("results.csv", "%d,west,40000000,unsold,,,".formatted(validator));
        }
        crashes = 1;

        assertThat(verdict().breaches().examples())
                .hasSize(7)
                .startsWith(
                        "progress: validator 1 shard 0 stopped by itself",
                        "progress: the cluster had not served every result by 30000 ms")
                .endsWith("  and 5 more of that kind");
    }

    @Test
    void theSummaryHasTheKindsOfEverySlice() throws IOException {
        change("revealed.csv", "east,#2,bob,70,100,-6990000,b,lost\n", "");
        change("revealed.csv", "east,#6,ann,,100,-2990000,f,unopenable\n", "");
        change("revealed.csv", "west,#4,cy,80", "west,#4,cy,81");

        JsonNode breaches = JsonFiles.MAPPER.valueToTree(verdict()).get("breaches");
        assertThat(breaches.at("/counts/saved").asInt()).isEqualTo(3);
        assertThat(breaches.at("/kinds/saved: was acknowledged and is not revealed/count")
                        .asInt())
                .isEqualTo(2);
        assertThat(breaches.get("kinds")).hasSize(2);
        assertThat(breaches.get("examples")).hasSize(3);
    }

    @Test
    void aReportWithoutKindsIsRefused() {
        assertThatThrownBy(() -> JsonFiles.MAPPER.readValue("{\"counts\":{\"saved\":2}}", Breaches.class))
                .hasMessageContaining("kinds");
    }

    private void change(String file, String from, String to) {
        assertThat(files.get(file)).contains(from);
        files.put(file, files.get(file).replace(from, to));
    }

    private void add(String file, String line) {
        files.merge(file, line + "\n", String::concat);
    }

    private void expect(Promise... broken) throws IOException {
        Breaches breaches = verdict().breaches();
        assertThat(breaches.counts().keySet()).as("%s", breaches.examples()).containsExactlyInAnyOrder(broken);
    }

    /** Checks the day in two slices, through their files, so that the merge is tested too. */
    private Verdict verdict() throws IOException {
        for (Map.Entry<String, String> file : files.entrySet()) {
            Files.writeString(dir.resolve(file.getKey()), file.getValue().replace("#", "0".repeat(63)));
        }
        DayRecord.read(dir).write(dir);
        DayRecord whole = DayRecord.read(dir);
        Workload workload = Workload.read(dir);
        List<HistoryRow> history = settlesDoubts
                ? Doubts.settled(Slice.whole(workload), whole.history(), whole.revealed(), 950_000)
                : whole.history();
        Timeline timeline = new Timeline(workload.day(), workload.faults());
        List<Findings> findings = new ArrayList<>();
        for (Set<String> names : List.of(Set.of("ann"), Set.of("bob", "cy"))) {
            BitSet accounts = new BitSet();
            IntStream.range(0, 3)
                    .filter(i -> names.contains(workload.accounts().get(i).name()))
                    .forEach(accounts::set);
            Slice slice = new Slice(workload, accounts, workload.bids().where(bid -> accounts.get(bid.account())));
            DayRecord part = new DayRecord(
                    slice.bids().stream().map(bid -> history.get(bid.row() - 1)).toList(),
                    whole.revealed().stream()
                            .filter(row -> names.contains(row.account()))
                            .toList(),
                    whole.results(),
                    whole.balances(),
                    whole.awards().stream()
                            .filter(row -> names.contains(row.account()))
                            .toList(),
                    null);
            JsonFiles.write(dir.resolve("findings.json"), SliceCheck.run(slice, part, timeline, 1, 1));
            findings.add(JsonFiles.read(dir.resolve("findings.json"), Findings.class));
        }
        Usage usage = new Usage(1, 0, new TreeMap<>(Map.of(0L, 5L, 1_000L, 18L, 2_000L, 99L)), 100, crashes);
        return Verdict.merge(timeline, findings, List.of(usage), true, 1);
    }
}
