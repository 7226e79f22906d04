package gavel.node.port;

import gavel.protocol.api.Urls;
import io.vertx.ext.web.MIMEHeader;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Chooses between a reply's two encodings by the request's Accept header, as RFC 9110 weighs it. */
final class Accept {
    private Accept() {}

    /** Whether the binary type is named, and outweighs JSON. Of two that are named with one weight, the first wins. */
    static boolean prefersWire(RoutingContext http) {
        // Gavel's own clients send just this, with every bid.
        if (Urls.WIRE_TYPE.equals(http.request().getHeader("accept"))) {
            return true;
        }
        List<MIMEHeader> accepted = http.parsedHeaders().accept();
        return named(accepted, Urls.WIRE_TYPE)
                .filter(wire -> wire.weight() > 0)
                .filter(wire -> named(accepted, "application/json")
                        .map(json -> wire.weight() > json.weight()
                                || (wire.weight() == json.weight() && accepted.indexOf(wire) < accepted.indexOf(json)))
                        .orElseGet(() -> wire.weight() >= wildcardWeight(accepted)))
                .isPresent();
    }

    private static float wildcardWeight(List<MIMEHeader> accepted) {
        return Stream.of("application/*", "*/*")
                .flatMap(range -> named(accepted, range).stream())
                .map(MIMEHeader::weight)
                .findFirst()
                .orElse(0f);
    }

    private static Optional<MIMEHeader> named(List<MIMEHeader> accepted, String type) {
        return accepted.stream()
                .filter(header -> header.value().strip().equalsIgnoreCase(type))
                .findFirst();
    }
}
