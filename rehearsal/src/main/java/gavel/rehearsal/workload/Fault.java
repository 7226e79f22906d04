package gavel.rehearsal.workload;

import gavel.rehearsal.files.CsvReader;
import gavel.rehearsal.files.CsvWriter;
import gavel.rehearsal.files.Spellings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A line of {@code faults.csv}.
 *
 * @param validators counted from 1
 * @param afterLeader further validators, each as a number of places after the log's leader: 0 is the leader
 * @param shards the only shards whose processes a kill, a fence or a silence reaches, or none for all
 */
public record Fault(
        long atMs,
        Action action,
        List<Integer> validators,
        List<Integer> afterLeader,
        String value,
        List<Integer> shards) {
    /** Blinds are published at the listing, and a hoarder must hear it to know of the close. */
    private static final List<String> LIES_FROM_THE_LISTING = List.of("bad_blind", "hoard");

    public static final List<String> LIES = List.of(
            "bad_shares",
            "equivocate",
            "omit",
            "late",
            "stall",
            "sit",
            "sit_with_notice",
            "bad_blind",
            "false_word",
            "fill_lane",
            "hoard",
            "copy_bids");

    /** The connections between validators carry heartbeats more often than this, so none of them is forgotten. */
    private static final int SHORTEST_IDLE_MS = 1_500;

    private static final int MOST_STRANGERS = 1_000_000;
    private static final int LONGEST_SYNC_MS = 60_000;
    private static final int MOST_LOST_IN_1000 = 500;
    private static final List<String> COLUMNS = List.of("at_ms", "action", "validators", "value", "shards");
    private static final Spellings<Action> ACTIONS = new Spellings<>(Action.class);
    private static final Pattern NAMED = Pattern.compile("(\\d{1,9})|leader(?:\\+(\\d{1,9}))?");

    public enum Action {
        KILL,
        FENCE,
        START,
        WIPE,
        SNAPSHOT,
        ROLLBACK,
        PAUSE,
        RESUME,
        SLOW,
        SLOW_DISK,
        LOSE,
        ISOLATE,
        MUTE,
        DEAFEN,
        HANG,
        HEAL,
        SILENCE,
        UNSILENCE,
        FORGET,
        SKEW,
        LIE,
        IDLE,
        DRIP,
        REDIAL,
        READ_SHARES;

        /** Whether it is done by clients with no account, and so is no fault of the validators that it names. */
        public boolean isByStrangers() {
            return this == IDLE || this == DRIP || this == REDIAL || this == READ_SHARES;
        }
    }

    /** A fault of every process of its validators. */
    public Fault(long atMs, Action action, List<Integer> validators, List<Integer> afterLeader, String value) {
        this(atMs, action, validators, afterLeader, value, List.of());
    }

    public boolean reaches(int shard) {
        return shards.isEmpty() || shards.contains(shard);
    }

    /** The value of any fault but a {@code lie}. */
    public long number() {
        return Long.parseLong(value);
    }

    public boolean fillsLanes() {
        return action == Action.LIE && (value.equals("fill_lane") || value.equals("copy_bids"));
    }

    public boolean beginsAtTheListing() {
        return action == Action.LIE && LIES_FROM_THE_LISTING.contains(value);
    }

    /**
     * This fault with every validator named by number, given who leads the log. A lie is counted past those that begin
     * at the listing in {@code schedule}, so that a day has as many liars whoever leads.
     */
    public Fault resolve(int leader, int validatorCount, List<Fault> schedule) {
        List<Integer> passedOver = schedule.stream()
                .filter(other -> action == Action.LIE && other.beginsAtTheListing())
                .flatMap(other -> other.validators.stream())
                .toList();
        List<Integer> fromLeader = IntStream.range(0, validatorCount)
                .mapToObj(places -> (leader - 1 + places) % validatorCount + 1)
                .sorted(Comparator.comparing(passedOver::contains))
                .toList();
        Stream<Integer> relative = afterLeader.stream().map(places -> fromLeader.get(places % validatorCount));
        return new Fault(
                atMs,
                action,
                Stream.concat(validators.stream(), relative).distinct().toList(),
                List.of(),
                value,
                shards);
    }

    /** Reads a schedule. A missing file is an empty one. */
    public static List<Fault> read(Path file, int validatorCount) {
        List<Fault> faults = new ArrayList<>();
        if (Files.exists(file)) {
            CsvReader.forEach(file, COLUMNS.subList(0, 3), row -> {
                Fault fault = parse(row, validatorCount);
                if (!faults.isEmpty() && fault.atMs < faults.getLast().atMs) {
                    throw new IllegalArgumentException("rows must be sorted by at_ms");
                }
                faults.add(fault);
            });
        }
        return List.copyOf(faults);
    }

    public static void write(Path file, List<Fault> faults) throws IOException {
        CsvWriter.write(
                file,
                COLUMNS,
                faults,
                (fault, out) -> out.row(
                        fault.atMs,
                        fault.action,
                        fault.names(),
                        fault.value,
                        fault.shards.stream().map(String::valueOf).collect(Collectors.joining(" "))));
    }

    public String names() {
        return Stream.concat(
                        validators.stream().map(String::valueOf),
                        afterLeader.stream().map(places -> places == 0 ? "leader" : "leader+" + places))
                .collect(Collectors.joining(" "));
    }

    private static Fault parse(CsvReader.Row row, int validatorCount) {
        Action action = row.word("action", ACTIONS);
        List<Integer> validators = new ArrayList<>();
        List<Integer> afterLeader = new ArrayList<>();
        String names = row.text("validators").strip();
        for (String name : names.isEmpty() && action == Action.HEAL ? new String[0] : names.split(" +", -1)) {
            Matcher named = NAMED.matcher(name);
            if (!named.matches()) {
                throw row.wrong("validators", "numbers, leader or leader+N, with spaces between");
            }
            if (named.group(1) == null) {
                afterLeader.add(named.group(2) == null ? 0 : Integer.parseInt(named.group(2)));
            } else {
                validators.add(Integer.parseInt(name));
            }
        }
        if (validators.stream().anyMatch(validator -> validator < 1 || validator > validatorCount)) {
            throw row.wrong("validators", "from 1 to " + validatorCount);
        }
        if (action == Action.SLOW && (row.whole("value") < 1 || row.whole("value") > 100)) {
            throw row.wrong("value", "from 1 to 100");
        }
        if (action == Action.SLOW_DISK && (row.whole("value") < 0 || row.whole("value") > LONGEST_SYNC_MS)) {
            throw row.wrong("value", "a time from 0 to " + LONGEST_SYNC_MS + " ms");
        }
        if (action == Action.LOSE && (row.whole("value") < 0 || row.whole("value") > MOST_LOST_IN_1000)) {
            throw row.wrong("value", "a number of packets in 1,000, from 0 to " + MOST_LOST_IN_1000);
        }
        if (action.isByStrangers() && (row.whole("value") < 0 || row.whole("value") > MOST_STRANGERS)) {
            throw row.wrong("value", "a number of connections from 0 to " + MOST_STRANGERS);
        }
        if (action == Action.LIE && !LIES.contains(row.text("value"))) {
            throw row.wrong("value", "one of " + String.join(", ", LIES));
        }
        if (action == Action.LIE && LIES_FROM_THE_LISTING.contains(row.text("value")) && !afterLeader.isEmpty()) {
            throw row.wrong(
                    "validators", "numbers, because " + row.text("value") + " begins before the log has a leader");
        }
        if (action == Action.FENCE && !afterLeader.isEmpty()) {
            throw row.wrong("validators", "numbers, because every host must agree on which machines are off");
        }
        if (action == Action.FORGET && row.whole("value") < SHORTEST_IDLE_MS) {
            throw row.wrong("value", "an idle time of at least " + SHORTEST_IDLE_MS + " ms");
        }
        if (action == Action.SKEW) {
            Workload.millis(row, "value");
        }
        return new Fault(
                Workload.millis(row, "at_ms"), action, validators, afterLeader, row.text("value"), shards(row, action));
    }

    private static List<Integer> shards(CsvReader.Row row, Action action) {
        String numbers = row.text("shards").strip();
        if (numbers.isEmpty()) {
            if (action == Action.FENCE) {
                throw row.wrong("shards", "the shards of the machines that are fenced");
            }
            return List.of();
        }
        if (action != Action.KILL && action != Action.FENCE && action != Action.SILENCE) {
            throw row.wrong("shards", "empty, except in a kill, a fence or a silence");
        }
        List<String> each = List.of(numbers.split(" +", -1));
        if (!each.stream().allMatch(number -> number.matches("\\d{1,9}"))) {
            throw row.wrong("shards", "numbers from 0, with spaces between");
        }
        return each.stream().map(Integer::valueOf).toList();
    }
}
