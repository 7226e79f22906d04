package gavel.node.port;

import gavel.protocol.api.Urls;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses between a reply's two encodings by the request's Accept header, as RFC 9110 weighs it. Vert.x's parser would keep
 * objects for every range of every such header, for as long as the request lasts.
 */
final class Accept {
    private static final Pattern WEIGHT = Pattern.compile("; *q=([01](?:\\.[0-9]{0,3})?)");

    private record Range(int place, float weight) {}

    private Accept() {}

    /** Whether the binary type is named, and outweighs JSON. Of two that are named with one weight, the first wins. */
    static boolean prefersWire(@Nullable String header) {
        // Gavel's own clients send just this, with every bid.
        if (header == null || header.equals(Urls.WIRE_TYPE)) {
            return header != null;
        }
        String[] ranges = header.toLowerCase(Locale.ROOT).split(",", -1);
        return named(ranges, Urls.WIRE_TYPE)
                .filter(wire -> wire.weight() > 0)
                .filter(wire -> named(ranges, "application/json")
                        .or(() -> named(ranges, "application/*")
                                .or(() -> named(ranges, "*/*"))
                                .map(any -> new Range(ranges.length, any.weight())))
                        .filter(json -> json.weight() > wire.weight()
                                || (json.weight() == wire.weight() && json.place() < wire.place()))
                        .isEmpty())
                .isPresent();
    }

    private static Optional<Range> named(String[] ranges, String type) {
        return IntStream.range(0, ranges.length)
                .filter(place -> ranges[place].split(";", 2)[0].strip().equals(type))
                .mapToObj(place -> {
                    Matcher weight = WEIGHT.matcher(ranges[place]);
                    return new Range(place, weight.find() ? Float.parseFloat(weight.group(1)) : 1);
                })
                .findFirst();
    }
}
