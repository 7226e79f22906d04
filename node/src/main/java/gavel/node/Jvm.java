package gavel.node;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** How a gavel process's JVM is set up. The flags are in the options files beside this class, which bin/gavel reads too. */
public final class Jvm {
    private static final String VECTOR_MODULE = "jdk.incubator.vector";

    private Jvm() {}

    /**
     * The start of a command that runs a validator on this JVM and class path. The caller adds flags of its own, then
     * the main class.
     */
    public static List<String> validatorCommand() {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(options("common.options"));
        command.addAll(options("validator.options"));
        command.addAll(List.of("-cp", System.getProperty("java.class.path")));
        return command;
    }

    /**
     * Loads the Vector API. Every main method calls this first. The usual way, --add-modules, prints a warning that no
     * flag turns off.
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
            throw new IllegalStateException("this JVM needs the flag --add-modules=" + VECTOR_MODULE, e);
        }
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
