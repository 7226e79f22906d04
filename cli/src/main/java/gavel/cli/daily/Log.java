package gavel.cli.daily;

import gavel.cli.Errors;
import gavel.cli.Words;
import gavel.client.clock.Times;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** What the operator reads. A trouble is told when it begins or changes, and not in every round. Thread-safe. */
final class Log {
    private final Consumer<String> lines;
    private final Map<String, String> troubles = new ConcurrentHashMap<>();

    Log(Consumer<String> lines) {
        this.lines = lines;
    }

    void tell(String subject, String words) {
        lines.accept((Words.time(Times.nowNs()) + " " + subject + ": " + words).replaceAll("\\p{Cc}", "?"));
    }

    void trouble(String subject, String words) {
        if (!words.equals(troubles.put(subject, words))) {
            tell(subject, words);
        }
    }

    void trouble(String subject, Throwable error) {
        trouble(subject, String.valueOf(Errors.explain(error).getMessage()));
    }

    void mended(String subject) {
        troubles.remove(subject);
    }
}
