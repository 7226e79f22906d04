package gavel.client.clock;

import gavel.sheet.Texts;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Between text, instants and the cluster's nanoseconds since 1970. */
public final class Times {
    private static final Pattern ZONED =
            Pattern.compile("([0-9]{4}-[0-9]{2}-[0-9]{2})[T ]([0-9]{2}:[0-9]{2}(?::[0-9]{2}(?:\\.[0-9]+)?)?) ?(\\S*)");

    private Times() {}

    public static long nowNs() {
        return toNs(Instant.now());
    }

    public static long toNs(Instant instant) {
        return ChronoUnit.NANOS.between(Instant.EPOCH, instant);
    }

    /** Reads a date and a time with a zone or an offset. Throws an IllegalArgumentException that quotes the text. */
    public static OffsetDateTime parse(String text) {
        Matcher parts = ZONED.matcher(text.strip());
        if (!parts.matches() || parts.group(3).isEmpty()) {
            throw new IllegalArgumentException(
                    Texts.quote(text)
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
            return local.atOffset(offsets.getFirst());
        } catch (DateTimeException e) {
            throw new IllegalArgumentException(Texts.quote(text) + " is not a time: " + e.getMessage(), e);
        }
    }

    public static Instant instant(long timeNs) {
        return Instant.EPOCH.plusNanos(timeNs);
    }
}
