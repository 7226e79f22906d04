package gavel.protocol.bid;

import gavel.crypto.group.Element;
import gavel.crypto.tdh2.Ciphertext;
import gavel.crypto.tdh2.Tdh2;
import gavel.protocol.Money;
import java.nio.ByteBuffer;
import java.util.Optional;

/** The plaintext of a reserve: the cents, then 16 zero bytes that a wrong key or a garbage body destroys. */
public final class Amounts {
    public static final int SIZE = 24;

    /** In place of the cents, where there are none. */
    public static final long UNOPENABLE = -1;

    private Amounts() {}

    public static byte[] encode(Money amount) {
        return ByteBuffer.allocate(SIZE).putLong(amount.cents()).array();
    }

    /** The cents in an unmasked body, or {@link #UNOPENABLE}. */
    public static long decode(byte[] plaintext) {
        ByteBuffer in = ByteBuffer.wrap(plaintext);
        boolean sound =
                plaintext.length == SIZE && Money.inRange(in.getLong(0)) && (in.getLong(8) | in.getLong(16)) == 0;
        return sound ? in.getLong(0) : UNOPENABLE;
    }

    /** The cents in a reserve, given its K. */
    public static long open(Ciphertext sealed, Element k) {
        return decode(Tdh2.unmask(sealed.u(), k, sealed.body()));
    }

    /** What {@link #decode} returned, as money. */
    public static Optional<Money> money(long cents) {
        return cents == UNOPENABLE ? Optional.empty() : Optional.of(new Money(cents));
    }
}
