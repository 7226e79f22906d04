package gavel.protocol.bid;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Money;
import gavel.wire.Digest;
import java.nio.ByteBuffer;

/** Writes headers with no ciphertext behind them. */
public final class AnyHeader {
    private AnyHeader() {}

    /**
     * Writes a header of the old layout.
     *
     * @param unsealed it is a withdrawal or an affirmation
     * @param names a slot, or zero
     * @param revision a date from {@link Revision#LEAST} on, and below that a count or 0
     */
    public static void putOld(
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

    /** Of today's layout. {@code names} starts with the line, or is zero in a plain bid */
    public static void put(
            ByteBuffer out,
            boolean withdrawal,
            int lot,
            VerifyingKey key,
            long depositCents,
            Digest names,
            long revision) {
        CurrentLayout.putHeader(
                out, withdrawal, lot, revision, key, new Money(depositCents), Line.startOf(names), names.w3());
    }
}
