package gavel.cli.exchange;

import gavel.client.clock.Moment;
import gavel.protocol.file.FileFormat;
import gavel.protocol.file.Presence;
import gavel.wire.Digest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * When an order was first given, kept in a file until its outcome has been reported. An attempt that reached no validator leaves no
 * other trace, and its repeat must still say which closes have come since. No trouble with the file may stop the order.
 */
final class FirstAttempt {
    /** Every attempt is kept, since a readmission on another machine may end the earlier ones. */
    record Given(List<Attempt> attempts) {}

    record Attempt(Digest cluster, Moment at) {
        /** The wall clock may have been corrected since. The stopwatch counts too little only after a sleep or a restart. */
        long ageNs() {
            Moment now = Moment.now();
            long countedNs = Math.max(0, at.until(now).toNanos());
            return Math.max(countedNs, now.wallNs() - at.wallNs());
        }
    }

    static final FileFormat<Given> FORMAT = new FileFormat<>("unconfirmed-order", 1, Given.class, false);

    private final Path file;
    private final Consumer<String> tell;
    private final List<Attempt> attempts = new ArrayList<>();

    FirstAttempt(Path file, Digest cluster, Consumer<String> tell) {
        this.file = file;
        this.tell = tell;
        attempts.add(new Attempt(cluster, Moment.now()));
        recallAndKeep();
    }

    boolean isRepeated() {
        return attempts.size() > 1;
    }

    /** The first that is younger than this, or else the present one. */
    Attempt within(long ageNs) {
        return attempts.stream()
                .filter(attempt -> attempt.ageNs() < ageNs)
                .findFirst()
                .orElseGet(attempts::getLast);
    }

    /** A refusal reports nothing of what an earlier attempt has missed. */
    void forgetIfThisOne() {
        if (!isRepeated()) {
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

    private void recallAndKeep() {
        try {
            if (Presence.exists(file)) {
                attempts.addAll(0, FORMAT.read(file).attempts());
            }
            FORMAT.write(file, new Given(attempts));
        } catch (UncheckedIOException | IllegalArgumentException _) {
            tell.accept(
                    file + " cannot be used, so the exit code covers only the closes that come after this attempt.");
        }
    }
}
