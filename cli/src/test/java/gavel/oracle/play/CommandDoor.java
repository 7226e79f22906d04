package gavel.oracle.play;

import com.fasterxml.jackson.databind.JsonNode;
import gavel.cli.Gavel;
import gavel.oracle.history.Answer;
import gavel.oracle.history.Row;
import gavel.oracle.history.Step;
import gavel.protocol.file.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** {@code gavel bid}, judged by its exit code and its JSON. */
record CommandDoor(Path clusterFile, Path folder) implements Door {
    @Override
    public Answer give(Step.Command command, Map<Row, String> slots) {
        if (command.verb() == Step.Verb.RESEND) {
            try (Door desk = new JavaDoor(clusterFile, folder)) {
                return desk.give(command, slots);
            }
        }
        List<Object> words = new ArrayList<>(List.of("bid"));
        words.addAll(words(command, slots));
        if (command.verb() == Step.Verb.ADD) {
            words.add("--further");
        }
        if (command.verb().places() && command.fault().blinds()) {
            words.addAll(List.of("--allow", "unread"));
        }
        words.addAll(List.of("--json", "--cluster", clusterFile, "--account", folder, "--auction", Performance.NAME));
        return run(words.stream().map(Object::toString).toArray(String[]::new));
    }

    private List<Object> words(Step.Command command, Map<Row, String> slots) {
        boolean typed = command.via() == Step.Via.COMMAND && command.rows().size() == 1;
        String verb = command.verb().name().toLowerCase(Locale.ROOT);
        return switch (command.verb()) {
            case PLACE, ADD ->
                typed ? typed("place", command.rows().getFirst(), slots) : List.of("send", file(command, slots));
            case REPLACE, WITHDRAW ->
                typed ? typed(verb, command.rows().getFirst(), slots) : List.of(verb, "--file", file(command, slots));
            case SET -> List.of(verb, file(command, slots));
            case AGAIN, LIST, RESEND -> List.of(verb);
        };
    }

    private static List<Object> typed(String verb, Row row, Map<Row, String> slots) {
        Map<String, String> cells = Door.cells(row, slots);
        String name = verb.equals("place")
                ? "lot"
                : Stream.of("slot", "reference", "lot")
                        .filter(cells::containsKey)
                        .findFirst()
                        .orElseThrow();
        List<Object> words = new ArrayList<>(List.of(verb, cells.remove(name)));
        cells.remove("lot");
        cells.forEach((column, cell) -> words.add(column.equals("amount") ? cell : "--" + column + "=" + cell));
        return words;
    }

    private Path file(Step.Command command, Map<Row, String> slots) {
        List<Map<String, String>> rows =
                command.rows().stream().map(row -> Door.cells(row, slots)).toList();
        List<String> columns = rows.isEmpty()
                ? List.of("lot", "amount")
                : rows.stream().flatMap(row -> row.keySet().stream()).distinct().toList();
        Stream<List<String>> lines = rows.stream()
                .map(row -> columns.stream()
                        .map(column -> row.getOrDefault(column, ""))
                        .toList());
        try {
            return Files.write(
                    Files.createTempFile(folder.getParent(), "rows", ".csv"),
                    Stream.concat(Stream.of(columns), lines)
                            .map(line -> String.join(",", line))
                            .toList());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Answer run(String[] args) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int exit = Gavel.commandLine(args)
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(args);

        JsonNode json = Json.decode(JsonNode.class, out.toString());
        String words = err + json.path("error").asText();
        Stream<JsonNode> bids =
                json.has("slot") ? Stream.of(json) : (json.isArray() ? json : json.path("bids")).valueStream();
        return new Answer(
                words.matches("(?s).*(nothing was sent|the book was not set).*")
                        ? Answer.Verdict.NOTHING_SENT
                        : Answer.Verdict.values()[Math.min(exit, Answer.Verdict.CRASHED.ordinal())],
                bids.map(Door::shown).toList(),
                words);
    }
}
