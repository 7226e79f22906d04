package gavel.core.host;

import static gavel.core.host.Timer.AIM_PAST_FLOOR;
import static gavel.core.host.Timer.AIM_WAIT;
import static gavel.core.host.Timer.AUCTION_ROUND;
import static gavel.core.host.Timer.BATCH_FETCH;
import static gavel.core.host.Timer.BATCH_WAIT;
import static gavel.core.host.Timer.BOOK_ASK_AGAIN;
import static gavel.core.host.Timer.BOOK_PERIOD;
import static gavel.core.host.Timer.BOOK_WAIT;
import static gavel.core.host.Timer.CLOSE_ALARM;
import static gavel.core.host.Timer.COMBINATION_FETCH;
import static gavel.core.host.Timer.COMPARE_TIPS;
import static gavel.core.host.Timer.CONGESTED_SILENCE;
import static gavel.core.host.Timer.CUT_WAIT;
import static gavel.core.host.Timer.EARLY_TURN;
import static gavel.core.host.Timer.FIRST_GUESS;
import static gavel.core.host.Timer.FURTHER_NOTICE;
import static gavel.core.host.Timer.HEARTBEAT;
import static gavel.core.host.Timer.HURRIED_ROUND;
import static gavel.core.host.Timer.HURRY_BEFORE_CLOSE;
import static gavel.core.host.Timer.KEYS_TURN;
import static gavel.core.host.Timer.LEADER_WAIT;
import static gavel.core.host.Timer.LOCKS_WAIT;
import static gavel.core.host.Timer.LOG_RESEND;
import static gavel.core.host.Timer.LOG_ROUND;
import static gavel.core.host.Timer.LONGEST_FLIGHT;
import static gavel.core.host.Timer.LONGEST_TICK_SPACING;
import static gavel.core.host.Timer.LONGEST_TURN;
import static gavel.core.host.Timer.LONGEST_TURN_PAUSE;
import static gavel.core.host.Timer.LOOKUP_LOOK;
import static gavel.core.host.Timer.OPENING_OVERDUE;
import static gavel.core.host.Timer.OPENING_ROUND;
import static gavel.core.host.Timer.PAUSE;
import static gavel.core.host.Timer.PROBE_LATE;
import static gavel.core.host.Timer.PROBE_PERIOD;
import static gavel.core.host.Timer.READ_WAIT;
import static gavel.core.host.Timer.READ_WITHOUT_QUORUM;
import static gavel.core.host.Timer.RECEIPT_LOOK;
import static gavel.core.host.Timer.RECEIPT_WAIT;
import static gavel.core.host.Timer.REFILL_LINGER;
import static gavel.core.host.Timer.RETRY_HINT;
import static gavel.core.host.Timer.SILENCE;
import static gavel.core.host.Timer.STALL;
import static gavel.core.host.Timer.STRAIN;
import static gavel.core.host.Timer.SWEEP;
import static gavel.core.host.Timer.TALLY_RETRY;
import static gavel.core.host.Timer.TICK_GATHERING;
import static gavel.core.host.Timer.TICK_PATIENCE;
import static gavel.core.host.Timer.TICK_SPACING;
import static gavel.core.host.Timer.TURN;
import static gavel.core.host.Timer.VOTES_ROUND;
import static gavel.core.host.Timer.VOUCH_DISTRUST;
import static gavel.core.host.Timer.VOUCH_PERIOD;
import static gavel.core.host.Timer.VOUCH_RUSH;
import static gavel.core.host.Timer.VOUCH_WAIT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** How the timers must relate. Each test's name says what would go wrong if one were changed alone. */
class TimerTest {
    private static final Path CORE = Path.of("src/main/java/gavel/core");
    private static final Path TABLE = CORE.resolve("host/Timer.java");
    private static final Path MANUAL = Path.of("../docs/limits.md");
    private static final String BEGIN = "<!-- Made from Timer.java by TimerTest, with -Dgavel.rewrite=true. -->\n";
    private static final String END = "<!-- The end of what is made. -->";
    private static final List<Timer> SEEN_BY_USERS =
            List.of(RETRY_HINT, RECEIPT_WAIT, CUT_WAIT, SILENCE, LEADER_WAIT, READ_WITHOUT_QUORUM, READ_WAIT);

    /** The network that the timers are tuned for, and what a tick's sync and work take there. */
    private static final int ONE_WAY_MS = 10;

    private static final int WORK_MS = 5;
    private static final int USUAL_TICK_MS = Math.max(TICK_SPACING.ms(), ONE_WAY_MS + WORK_MS) + TICK_GATHERING.ms();
    private static final int SLOWEST_TICK_MS = LONGEST_TICK_SPACING.ms() + TICK_PATIENCE.ms() + TICK_GATHERING.ms();
    private static final int PROMISED_RESULT_MS = 30_000;

    @Test
    void theNetworkSetsThePaceOfTicks() {
        assertRising(
                TICK_GATHERING.ms(), TICK_SPACING.ms(), USUAL_TICK_MS, TICK_PATIENCE.ms(), LONGEST_TICK_SPACING.ms());
    }

    @Test
    void waitsThatStandForSomeTicksFollowTheTick() {
        assertThat(FIRST_GUESS.ms())
                .as("a batch, its votes, its acks, and the wait for each")
                .isBetween(3 * USUAL_TICK_MS, 6 * USUAL_TICK_MS);
        assertThat(AIM_WAIT.ms()).as("until the record comes").isBetween(USUAL_TICK_MS, 2 * USUAL_TICK_MS);
        assertRising(AIM_WAIT.ms(), AIM_PAST_FLOOR.ms());
        assertThat(VOTES_ROUND.ms()).as("a batch and its votes").isBetween(USUAL_TICK_MS, 2 * USUAL_TICK_MS);
    }

    @Test
    void slowTicksAndQuietAuctionsAreNotTakenForACutOff() {
        assertRising(SLOWEST_TICK_MS, 2 * FIRST_GUESS.ms());
        assertRising(HEARTBEAT.ms(), 4 * FIRST_GUESS.ms());
    }

    @Test
    void aTimelyLookIsNotTakenForAPause() {
        assertRising(2 * RECEIPT_LOOK.ms(), PAUSE.ms() / 2);
    }

    @Test
    void shareWorkGivesWayBeforeBidsAreRefusedAndRefusalsComeBeforeClientsAreGivenUp() {
        assertRising(FIRST_GUESS.ms(), STRAIN.ms(), STALL.ms(), LONGEST_FLIGHT.ms(), RECEIPT_WAIT.ms());
        assertRising(3 * SLOWEST_TICK_MS, STALL.ms());
    }

    @Test
    void aClientHearsOfItsBatchOnlyIfTheReceiptIsLate() {
        assertRising(3 * USUAL_TICK_MS, FURTHER_NOTICE.ms(), STALL.ms());
    }

    @Test
    void aSlowTickSendsNoClientElsewhere() {
        assertRising(SLOWEST_TICK_MS, BATCH_WAIT.ms(), RECEIPT_WAIT.ms() - STALL.ms());
    }

    /** {@code Lookups} dates the batches that it finds back by the longer wait, so that they count as old. */
    @Test
    void theWaitForTheCutIsTheLongest() {
        assertRising(RECEIPT_WAIT.ms(), CUT_WAIT.ms());
    }

    @Test
    void theBookIsAwaitedUntilADeadOwnersLastBatchesAreFound() {
        assertRising(BOOK_PERIOD.ms(), BOOK_ASK_AGAIN.ms(), 2 * SWEEP.ms() + BATCH_FETCH.ms(), BOOK_WAIT.ms());
    }

    @Test
    void waitsThatAreCountedInStepsAreWholeSteps() {
        assertThat(List.of(SWEEP, COMPARE_TIPS)).allMatch(it -> it.ns() % AUCTION_ROUND.ns() == 0);
        assertThat(List.of(BOOK_ASK_AGAIN, BOOK_WAIT)).allMatch(it -> it.ns() % LOOKUP_LOOK.ns() == 0);
    }

    @Test
    void aVouchComesBeforeItIsGivenUp() {
        assertRising(VOUCH_PERIOD.ms(), VOUCH_RUSH.ms(), VOUCH_WAIT.ms(), VOUCH_DISTRUST.ms());
    }

    @Test
    void twoLostHeartbeatsDoNotSilenceAPeer() {
        assertRising(3 * HEARTBEAT.ms(), SILENCE.ms(), CONGESTED_SILENCE.ms());
    }

    @Test
    void aLateRoundStillSetsTheAlarmForTheClose() {
        assertRising(2 * AUCTION_ROUND.ms(), CLOSE_ALARM.ms());
    }

    @Test
    void theOpeningsWaitsLeaveHalfOfThePromisedTime() {
        assertRising(OPENING_ROUND.ms(), KEYS_TURN.ms(), TURN.ms(), EARLY_TURN.ms(), LONGEST_TURN.ms());
        assertThat(List.of(LONGEST_TURN_PAUSE, OPENING_OVERDUE)).allMatch(it -> 2 * it.ms() <= PROMISED_RESULT_MS);
    }

    @Test
    void aLeaderHearsARepeatBeforeItIsReplaced() {
        assertRising(HURRIED_ROUND.ms(), PROBE_PERIOD.ms(), LOG_ROUND.ms(), LOCKS_WAIT.ms(), LOG_RESEND.ms());
        assertRising(2 * LOG_RESEND.ms(), LEADER_WAIT.ms());
    }

    @Test
    void aSilentLeaderIsFoundOutBeforeTheClose() {
        assertRising(LOG_ROUND.ms() + 4 * ONE_WAY_MS + PROBE_LATE.ms(), HURRY_BEFORE_CLOSE.ms());
    }

    @Test
    void stoppedPartsLetGoOfTheirMemoryBeforeItIsGivenOut() {
        assertThat(List.of(AUCTION_ROUND, BATCH_FETCH, OPENING_ROUND, COMBINATION_FETCH, TALLY_RETRY))
                .allMatch(it -> it.ms() < REFILL_LINGER.ms());
    }

    @Test
    void everyTimerIsInTheTableAndInUse() throws IOException {
        StringBuilder source = new StringBuilder();
        try (Stream<Path> files = Files.walk(CORE)) {
            for (Path file : files.filter(it -> Files.isRegularFile(it) && !it.equals(TABLE))
                    .toList()) {
                String text = Files.readString(file);
                assertThat(Pattern.compile("of(Millis|Seconds|Minutes|Hours)\\(\\d|_[NM]?S = \\d+_000")
                                .matcher(text)
                                .find())
                        .as("%s has a timer of its own", file)
                        .isFalse();
                source.append(text);
            }
        }
        assertThat(Timer.values()).allMatch(it -> source.indexOf("Timer." + it + ".") >= 0);
    }

    @Test
    void theManualHasThisTable() throws IOException {
        String manual = Files.readString(MANUAL);
        String wanted = manual.substring(0, manual.indexOf(BEGIN)) + BEGIN + table() + "\n"
                + manual.substring(manual.indexOf(END));
        if (Boolean.getBoolean("gavel.rewrite")) {
            Files.writeString(MANUAL, wanted);
        }
        assertThat(Files.readString(MANUAL))
                .as("run this test with -Dgavel.rewrite=true")
                .isEqualTo(wanted);
    }

    private static String table() throws IOException {
        String source = Files.readString(TABLE);
        Matcher part = Pattern.compile("/\\*\\*(?<reason>[^/]*)\\*/\\s*(?<name>[A-Z_]+)\\(")
                .matcher(source.substring(source.indexOf("public enum")));
        StringBuilder text = new StringBuilder("\n| timer | value | meaning |\n| --- | --- | --- |\n");
        List<Timer> listed = new ArrayList<>();
        while (part.find()) {
            Timer timer = Timer.valueOf(part.group("name"));
            listed.add(timer);
            if (SEEN_BY_USERS.contains(timer)) {
                String reason = part.group("reason")
                        .replaceAll("[\\s*]+", " ")
                        .replaceAll("\\{@code (\\w+)}", "`$1`")
                        .strip();
                text.append("| `" + timer + "` | " + inWords(timer.ms()) + " | " + reason + " |\n");
            }
        }
        assertThat(listed).as("the timers that have a comment").containsExactly(Timer.values());
        return text.toString();
    }

    private static String inWords(int ms) {
        if (ms % 60_000 == 0) {
            return ms / 60_000 + " min";
        }
        return ms % 1000 == 0 ? ms / 1000 + " s" : ms + " ms";
    }

    private static void assertRising(Integer... ms) {
        assertThat(ms).isSorted().doesNotHaveDuplicates();
    }
}
