package gavel.node.api;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** An address's decoded query. It takes many times its text, so no request keeps it, and each thread only its latest. */
final class Query {
    private static final ThreadLocal<Query> LATEST = ThreadLocal.withInitial(() -> new Query(""));

    private final String address;
    private final Map<String, String> values = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

    private Query(String address) {
        this.address = address;
        new QueryStringDecoder(address).parameters().forEach((name, all) -> values.putIfAbsent(name, all.getFirst()));
    }

    static Query of(String address) {
        if (!LATEST.get().address.equals(address)) {
            LATEST.set(new Query(address));
        }
        return LATEST.get();
    }

    /** The first value with this name, whatever its case. */
    Optional<String> get(String name) {
        return Optional.ofNullable(values.get(name));
    }
}
