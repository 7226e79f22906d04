package gavel.cli.daily;

import gavel.protocol.ledger.Ledger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.LongStream;

/**
 * When auctions are listed and close.
 *
 * @param every a day keeps the time on the clock, even when that changes. Anything shorter is for practice
 * @param listFrom how long before its close an auction is listed
 * @param listUntil any nearer the close, traders would have too little time, so a person must decide
 */
public record Timetable(LocalDateTime firstClose, ZoneId zone, Duration every, Duration listFrom, Duration listUntil) {
    public static final Duration DAY = Duration.ofDays(1);

    private static final Duration SHORTEST = Duration.ofSeconds(10);
    private static final DateTimeFormatter WITH_TIME = DateTimeFormatter.ofPattern("uuuu-MM-dd-HHmmss", Locale.ROOT);

    /** One auction, which is named for its close. */
    record Day(String name, Instant close) {}

    public Timetable {
        if (every.compareTo(SHORTEST) < 0 || every.compareTo(DAY) > 0) {
            throw new IllegalArgumentException("--every is from 10s to 24h");
        }
        if (listUntil.compareTo(listFrom) >= 0) {
            throw new IllegalArgumentException("--list-from must be longer before the close than --list-until");
        }
        if (listFrom.compareTo(every.multipliedBy(Ledger.MAX_UNSETTLED - 1)) > 0) {
            throw new IllegalArgumentException("with that --list-from, more than " + Ledger.MAX_UNSETTLED
                    + " auctions would be unsettled at once");
        }
    }

    Day day(long number) {
        if (every.equals(DAY)) {
            LocalDateTime close = firstClose.plusDays(number);
            return new Day(close.toLocalDate().toString(), close.atZone(zone).toInstant());
        }
        ZonedDateTime close = firstClose.atZone(zone).plus(every.multipliedBy(number));
        // With the first day's offset, since an hour that happens twice would repeat names.
        return new Day(
                WITH_TIME.format(
                        close.withZoneSameInstant(firstClose.atZone(zone).getOffset())),
                close.toInstant());
    }

    /** The last day that has closed, and the later ones whose time to be listed has come. */
    List<Day> due(Instant now) {
        long number = Math.max(0, Duration.between(day(0).close(), now).dividedBy(every) - 1);
        while (!day(number + 1).close().isAfter(now)) {
            number++;
        }
        return LongStream.iterate(number, it -> it + 1)
                .mapToObj(this::day)
                .takeWhile(day -> !day.close().minus(listFrom).isAfter(now))
                .toList();
    }

    boolean isTooLate(Day day, Instant now) {
        return !now.isBefore(day.close().minus(listUntil));
    }

    /** The usual time, or on short days a part of one. */
    Duration pace(Duration usual, int inADay) {
        return Collections.min(List.of(usual, every.dividedBy(inADay)));
    }
}
