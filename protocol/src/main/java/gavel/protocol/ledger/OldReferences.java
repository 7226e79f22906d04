package gavel.protocol.ledger;

import gavel.wire.Bytes;
import gavel.wire.Domain;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/** The references that {@link OrderMemory} no longer keeps whole. Each stays for good, as 64-bit hashes of its name and content. */
final class OldReferences {
    private static final Domain NAME = new Domain("reference-name");
    private static final int ROW_BYTES = 2 * Long.BYTES;

    private ByteBuffer rows = ByteBuffer.allocate(0);

    void add(OrderMemory.Reference reference) {
        if (rows.remaining() < ROW_BYTES) {
            rows = ByteBuffer.allocate(2 * rows.position() + ROW_BYTES).put(rows.flip());
        }
        rows.putLong(NAME.hash(reference.name()).w0())
                .putLong(reference.content().w0());
    }

    /** Whether the one of that name had the same content, if there is one. */
    Optional<Boolean> matches(OrderMemory.Reference reference) {
        long name = NAME.hash(reference.name()).w0();
        for (int at = 0; at + ROW_BYTES <= rows.position(); at += ROW_BYTES) {
            if (rows.getLong(at) == name) {
                return Optional.of(
                        rows.getLong(at + Long.BYTES) == reference.content().w0());
            }
        }
        return Optional.empty();
    }

    Bytes image() {
        return new Bytes(Arrays.copyOf(rows.array(), rows.position()));
    }

    void restore(Bytes image) {
        rows = ByteBuffer.allocate(image.array().length).put(image.array());
    }
}
