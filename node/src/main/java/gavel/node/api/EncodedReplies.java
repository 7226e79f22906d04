package gavel.node.api;

import gavel.node.net.Incoming.SharedBody;
import gavel.wire.Digest;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.function.Supplier;

/** The encodings of a large reply that never changes, kept for the few auctions that everybody asks about. */
final class EncodedReplies {
    private static final int KEPT = 8;

    private record Key(Digest auction, boolean wire) {}

    private final LinkedHashMap<Key, SharedBody> recent = new LinkedHashMap<>(KEPT, 1, true);

    /** Returns false, and sends nothing, if there is no value. */
    synchronized boolean reply(Request request, Digest auction, Supplier<Optional<?>> value) {
        Key key = new Key(auction, request.wantsWire());
        Optional<SharedBody> body = Optional.ofNullable(recent.get(key))
                .or(() -> value.get().map(request::encode).map(SharedBody::new));
        body.ifPresent(encoded -> {
            recent.put(key, encoded);
            request.replyShared(encoded);
        });
        if (recent.size() > KEPT) {
            recent.pollFirstEntry();
        }
        return body.isPresent();
    }
}
