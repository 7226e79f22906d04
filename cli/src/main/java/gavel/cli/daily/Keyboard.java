package gavel.cli.daily;

import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.cli.Gavel;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Gives the commands that an operator would, in this process, so that each of their checks applies as it does by hand. */
public record Keyboard(Path cluster, Path key) {
    /** What a command came to. */
    record Answer(int exit, String out, String err) {
        String orThrow() {
            if (exit != Exit.OK.code()) {
                throw new Failure(
                        Exit.FAILED, err.strip().replaceAll("(?m)^gavel: ", "").replaceAll("\\s*\\n\\s*", " "));
            }
            return out;
        }
    }

    /** A list among the words stands for its members. */
    Answer give(String command, Object... words) {
        String[] args = Stream.of(Stream.of(command.split(" ")), Stream.of(words), Stream.of("--cluster=" + cluster))
                .flatMap(part -> part)
                .flatMap(word -> word instanceof List<?> list ? list.stream() : Stream.of(word))
                .map(Object::toString)
                .toArray(String[]::new);
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int exit = Gavel.commandLine(args)
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(args);
        return new Answer(exit, out.toString(), err.toString());
    }

    Answer giveWithKey(String command, Object... words) {
        return give(
                command,
                Stream.concat(Stream.of(words), Stream.of("--key=" + key)).toArray());
    }
}
