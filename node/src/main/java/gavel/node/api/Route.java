package gavel.node.api;

import io.vertx.core.http.HttpMethod;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** @param segments the parts of the path between its slashes. One that begins with a colon names a parameter */
record Route(HttpMethod method, List<String> segments, Access.Audience audience, Consumer<Request> handler) {
    Route(HttpMethod method, String path, Consumer<Request> handler) {
        this(method, List.of(path.split("/")), Access.Audience.EXCHANGE, handler);
    }

    Route openTo(Access.Audience wider) {
        return new Route(method, segments, wider, handler);
    }

    String path() {
        return String.join("/", segments);
    }

    /** The parameters of the path, if the request is for this route. Frames do not escape a path, so nothing is decoded. */
    Optional<Map<String, String>> match(HttpMethod asked, String address) {
        if (!asked.equals(method)) {
            return Optional.empty();
        }
        int query = address.indexOf('?');
        int end = query < 0 ? address.length() : query;
        Map<String, String> parameters = new HashMap<>(4);
        int from = 0;
        for (String segment : segments) {
            if (from > end) {
                return Optional.empty();
            }
            int slash = address.indexOf('/', from, end);
            int to = slash < 0 ? end : slash;
            if (segment.startsWith(":") && to > from) {
                parameters.put(segment.substring(1), address.substring(from, to));
            } else if (to - from != segment.length() || !address.startsWith(segment, from)) {
                return Optional.empty();
            }
            from = to + 1;
        }
        return from > end ? Optional.of(parameters) : Optional.empty();
    }
}
