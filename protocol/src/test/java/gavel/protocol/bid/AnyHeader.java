package gavel.protocol.bid;

import gavel.crypto.sign.VerifyingKey;
import gavel.wire.Digest;
import java.nio.ByteBuffer;

/** Writes a header in any form that a release has taken, which {@link Sealer} no longer does. */
public final class AnyHeader {
    private AnyHeader() {}

    /**
     * Writes the bytes up to {@link Entries#U_AT}.
     *
     * @param unsealed it is a withdrawal or an affirmation
     * @param names a line with its salt and mark, a slot, or zero
     * @param revision a date from {@link Revision#LEAST} on, and below that a count or 0
     */
    public static void put(
            ByteBuffer out,
            boolean unsealed,
            int lot,
            VerifyingKey key,
            long depositCents,
            Digest names,
            long revision) {
        boolean dated = revision >= Revision.LEAST;
        if (dated) {
            out.putInt((unsealed ? 3 : 2) << 30 | (int) (revision >>> 10)).putChar((char) lot);
        } else {
            out.put((byte) (revision == 0 ? 1 : 2))
                    .put((byte) (unsealed ? 2 : 1))
                    .putInt((int) revision << 16 | lot);
        }
        out.put(key.bytes())
                .putLong(dated ? revision << 54 | depositCents : depositCents)
                .put(names.bytes());
    }
}
