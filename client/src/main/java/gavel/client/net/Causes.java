package gavel.client.net;

import java.io.FileNotFoundException;
import java.io.PrintStream;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;

/** For one measurement: counts requests, pings and dials by the code that made them, into the file -Dgavel.causes. */
final class Causes {
    private static final String FILE = System.getProperty("gavel.causes", "");
    private static final Map<String, LongAdder> COUNTS = new ConcurrentHashMap<>();

    static {
        if (!FILE.isEmpty()) {
            try {
                PrintStream out = new PrintStream(FILE);
                var _ = Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory())
                        .scheduleAtFixedRate(
                                () -> write(out), 500 - System.currentTimeMillis() % 500, 500, TimeUnit.MILLISECONDS);
            } catch (FileNotFoundException e) {
                throw new IllegalStateException(e);
            }
        }
    }

    private Causes() {}

    static void count(String what) {
        if (!FILE.isEmpty()) {
            String callers = StackWalker.getInstance()
                    .walk(frames -> frames.limit(24)
                            .filter(frame -> frame.getClassName().startsWith("gavel.client"))
                            .map(frame -> frame.getClassName().substring(frame.getClassName().lastIndexOf('.') + 1)
                                    + "." + frame.getMethodName())
                            .filter(name -> !name.matches("(Causes|Link|Links|HttpErrands|Convoy)\\..*"))
                            .limit(5)
                            .collect(Collectors.joining("<")));
            COUNTS.computeIfAbsent(what + " " + callers, _ -> new LongAdder()).increment();
        }
    }

    static void request(String path) {
        if (!FILE.isEmpty()) {
            count(path.replaceAll("\\?.*|[0-9a-f]{64}|[^/]*\\d{2}[^/]*", ""));
        }
    }

    private static void write(PrintStream out) {
        long nowMs = System.currentTimeMillis();
        StringBuilder lines = new StringBuilder();
        COUNTS.forEach((cause, count) -> {
            long since = count.sumThenReset();
            if (since > 0) {
                lines.append(nowMs + "\t" + since + "\t" + cause + "\n");
            }
        });
        out.print(lines);
    }
}
