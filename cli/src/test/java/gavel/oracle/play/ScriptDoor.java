package gavel.oracle.play;

import com.fasterxml.jackson.databind.JsonNode;
import gavel.cli.Served;
import gavel.oracle.history.Answer;
import gavel.protocol.file.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** A program in another language, which takes each command as a line of JSON and answers with one. It runs from the checkout's root. */
public record ScriptDoor(Process program, Runnable afterwards) implements Door {
    public static Door python(Served desk) {
        return new ScriptDoor(
                start("python/target/venv/bin/python", "python/tests/oracle_door.py", desk.address()), desk::close);
    }

    public static Door typeScript(Path clusterFile, Path folder) {
        return new ScriptDoor(
                start("web/node_modules/.bin/tsx", "web/test/oracle-door.ts", clusterFile, folder, Performance.NAME),
                () -> {});
    }

    @Override
    public Answer give(Call call) {
        JsonNode line = Json.mapper().valueToTree(Map.of("verb", call.command().verb(), "rows", call.cells()));
        try {
            program.outputWriter().append(line + "\n").flush();
            JsonNode answer = Json.decode(
                    JsonNode.class, Objects.requireNonNull(program.inputReader().readLine(), "the program has ended"));
            return new Answer(
                    Json.decode(Answer.Verdict.class, answer.get("verdict")),
                    answer.path("bids").valueStream().map(Door::shown).toList(),
                    answer.path("words").asText());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        program.destroy();
        afterwards.run();
    }

    private static Process start(Object... words) {
        try {
            return new ProcessBuilder(Stream.of(words).map(Object::toString).toList())
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
