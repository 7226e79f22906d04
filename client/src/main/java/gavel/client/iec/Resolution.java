package gavel.client.iec;

import gavel.sheet.Texts;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.Period;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The resolution of a period: some minutes, or a step of the calendar, to which a change of the clocks may add or take an hour. */
final class Resolution {
    private static final Pattern DURATION = Pattern.compile(
            "P(?:(\\d{1,3})Y)?(?:(\\d{1,3})M)?(?:(\\d{1,3})D)?(?:T(?:(\\d{1,6})H)?(?:(\\d{1,6})M)?(?:(\\d{1,8})(?:\\.0{1,9})?S)?)?");

    private record OfTheCalendar(Period length, int fewestDays, int mostDays) {
        boolean canLast(long minutes) {
            return minutes >= Duration.ofDays(fewestDays).minusHours(1).toMinutes()
                    && minutes <= Duration.ofDays(mostDays).plusHours(1).toMinutes();
        }
    }

    private static final List<OfTheCalendar> CALENDAR = List.of(
            new OfTheCalendar(Period.ofDays(1), 1, 1),
            new OfTheCalendar(Period.ofDays(7), 7, 7),
            new OfTheCalendar(Period.ofMonths(1), 28, 31),
            new OfTheCalendar(Period.ofYears(1), 365, 366));

    private Resolution() {}

    /** The minutes of each step in a period of this length. */
    static long minutes(String resolution, long periodMinutes) {
        Matcher parts = DURATION.matcher(resolution);
        if (parts.matches()) {
            Period dates = Period.of(part(parts, 1), part(parts, 2), part(parts, 3));
            Duration time =
                    Duration.ofHours(part(parts, 4)).plusMinutes(part(parts, 5)).plusSeconds(part(parts, 6));
            if (dates.isZero() && !time.isZero() && time.toSecondsPart() == 0) {
                if (periodMinutes % time.toMinutes() != 0) {
                    throw new IllegalArgumentException(
                            "the period of " + periodMinutes + " minutes is not a whole number of such steps");
                }
                return time.toMinutes();
            }
            for (OfTheCalendar step : CALENDAR) {
                if (time.isZero() && step.length().equals(dates)) {
                    if (!step.canLast(periodMinutes)) {
                        throw new IllegalArgumentException(
                                "the length of such a step depends on the time zone, so give each its own Period");
                    }
                    return periodMinutes;
                }
            }
        }
        throw new IllegalArgumentException(Texts.quote(resolution) + " is not a step such as PT15M, PT60M or P1D");
    }

    /** The step of the calendar that takes just this time, if one does. */
    static Optional<Period> ofTheCalendar(Interval time) {
        return CALENDAR.stream()
                .filter(step -> step.canLast(time.minutes()))
                .map(OfTheCalendar::length)
                .filter(length -> nearestDay(time.start()).plus(length).equals(nearestDay(time.end())))
                .findFirst();
    }

    private static LocalDate nearestDay(Instant time) {
        return LocalDate.ofInstant(time.plus(Duration.ofHours(12)), ZoneOffset.UTC);
    }

    private static int part(Matcher parts, int group) {
        return parts.group(group) == null ? 0 : Integer.parseInt(parts.group(group));
    }
}
