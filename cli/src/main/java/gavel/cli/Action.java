package gavel.cli;

import gavel.protocol.file.Json;
import gavel.sheet.Sheet;
import java.io.Console;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import me.tongfei.progressbar.DelegatingProgressBarConsumer;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/**
 * A command that does something. Its result goes to standard output and all else to standard error. To fail, it throws
 * {@link Failure}, or IllegalArgumentException for bad input. Its {@code footer} is an example.
 */
@Command(footerHeading = "%nExample:%n", sortOptions = false)
public abstract class Action implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    private final Map<Path, byte[]> read = new HashMap<>();

    private final List<AutoCloseable> opened = new ArrayList<>();

    protected abstract Exit run() throws Exception;

    @Override
    public final Integer call() throws Exception {
        try {
            Exit exit = run();
            // A PrintWriter keeps its failures to itself, and an export that a full disk cut short must not look done.
            if (exit == Exit.OK && out().checkError()) {
                throw new Failure(
                        Exit.UNAVAILABLE, "the command did its work, but not all of its output could be written");
            }
            return exit.code();
        } finally {
            out().flush();
            for (AutoCloseable resource : opened) {
                resource.close();
            }
        }
    }

    /** Closes the resource when the command ends. */
    protected final <T extends AutoCloseable> T untilTheEnd(T resource) {
        opened.add(resource);
        return resource;
    }

    protected final boolean json() {
        return Gavel.wantsJson(spec.commandLine());
    }

    protected final PrintWriter out() {
        return spec.commandLine().getOut();
    }

    /** Prints the command's result: {@code value} under --json, and otherwise what {@code text} writes. */
    protected final void print(Object value, Consumer<PrintWriter> text) {
        printExactly(json() ? ReadableTimes.added(value) : value, text);
    }

    /** The same for a record that a program may read back, and which therefore gains no readable times. */
    protected final void printExactly(Object value, Consumer<PrintWriter> text) {
        if (json()) {
            out().println(Json.pretty(value));
        } else {
            text.accept(out());
        }
        out().flush();
    }

    /** Tells a person how the work is going. */
    protected final void note(String line) {
        spec.commandLine().getErr().println(line);
    }

    /** It reads a file once, since a command runs again after a handover, and the file may be a pipe. */
    protected final byte[] content(Path file) {
        return read.computeIfAbsent(file, Sheet::content);
    }

    protected final <T> List<T> rows(Sheet.Layout<T> layout, Path file) {
        return layout.read(file.toString(), content(file)).rows();
    }

    /** A progress bar, which shows only on a terminal. */
    @SuppressWarnings("SystemConsoleNull") // Since JDK 25 it is null again when there is no terminal.
    protected final ProgressBar progress(String task, long total) {
        ProgressBarBuilder bar = new ProgressBarBuilder()
                .setTaskName(task)
                .setInitialMax(total)
                .setStyle(ProgressBarStyle.ASCII)
                .setUpdateIntervalMillis(200);
        Console console = System.console();
        if (console == null || !console.isTerminal()) {
            bar.setConsumer(new DelegatingProgressBarConsumer(_ -> {}, 80));
        }
        return bar.build();
    }
}
