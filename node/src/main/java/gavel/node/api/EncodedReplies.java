package gavel.node.api;

import gavel.wire.Digest;
import java.util.LinkedHashMap;
import java.util.function.Supplier;

/** The encodings of a large reply that never changes, kept for the few auctions that everybody asks about. */
final class EncodedReplies {
    private static final int KEPT = 8;

    private record Key(Digest auction, boolean wire) {}

    private final LinkedHashMap<Key, byte[]> recent = new LinkedHashMap<>(KEPT, 1, true);

    synchronized void reply(Request request, Digest auction, Supplier<Object> value) {
        request.replyShared(
                recent.computeIfAbsent(new Key(auction, request.wantsWire()), _ -> request.encode(value.get())));
        if (recent.size() > KEPT) {
            recent.pollFirstEntry();
        }
    }
}
