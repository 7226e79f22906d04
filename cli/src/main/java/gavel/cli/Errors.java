package gavel.cli;

import gavel.client.ClusterException;
import gavel.node.store.Archive;
import gavel.protocol.file.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns whatever a command throws into one line and an exit code. GAVEL_DEBUG=1 adds the stack trace. */
public final class Errors {
    record Report(String error, int exitCode) {}

    private Errors() {}

    static int misused(ParameterException error) {
        CommandLine command = error.getCommandLine();
        int code = report(command, new Failure(Exit.BAD_INPUT, message(error)));
        if (!(command.getCommand() instanceof Action)) {
            command.usage(command.getErr());
        } else if (!UnmatchedArgumentException.printSuggestions(error, command.getErr())) {
            command.getErr()
                    .printf("Try '%s --help'.%n", command.getCommandSpec().qualifiedName());
        }
        return code;
    }

    static int failed(Exception error, CommandLine command) {
        if (System.getenv("GAVEL_DEBUG") != null) {
            error.printStackTrace(command.getErr());
        }
        return report(command, explain(error));
    }

    public static Failure explain(Throwable error) {
        return switch (error) {
            case Failure failure -> failure;
            case CompletionException _, ExecutionException _, UncheckedIOException _, Archive.UnusableFileException _
            when error.getCause() != null -> explain(error.getCause());
            case NoSuchFileException e -> new Failure(Exit.BAD_INPUT, e.getFile() + " does not exist");
            case FileAlreadyExistsException e -> new Failure(Exit.BAD_INPUT, e.getFile() + " already exists");
            case AccessDeniedException e ->
                new Failure(Exit.BAD_INPUT, "permission to use " + e.getFile() + " is denied");
            case ClusterException e -> new Failure(e.isRefusal() ? Exit.FAILED : Exit.UNAVAILABLE, message(e));
            case IllegalArgumentException e -> new Failure(Exit.BAD_INPUT, message(e));
            case TimeoutException _ -> new Failure(Exit.UNAVAILABLE, "no answer came in time");
            case IOException e -> new Failure(Exit.FAILED, message(e));
            default -> new Failure(Exit.BUG, error + " (this is a bug; GAVEL_DEBUG=1 shows where)");
        };
    }

    private static int report(CommandLine command, Failure failure) {
        if (Gavel.wantsJson(command)) {
            command.getOut()
                    .println(Json.pretty(
                            new Report(message(failure), failure.exit().code())));
        }
        // The message may quote a file, and a terminal would obey the control characters in it.
        command.getErr().println("gavel: " + message(failure).replaceAll("[\\p{Cc}&&[^\\n]]", "?"));
        return failure.exit().code();
    }

    private static String message(Throwable error) {
        return Objects.requireNonNullElse(error.getMessage(), error.toString());
    }
}
