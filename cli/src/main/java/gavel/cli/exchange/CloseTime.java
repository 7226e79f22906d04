package gavel.cli.exchange;

import gavel.client.sheet.Texts;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a close: a date and time with a zone or an offset, or a span from now such as +90s. */
final class CloseTime {
    private static final Pattern FROM_NOW = Pattern.compile("\\+([0-9]{1,6}[smh])");
    private static final Pattern ZONED =
            Pattern.compile("([0-9]{4}-[0-9]{2}-[0-9]{2})[T ]([0-9]{2}:[0-9]{2}(?::[0-9]{2}(?:\\.[0-9]+)?)?) ?(\\S*)");
    private static final Duration FURTHEST = Duration.ofDays(3660);

    private CloseTime() {}

    static Instant parse(String text, Instant now) {
        Matcher span = FROM_NOW.matcher(text);
        Instant close = span.matches()
                ? now.plus(Duration.parse("PT" + span.group(1))).truncatedTo(ChronoUnit.SECONDS)
                : zoned(text);
        if (close.isAfter(now.plus(FURTHEST)) || close.isBefore(now.minus(FURTHEST))) {
            throw new IllegalArgumentException("the close " + Texts.quote(text) + " is more than ten years off");
        }
        return close;
    }

    private static Instant zoned(String text) {
        Matcher parts = ZONED.matcher(text.strip());
        if (!parts.matches() || parts.group(3).isEmpty()) {
            throw new IllegalArgumentException(
                    "the close " + Texts.quote(text)
                            + " needs a date, a time and a zone, like '2027-03-01 11:00 Europe/Berlin' or 2027-03-01T11:00+01:00");
        }
        try {
            LocalDateTime local = LocalDateTime.parse(parts.group(1) + "T" + parts.group(2));
            List<ZoneOffset> offsets = ZoneId.of(parts.group(3)).getRules().getValidOffsets(local);
            if (offsets.size() != 1) {
                throw new IllegalArgumentException("a clock change makes " + Texts.quote(text)
                        + (offsets.isEmpty()
                                ? " not exist"
                                : " happen twice: write the offset, %s or %s"
                                        .formatted(offsets.getFirst(), offsets.getLast())));
            }
            return local.toInstant(offsets.getFirst());
        } catch (DateTimeException e) {
            throw new IllegalArgumentException(
                    "the close " + Texts.quote(text) + " is not a time: " + e.getMessage(), e);
        }
    }
}
