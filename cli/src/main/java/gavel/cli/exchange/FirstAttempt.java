package gavel.cli.exchange;

import gavel.client.Times;
import gavel.protocol.file.FileFormat;
import gavel.protocol.file.Presence;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * When an order was first given, kept in a file until its outcome has been reported. An attempt that reached no validator leaves no
 * other trace, and its repeat must still say which closes have come since. No trouble with the file may stop the order.
 */
final class FirstAttempt {
    record Given(long timeNs) {}

    private static final FileFormat<Given> FORMAT = new FileFormat<>("unconfirmed-order", 1, Given.class, false);

    private final Path file;
    private final Consumer<String> tell;
    private final long givenNs;
    private final boolean isThisOne;

    FirstAttempt(Path file, Consumer<String> tell) {
        this.file = file;
        this.tell = tell;
        long nowNs = Times.nowNs();
        this.givenNs = recallOrKeep(nowNs);
        this.isThisOne = givenNs == nowNs;
    }

    long ageNs() {
        return Math.max(0, Times.nowNs() - givenNs);
    }

    /** A refusal reports nothing of what an earlier attempt has missed. */
    void forgetIfThisOne() {
        if (isThisOne) {
            forget();
        }
    }

    void forget() {
        forget(file, tell);
    }

    static void forget(Path file, Consumer<String> tell) {
        try {
            Files.deleteIfExists(file);
        } catch (IOException _) {
            tell.accept("Delete " + file + ", or the next such order will be taken for a repeat of this one.");
        }
    }

    private long recallOrKeep(long nowNs) {
        try {
            if (Presence.exists(file)) {
                return FORMAT.read(file).timeNs();
            }
            FORMAT.write(file, new Given(nowNs));
        } catch (UncheckedIOException | IllegalArgumentException _) {
            tell.accept(
                    file + " cannot be used, so the exit code covers only the closes that come after this attempt.");
        }
        return nowNs;
    }
}
