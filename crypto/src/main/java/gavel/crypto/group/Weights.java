package gavel.crypto.group;

import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** Signed 128-bit weights that fold many equations into one. They come from AES-256 in counter mode. */
public final class Weights {
    private static final int WEIGHT_BYTES = 16;
    private static final ThreadLocal<Cipher> SECRET = ThreadLocal.withInitial(() -> {
        byte[] key = new byte[32];
        new SecureRandom().nextBytes(key);
        return stream(key);
    });

    private Weights() {}

    /** Weights that nobody can predict. A check gives the same answer whichever are drawn, so replays still agree. */
    public static List<Scalar> secret(int count) {
        return draw(SECRET.get(), count);
    }

    /** The weights that a 32-byte seed fixes, for proofs: the key stream from a zero counter, read little-endian. */
    public static List<Scalar> derive(byte[] seed, int count) {
        return draw(stream(seed), count);
    }

    /**
     * Weights of 63 bits, for a secret seed alone, in a list that may be added to. A sum gives each vector lane one
     * window of 128 bits, and a lane skips zero digits. So every other weight is moved up by 64 bits, and each lane has
     * only half of the points to add.
     */
    public static List<Scalar> deriveShort(byte[] seed, int count) {
        byte[] bytes = stream(seed).update(new byte[(count + 1) * Long.BYTES]);
        List<Scalar> weights = new ArrayList<>(count);
        for (int i = 0; i < count; i++) {
            long weight = LittleEndian.get(bytes, i * Long.BYTES) >>> 1;
            weights.add(i % 2 == 0 ? Scalar.of128(weight, 0) : Scalar.of128(0, weight));
        }
        return weights;
    }

    private static List<Scalar> draw(Cipher stream, int count) {
        List<Scalar> weights = new ArrayList<>(count);
        if (count > 0) {
            byte[] bytes = stream.update(new byte[count * WEIGHT_BYTES]);
            for (int at = 0; at < bytes.length; at += WEIGHT_BYTES) {
                weights.add(Scalar.of128(LittleEndian.get(bytes, at), LittleEndian.get(bytes, at + Long.BYTES)));
            }
        }
        return weights;
    }

    private static Cipher stream(byte[] key) {
        if (key.length != 32) {
            throw new IllegalArgumentException("a seed is 32 bytes, not " + key.length);
        }
        try {
            Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
            cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key, "AES"), new IvParameterSpec(new byte[16]));
            return cipher;
        } catch (GeneralSecurityException e) {
            throw new AssertionError("every JDK has AES", e);
        }
    }
}
