package gavel.node.api;

import gavel.node.port.SharedBody;
import gavel.wire.Digest;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.function.Supplier;

/** The encodings of a large reply that never changes, kept for the few auctions that everybody asks about. */
final class EncodedReplies {
    private static final int KEPT = 8;

    private record Key(Digest auction, boolean wire) {}

    private final LinkedHashMap<Key, SharedBody> recent = new LinkedHashMap<>(KEPT, 1, true);

    /** Returns false, and sends nothing, if the encoding is not in memory. */
    boolean replyIfKept(Request request) {
        Optional<SharedBody> body = recall(key(request));
        body.ifPresent(request::replyShared);
        return body.isPresent();
    }

    /** Returns false, and sends nothing, if there is no value. No other reader waits while it is loaded and encoded. */
    boolean reply(Request request, Supplier<Optional<?>> value) {
        if (replyIfKept(request)) {
            return true;
        }
        Optional<SharedBody> body = value.get().map(it -> encode(request, it));
        body.ifPresent(encoded -> {
            remember(key(request), encoded);
            request.replyShared(encoded);
        });
        return body.isPresent();
    }

    private static SharedBody encode(Request request, Object value) {
        try (Room room = request.room()) {
            return new SharedBody(request.encode(room, value));
        }
    }

    private static Key key(Request request) {
        return new Key(request.auction(), request.wantsWire());
    }

    private synchronized Optional<SharedBody> recall(Key key) {
        return Optional.ofNullable(recent.get(key));
    }

    private synchronized void remember(Key key, SharedBody body) {
        Optional.ofNullable(recent.put(key, body)).ifPresent(SharedBody::letGo);
        if (recent.size() > KEPT) {
            recent.pollFirstEntry().getValue().letGo();
        }
    }
}
