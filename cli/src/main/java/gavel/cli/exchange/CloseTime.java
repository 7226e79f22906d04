package gavel.cli.exchange;

import gavel.client.clock.Times;
import gavel.sheet.Texts;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a close: a date and time with a zone or an offset, or a span from now such as +90s. */
final class CloseTime {
    private static final Pattern FROM_NOW = Pattern.compile("\\+([0-9]{1,6}[smh])");
    private static final Duration FURTHEST = Duration.ofDays(3660);

    private CloseTime() {}

    /** Such as 90s, 30m or 4h. */
    static Duration span(String text) {
        if (!FROM_NOW.matcher("+" + text).matches()) {
            throw new IllegalArgumentException(Texts.quote(text) + " is not a span such as 90s, 30m or 4h");
        }
        return Duration.parse("PT" + text);
    }

    static Instant parse(String text, Instant now) {
        Matcher span = FROM_NOW.matcher(text);
        Instant close = span.matches()
                ? now.plus(span(span.group(1))).truncatedTo(ChronoUnit.SECONDS)
                : Times.parse(text).toInstant();
        if (close.isAfter(now.plus(FURTHEST)) || close.isBefore(now.minus(FURTHEST))) {
            throw new IllegalArgumentException("the close " + Texts.quote(text) + " is more than ten years off");
        }
        return close;
    }
}
