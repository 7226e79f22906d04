package gavel.protocol.bid;

import gavel.protocol.Money;
import gavel.wire.Digest;
import java.nio.ByteBuffer;

/**
 * What a bid hides. Its plaintext ends in 16 zero bytes, which a wrong key or a garbage body destroys. All 16 are needed
 * so that nobody can find two keys that open one body.
 *
 * @param cents {@link Amounts#UNOPENABLE} only in {@link #NONE}
 * @param megawatts 0 in a bid for a whole lot
 */
public record Content(long cents, int megawatts) {
    public static final int SIZE = 32;

    /** Of a withdrawal, or of a body that does not open. */
    public static final Content NONE = new Content(Amounts.UNOPENABLE, 0);

    public Content {
        if (megawatts < 0) {
            throw new IllegalArgumentException("a quantity cannot be negative");
        }
    }

    public static Content decode(byte[] plaintext) {
        return decode(Digest.read(plaintext, 0));
    }

    /** Of 32 bytes that are held as four words. */
    public static Content decode(Digest plaintext) {
        long cents = plaintext.w0();
        long megawatts = plaintext.w1();
        boolean sound = Money.inRange(cents)
                && megawatts >= 0
                && megawatts <= Integer.MAX_VALUE
                && plaintext.w2() == 0
                && plaintext.w3() == 0;
        return sound ? new Content(cents, (int) megawatts) : NONE;
    }

    public boolean isOpen() {
        return cents != Amounts.UNOPENABLE;
    }

    public byte[] encode() {
        return ByteBuffer.allocate(SIZE).putLong(cents).putLong(megawatts).array();
    }
}
