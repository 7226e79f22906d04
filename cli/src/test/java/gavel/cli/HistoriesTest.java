package gavel.cli;

import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** Plays every {@link History}, a few at a time. -Dgavel.history=REGEX picks some by their file or title. */
class HistoriesTest {
    private static final ExecutorService THREADS = Executors.newFixedThreadPool(4);

    @TempDir
    static Path folder;

    @TestFactory
    List<DynamicTest> theTraderPaysWhatItLastSaid() throws IOException {
        List<DynamicTest> tests = new ArrayList<>();
        try (Stream<Path> files = Files.list(History.FOLDER)) {
            for (Path file :
                    files.filter(it -> it.toString().endsWith(".txt")).sorted().toList()) {
                for (History history : History.read(file)) {
                    String title = file.getFileName() + ": " + history.title();
                    if (title.matches(".*(" + System.getProperty("gavel.history", "") + ").*")) {
                        tests.add(started(title, history));
                    }
                }
            }
        }
        return tests;
    }

    private static DynamicTest started(String title, History history) {
        Future<?> played = THREADS.submit(() -> {
            try {
                history.play(Files.createTempDirectory(folder, "history"));
                return history;
            } catch (Exception | AssertionError e) {
                throw new AssertionError(title + "\n" + e, e);
            }
        });
        return dynamicTest(title, () -> played.get(2, TimeUnit.MINUTES));
    }

    @AfterAll
    static void stop() {
        THREADS.shutdownNow();
    }
}
