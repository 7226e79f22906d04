package gavel.crypto.sign;

import gavel.wire.Digest;
import java.util.List;
import java.util.random.RandomGenerator;

/** An Ed25519 private key. Signing is deterministic and takes constant time. The key never prints. */
public final class SigningKey {
    public static final int SEED_SIZE = 32;

    private final byte[] seed;
    private final Ed25519.Secret secret;

    private SigningKey(byte[] seed) {
        this.seed = seed.clone();
        secret = Ed25519.STANDARD.expand(this.seed);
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

    /** Signs each message with the key at its position. Eight cost little more than one. */
    public static List<Signature> signAll(List<SigningKey> keys, List<Digest> messages) {
        if (keys.size() != messages.size()) {
            throw new IllegalArgumentException(keys.size() + " keys cannot sign " + messages.size() + " messages");
        }
        return Ed25519.STANDARD.sign(
                keys.stream().map(key -> key.secret).toList(),
                messages.stream().map(Digest::bytes).toList());
    }

    public Signature sign(Digest message) {
        return signAll(List.of(this), List.of(message)).getFirst();
    }

    /** The secret itself, for a key file. */
    public byte[] seed() {
        return seed.clone();
    }

    public VerifyingKey verifyingKey() {
        return secret.key();
    }

    @Override
    public String toString() {
        return "SigningKey[for " + verifyingKey() + "]";
    }
}
