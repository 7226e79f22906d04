package gavel.crypto.sign;

import gavel.crypto.sodium.Sodium;
import gavel.wire.Digest;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** An Ed25519 private key. Signing is deterministic and takes constant time. The key never prints. */
public final class SigningKey {
    public static final int SEED_SIZE = 32;

    private final byte[] secret = new byte[64];
    private final VerifyingKey verifyingKey;

    private SigningKey(byte[] seed) {
        byte[] key = new byte[VerifyingKey.SIZE];
        Sodium.KEY_PAIR.call(key, secret, seed);
        verifyingKey = VerifyingKey.fromBytes(key);
    }

    public static SigningKey generate(RandomGenerator random) {
        byte[] seed = new byte[SEED_SIZE];
        random.nextBytes(seed);
        return fromSeed(seed);
    }

    public static SigningKey fromSeed(byte[] seed) {
        if (seed.length != SEED_SIZE) {
            throw new IllegalArgumentException("a signing key's seed is 32 bytes, not " + seed.length);
        }
        return new SigningKey(seed);
    }

    /** Signs each message with the key at its position. */
    public static List<Signature> signAll(List<SigningKey> keys, List<Digest> messages) {
        if (keys.size() != messages.size()) {
            throw new IllegalArgumentException(keys.size() + " keys cannot sign " + messages.size() + " messages");
        }
        return IntStream.range(0, keys.size())
                .mapToObj(i -> keys.get(i).sign(messages.get(i)))
                .toList();
    }

    public Signature sign(Digest message) {
        byte[] signature = new byte[Signature.SIZE];
        Sodium.SIGN.call(signature, MemorySegment.NULL, message.bytes(), (long) Digest.SIZE, secret);
        return Signature.fromBytes(signature);
    }

    /** The secret itself, for a key file. */
    public byte[] seed() {
        return Arrays.copyOf(secret, SEED_SIZE);
    }

    public VerifyingKey verifyingKey() {
        return verifyingKey;
    }

    @Override
    public String toString() {
        return "SigningKey[for " + verifyingKey + "]";
    }
}
