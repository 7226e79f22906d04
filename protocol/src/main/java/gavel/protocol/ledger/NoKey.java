package gavel.protocol.ledger;

import gavel.crypto.sign.VerifyingKey;
import gavel.wire.Digest;
import gavel.wire.Domain;

/**
 * What an account has in place of a key after its revocations have {@linkplain Outcome.Crossed crossed}. It is made of
 * hashes, so nobody can sign under it, and no other rule has to know that an account can lack a key.
 */
public final class NoKey {
    private static final VerifyingKey START =
            VerifyingKey.fromBytes(new Domain("no-key").hash().bytes());

    private NoKey() {}

    /** It differs for each order, since no key may be used twice. */
    public static VerifyingKey after(Digest order) {
        return endingIn(VerifyingKey.fromBytes(order.bytes()).w3());
    }

    public static boolean is(VerifyingKey key) {
        return key.equals(endingIn(key.w3()));
    }

    private static VerifyingKey endingIn(long word) {
        return new VerifyingKey(START.w0(), START.w1(), START.w2(), word);
    }
}
