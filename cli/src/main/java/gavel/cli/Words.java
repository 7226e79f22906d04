package gavel.cli;

import gavel.client.clock.Times;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.market.Capacity;
import gavel.protocol.market.MarketRules;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** Counts, sums and times as people read them. */
public final class Words {
    private static final DateTimeFormatter TIME = DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ssxxx");
    private static final DateTimeFormatter STAMP = DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSSSSSxxx");

    private Words() {}

    public static String count(long count, String noun) {
        return count + " " + noun + (count == 1 ? "" : "s");
    }

    /** Not a {@link Money}: a sum over many accounts may be more than one can hold. */
    public static String sum(Stream<Money> amounts) {
        return amounts.map(amount -> BigDecimal.valueOf(amount.cents(), 2))
                .reduce(BigDecimal.valueOf(0, 2), BigDecimal::add)
                .toPlainString();
    }

    /** What a listing offers and on which rules, unless it is a plain one. */
    public static Optional<String> market(Listing listing, Capacity capacity) {
        long offeredMw = listing.lots(capacity).stream()
                .mapToLong(Listing.Lot::offeredMw)
                .sum();
        MarketRules rules = listing.market();
        if (!listing.hasDivisibleLots() && rules.equals(MarketRules.DEFAULT)) {
            return Optional.empty();
        }
        return Optional.of("%sTies: %s. Collateral: %s.%s"
                .formatted(
                        !listing.hasDivisibleLots() ? "" : "It lists " + offeredMw + " MW, at prices for each MWh. ",
                        rules.ties().name().toLowerCase(Locale.ROOT),
                        rules.collateral().name().toLowerCase(Locale.ROOT),
                        listing.isConfidential() ? " Its rows are confidential." : ""));
    }

    /** To the second, in this machine's zone, with its offset. */
    public static String time(long timeNs) {
        return TIME.format(Times.instant(timeNs).atZone(ZoneId.systemDefault()));
    }

    /** The same to the microsecond. */
    public static String stamp(long timeNs) {
        return STAMP.format(Times.instant(timeNs).atZone(ZoneId.systemDefault()));
    }

    public static String span(Duration span) {
        return span.toHours() > 0
                ? "%d h %02d min".formatted(span.toHours(), span.toMinutesPart())
                : "%d min %02d s".formatted(span.toMinutes(), span.toSecondsPart());
    }
}
