package gavel.oracle.play;

import com.fasterxml.jackson.databind.JsonNode;
import gavel.cli.Gavel;
import gavel.oracle.history.Answer;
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
import java.util.OptionalInt;
import java.util.stream.Stream;

/** {@code gavel bid}, judged by its exit code and its JSON. */
record CommandDoor(Path clusterFile, Path folder) implements Door {
    @Override
    public Answer give(Call call) {
        Step.Command command = call.command();
        if (command.verb() == Step.Verb.RESEND) {
            try (Door desk = new JavaDoor(clusterFile, folder)) {
                return desk.give(call);
            }
        }
        List<Object> words = new ArrayList<>(List.of("bid"));
        words.addAll(words(call));
        if (command.verb() == Step.Verb.ADD) {
            words.add("--further");
        }
        words.addAll(List.of("--json", "--cluster", clusterFile, "--account", folder, "--auction", Performance.NAME));
        return run(words.stream().map(Object::toString).toArray(String[]::new));
    }

    private List<Object> words(Call call) {
        Step.Command command = call.command();
        boolean typed = command.via() == Step.Via.COMMAND
                && command.rows().size() == 1
                && !(command.verb() == Step.Verb.WITHDRAW
                        && command.rows().getFirst().ask().isPresent());
        String verb = command.verb().name().toLowerCase(Locale.ROOT);
        return switch (command.verb()) {
            case PLACE, ADD -> typed ? typed("place", call) : List.of("send", file(call));
            case REPLACE, WITHDRAW -> typed ? typed(verb, call) : List.of(verb, "--file", file(call));
            case SET -> List.of(verb, file(call));
            case SET_BORDER -> List.of("set", file(call), "--border", command.border());
            case PUT ->
                Stream.concat(
                                (typed ? typed(verb, call) : List.<Object>of(verb, "--file", file(call))).stream(),
                                Stream.of("--withdraw")
                                        .filter(_ ->
                                                !command.rows().getFirst().ask().isPresent()))
                        .toList();
            case PUT_BOOK -> List.of("put", "--book", "--file", file(call));
            case AGAIN, LIST, RESEND -> List.of(verb);
        };
    }

    private static List<Object> typed(String verb, Call call) {
        Map<String, String> cells = call.cells().getFirst();
        boolean namesLot = call.command().namesLotOf(call.command().rows().getFirst());
        String name = cells.containsKey("slot") ? "slot" : namesLot ? "lot" : "reference";
        List<Object> words = new ArrayList<>(List.of(verb, cells.remove(name)));
        cells.remove("lot");
        cells.forEach((column, cell) -> words.add(column.equals("amount") ? cell : "--" + column + "=" + cell));
        return words;
    }

    private Path file(Call call) {
        List<Map<String, String>> rows = call.cells();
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
        String error = json.path("error").asText();
        String words = err.toString().contains(error) ? err.toString() : err + error;
        Stream<JsonNode> bids =
                json.has("slot") ? Stream.of(json) : (json.isArray() ? json : json.path("bids")).valueStream();
        return new Answer(
                words.matches("(?s).*(nothing was sent|the book was not set).*")
                        ? Answer.Verdict.NOTHING_SENT
                        : Answer.Verdict.values()[Math.min(exit, Answer.Verdict.CRASHED.ordinal())],
                bids.map(Door::shown).toList(),
                words,
                OptionalInt.of(exit));
    }
}
