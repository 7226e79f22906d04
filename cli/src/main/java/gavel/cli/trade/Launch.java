package gavel.cli.trade;

import gavel.client.clock.Moment;
import gavel.client.clock.Times;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * When the trader gave this command. Java can be held up for any time while it starts, so the launcher notes the machine's uptime
 * first, or where there is none to read, "@" and the wall clock. The process's own start would not do, since a shell may become its last command.
 */
final class Launch {
    private static final Path UPTIME = Path.of("/proc/uptime");
    private static final Duration TICK = Duration.ofMillis(10);

    private Launch() {}

    /** It is never too early, and is the present where the launcher could not tell. */
    static Moment moment(String noted) {
        long agoNs = Math.max(0, sinceNs(noted) - TICK.toNanos());
        Moment now = Moment.now();
        return new Moment(now.wallNs() - agoNs, now.stopwatchNs() - agoNs);
    }

    private static long sinceNs(String noted) {
        try {
            return noted.startsWith("@")
                    ? Times.nowNs() - ns(noted.substring(1).replace(',', '.'))
                    : ns(Files.readString(UPTIME).split(" ", 2)[0]) - ns(noted);
        } catch (IOException | NumberFormatException _) {
            return 0;
        }
    }

    private static long ns(String seconds) {
        return new BigDecimal(seconds).movePointRight(9).longValue();
    }
}
