package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.cli.Market.Ran;
import gavel.cli.Weather.Fault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A transcript of what one trader does from two machines, which ends with what the cluster charges. It is played three
 * times: the other machine has the same folder, a backup, or only the key. src/test/histories/README.md has the words.
 */
record History(String title, List<String> steps) {
    static final Path FOLDER = Path.of("src/test/histories");

    private static final List<String> OTHERS = List.of("same", "backup", "bare");
    private static final int FUNDS = 10_000;

    private static final Pattern ONLY = Pattern.compile("\\(([a-z ]+)\\) (.*)");
    private static final Pattern COMMAND =
            Pattern.compile("(?<who>\\w+)(?:, (?<faults>[a-z_ ]+))?> (?<words>.*?)(?: +=> (?<answers>\\d.*))?");
    private static final Pattern WORD = Pattern.compile("\\[([^]]*)]|\\S+");
    private static final Pattern SAID = Pattern.compile("(not )?\"([^\"]*)\"");

    /** Every step went as written, and the trader is charged something else. */
    static final class WrongCharge extends AssertionError {
        private static final long serialVersionUID = 1;

        WrongCharge(String message) {
            super(message);
        }
    }

    static List<History> read(Path file) throws IOException {
        List<History> histories = new ArrayList<>();
        for (String line : Files.readAllLines(file)) {
            if (line.startsWith("== ")) {
                histories.add(new History(line.substring(3), new ArrayList<>()));
            } else if (!line.isBlank() && !line.startsWith("#")) {
                histories.getLast().steps.add(line);
            }
        }
        return histories;
    }

    void play(Path folder) throws Exception {
        assertThat(steps.getLast()).as("the end of a history").contains("charged ");
        try (Venue venue = new Venue(folder)) {
            Path rival =
                    steps.stream().anyMatch(step -> step.contains("rival>")) ? venue.enrol("rival", FUNDS) : folder;
            Instant close = Instant.now().plus(Duration.ofHours(3)).truncatedTo(ChronoUnit.SECONDS);
            List<Performance> performances = new ArrayList<>();
            for (String other : OTHERS) {
                // The three share the clocks, so each closes after the one before.
                close = close.plus(Duration.ofMinutes(10));
                performances.add(new Performance(venue, new Player(venue, other, FUNDS, close), rival));
            }
            for (String step : steps) {
                for (Performance performance : performances) {
                    performance.take(step);
                }
            }
        }
    }

    private static final class Performance {
        private final Venue venue;
        private final Player player;
        private final Map<String, Path> machines = new HashMap<>();
        private final Map<String, String> values = new HashMap<>();

        Performance(Venue venue, Player player, Path rival) throws IOException {
            this.venue = venue;
            this.player = player;
            machines.putAll(Map.of("main", player.home, "exchange", player.home, "rival", rival));
            values.putAll(Map.of(
                    "{name}",
                    player.name,
                    "{out}",
                    venue.path(player.name + ".out").toString()));
            values.put("{exchange}", venue.exchangeKey().toString());
            backUp();
        }

        void take(String step) throws Exception {
            Matcher only = ONLY.matcher(step);
            Matcher command = COMMAND.matcher(step);
            if (only.matches()) {
                if (List.of(only.group(1).split(" ")).contains(player.name)) {
                    take(only.group(2));
                }
            } else if (command.matches()) {
                give(command);
            } else {
                player.tell(step);
                String[] parts = (step + " ").split(" ", 2);
                happen(parts[0], parts[1].strip());
            }
        }

        private void happen(String event, String rest) throws Exception {
            switch (event) {
                case "backup" -> backUp();
                case "newcomer" -> {
                    machines.put("other", venue.path(player.name + "-newcomer"));
                    venue.ok(
                            "account",
                            "create",
                            player.name,
                            "--dir",
                            machines.get("other"),
                            "--from-key",
                            player.home.resolve("key-2.json"));
                }
                case "theft" -> machines.put("thief", Market.copy(player.home));
                case "side" -> values.put("{side}", player.listSide());
                case "postpone" ->
                    player.postpone(rest.isEmpty() ? Player.LOTS : table(rest.replaceAll("[\\[\\]]", "")));
                case "clocks" -> venue.weather.advanceClocks(Duration.parse(rest));
                case "close" -> player.closeAll();
                case "arrive" ->
                    assertThat(player.deliver(Integer.parseInt(rest)))
                            .as(player::story)
                            .isEqualTo(Integer.parseInt(rest));
                case "overspend" -> player.deliverApart();
                case "counted" -> player.awaitCounted();
                case "refused" ->
                    assertThat(player.deliver(Integer.MAX_VALUE))
                            .as(player::story)
                            .isZero();
                case "main", "other" -> look(machines.get(event), rest);
                case "charged" -> checkCharges(bids(rest));
                default -> throw new IllegalArgumentException("a history has no step " + event);
            }
        }

        private void backUp() throws IOException {
            machines.put(
                    "other",
                    switch (player.name) {
                        case "same" -> player.home;
                        case "backup" -> Market.copy(player.home);
                        default -> player.bareKey(player.home);
                    });
        }

        private void look(Path folder, String what) {
            if (what.equals("resends")) {
                player.resend(folder);
            } else {
                assertThat(Player.listed(player.run(folder, "bid list --json"), "state", "acknowledged"))
                        .as(player::story)
                        .containsExactlyInAnyOrderElementsOf(bids(what.replaceFirst("^sees ", "")));
            }
        }

        private void give(Matcher step) {
            List<String> conditions = step.group("faults") == null
                    ? List.of()
                    : List.of(step.group("faults").split(" "));
            Set<Fault> faults = conditions.stream()
                    .filter(word -> !word.equals("closing"))
                    .map(word -> Fault.valueOf(word.toUpperCase(Locale.ROOT)))
                    .collect(Collectors.toSet());
            String line = (step.group("who").equals("exchange") ? "exchange " : "") + filledIn(step.group("words"));
            List<String> words = WORD.matcher(line)
                    .results()
                    .map(word -> word.group(1) == null
                            ? word.group()
                            : venue.file(table(word.group(1))).toString())
                    .toList();
            String answers = step.group("answers") == null ? "0" : filledIn(step.group("answers"));
            Supplier<Ran> command = () -> player.run(machines.get(step.group("who")), faults, words);
            Ran ran = conditions.contains("closing") ? venue.weather.closingAt(player.close(), command) : command.get();
            if (line.startsWith("account new-key")) {
                values.put("{key}", ran.out().strip().replaceAll("(?s).*,", ""));
            }
            Pattern.compile("slot (\\w{64})").matcher(ran.out()).results().forEach(slot -> {
                values.put("{slot}", slot.group(1));
                values.putIfAbsent("{start}", slot.group(1).substring(0, 6));
            });
            Map<Integer, String> byExit = Stream.of(answers.split(" \\| "))
                    .collect(Collectors.toMap(answer -> answer.charAt(0) - '0', answer -> answer.substring(1)));
            assertThat(byExit).as(player::story).containsKey(ran.exit());
            SAID.matcher(byExit.getOrDefault(ran.exit(), ""))
                    .results()
                    .forEach(said -> assertThat((ran.out() + ran.err()).contains(said.group(2)))
                            .as(() -> player.story() + "It should say " + said.group())
                            .isEqualTo(said.group(1) == null));
        }

        private void checkCharges(List<String> meant) {
            List<String> charged = player.charged().stream().sorted().toList();
            if (!charged.equals(meant.stream().sorted().toList())) {
                throw new WrongCharge(
                        "%sThe trader meant %s, and the result has %s".formatted(player.story(), meant, charged));
            }
            // The side auction has the only other lot.
            List<String> won = charged.stream()
                    .filter(bid -> bid.matches("(north|south|east) [0-9.]+"))
                    .toList();
            for (String machine : List.of("main", "other")) {
                assertThat(Player.listed(player.run(machines.get(machine), "bid list --json"), "status", "won"))
                        .as(player::story)
                        .containsExactlyInAnyOrderElementsOf(won);
            }
        }

        private String filledIn(String text) {
            String filled = text;
            for (Map.Entry<String, String> value : values.entrySet()) {
                filled = filled.replace(value.getKey(), value.getValue());
            }
            return filled;
        }

        private static String table(String rows) {
            return rows.replace("; ", "\n") + "\n";
        }

        private static List<String> bids(String text) {
            return Stream.of(text.split(", "))
                    .filter(bid -> !bid.equals("nothing"))
                    .toList();
        }
    }
}
