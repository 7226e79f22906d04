package gavel.protocol.file;

import java.io.ByteArrayOutputStream;
import java.io.Console;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Passphrases come from a file or the terminal. A command line or a variable would show them to other processes. */
public final class Passphrases {
    public static final String VARIABLE = "GAVEL_PASSPHRASE_FILE";

    /** For a Java program. It goes before the variable. */
    public static final String PROPERTY = "gavel.passphraseFile";

    /** In place of a file, for a process that {@link #startWithGiven} starts. */
    private static final String FROM_PARENT = "<parent>";

    /** The file may be a pipe, which gives its line once. */
    private static final Map<String, String> BY_FILE = new ConcurrentHashMap<>();

    private Passphrases() {}

    /** The one that this process was started with. */
    public static Optional<String> given() {
        return Optional.ofNullable(System.getProperty(PROPERTY, System.getenv(VARIABLE)))
                .filter(file -> !file.isEmpty())
                .map(file -> BY_FILE.computeIfAbsent(
                        file, _ -> file.equals(FROM_PARENT) ? fromParent() : in(Path.of(file))));
    }

    /** Starts a Gavel process with this one's passphrase. That is the first line of its input, since a pipe cannot be read again. */
    public static Process startWithGiven(ProcessBuilder builder) throws IOException {
        Optional<String> passphrase = given();
        builder.environment().put(VARIABLE, passphrase.isPresent() ? FROM_PARENT : "");
        Process child = builder.start();
        if (passphrase.isPresent()) {
            child.getOutputStream().write((passphrase.get() + "\n").getBytes(StandardCharsets.UTF_8));
            child.getOutputStream().flush();
        }
        return child;
    }

    /** It leaves the rest of the input unread. */
    private static String fromParent() {
        try {
            ByteArrayOutputStream line = new ByteArrayOutputStream();
            for (int next = System.in.read(); next >= 0 && next != '\n'; next = System.in.read()) {
                line.write(next);
            }
            return line.toString(StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Its first line. */
    public static String in(Path file) {
        try {
            return SavedText.decode(Files.readAllBytes(file))
                    .lines()
                    .findFirst()
                    .orElse("");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Empty if there is no terminal. */
    @SuppressWarnings("SystemConsoleNull") // Since JDK 25 it is null again when there is no terminal.
    public static Optional<String> ask(String prompt) {
        Console console = System.console();
        return console == null
                ? Optional.empty()
                : Optional.of(
                        new String(Objects.requireNonNullElse(console.readPassword("%s: ", prompt), new char[0])));
    }
}
