package gavel.client.iec;

import gavel.protocol.Listing;
import gavel.protocol.market.Product;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a point of a document is about: power from one area to another for some time. It gives the lot its name, so every party
 * finds the same lot with no table between them.
 */
record Flow(String from, String to, Interval time) {
    private static final Pattern BORDER = Pattern.compile("(" + Parties.EIC + ")>(" + Parties.EIC + ")");
    private static final DateTimeFormatter START =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmm'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

    /** Empty unless the lot is sold by the megawatt, from a whole minute on, and its border is two EICs. */
    static Optional<Flow> of(Listing.Lot lot) {
        return lot.product().filter(_ -> lot.isDivisible()).flatMap(product -> {
            Matcher areas = BORDER.matcher(product.border().orElse(""));
            return product.deliveryStart()
                    .map(OffsetDateTime::parse)
                    .filter(start -> start.getSecond() == 0 && areas.matches())
                    .map(start -> new Flow(
                            areas.group(1),
                            areas.group(2),
                            new Interval(
                                    start.toInstant(),
                                    start.plusMinutes(product.minutes()).toInstant())));
        });
    }

    /** From the first start to the last end, in a listing that has such lots. */
    static Interval span(Listing listing) {
        return listing.lots().stream()
                .flatMap(lot -> of(lot).stream())
                .map(Flow::time)
                .reduce(Interval::spanning)
                .orElseThrow();
    }

    static boolean isBorder(String text) {
        return BORDER.matcher(text).matches();
    }

    String border() {
        return from + ">" + to;
    }

    String lot() {
        return from + "_" + to + "_" + START.format(time.start()) + "_" + time.minutes();
    }

    Product offering(int mw, Optional<String> contract) {
        return new Product(
                Optional.of(mw),
                Math.toIntExact(time.minutes()),
                Optional.of(time.start().atOffset(ZoneOffset.UTC).toString()),
                Optional.of(border()),
                Optional.empty(),
                contract);
    }
}
