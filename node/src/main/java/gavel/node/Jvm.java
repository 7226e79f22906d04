package gavel.node;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.module.FindException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** How a gavel process's JVM is set up. The flags are in the options files beside this class, which bin/gavel reads too. */
public final class Jvm {
    private static final String VECTOR_MODULE = "jdk.incubator.vector";

    private static volatile Optional<String> lack = Optional.empty();

    private Jvm() {}

    /**
     * The start of a command that runs a validator on this JVM and class path. The caller adds the main class. Its
     * flags come before the class path, since other processes see only the first 4 KiB of a command line.
     */
    public static List<String> validatorCommand(List<String> flags) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(options("common.options"));
        command.addAll(options("validator.options"));
        command.addAll(options(Runtime.version().feature() < 27 ? "marking-25.options" : "marking-27.options"));
        command.addAll(flags);
        command.add("-Djava.library.path=" + System.getProperty("java.library.path"));
        command.addAll(List.of("-cp", System.getProperty("java.class.path")));
        return command;
    }

    /**
     * Loads the Vector API. Every main method calls this first. The usual way, --add-modules, prints a warning that no
     * flag turns off, and nearly doubles the time of a short command. On a runtime that lacks it, the arithmetic is the same but slower.
     */
    public static void loadVectorApi() {
        if (ModuleLayer.boot().findModule(VECTOR_MODULE).isPresent()) {
            return;
        }
        try {
            Class.forName("jdk.internal.module.Modules")
                    .getMethod("loadModule", String.class)
                    .invoke(null, VECTOR_MODULE);
        } catch (ReflectiveOperationException e) {
            lack = Optional.of((e.getCause() instanceof FindException
                            ? "this Java lacks the module %s, which a full JDK has"
                            : "this Java needs the flag --add-modules=%s")
                    .formatted(VECTOR_MODULE));
        }
    }

    /** Why {@link #loadVectorApi} could not load it. */
    public static Optional<String> whyNoVectors() {
        return lack.map(cause -> "arithmetic is several times slower, because " + cause);
    }

    private static List<String> options(String resource) {
        try (InputStream in = Objects.requireNonNull(Jvm.class.getResourceAsStream(resource))) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("-"))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
