package gavel.crypto.sodium;

import gavel.crypto.group.Scalar;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;

/** ZIP-215 verification from libsodium's parts: any encodings of points, s below L, and 8sB = 8R + 8kA. */
public final class SodiumZip215 {
    private SodiumZip215() {}

    public static boolean verify(byte[] key, byte[] message, byte[] signature) {
        // libsodium's own rule is stricter, so whatever it accepts is valid.
        if (Sodium.VERIFY.call(signature, message, (long) message.length, key) == 0) {
            return true;
        }
        byte[] r = Arrays.copyOf(signature, 32);
        byte[] r8 = timesEight(r);
        byte[] key8 = timesEight(key);
        if (r8 == null || key8 == null || !Scalar.isCanonical(signature, 32)) {
            return false;
        }
        // A multiplication refuses the identity as its input, and then leaves its output as it was.
        byte[] left = identity();
        Sodium.EDWARDS_MULTIPLY_BASE.call(
                left, Scalar.read(signature, 32).multiply(Scalar.of(8)).bytes());
        byte[] right = identity();
        Sodium.EDWARDS_MULTIPLY.call(right, challenge(r, key, message).bytes(), key8);
        Sodium.EDWARDS_ADD.call(right, right, r8);
        return Arrays.equals(left, right);
    }

    private static byte[] timesEight(byte[] point) {
        byte[] result = point.clone();
        for (int i = 0; i < 3; i++) {
            if (Sodium.EDWARDS_ADD.call(result, result, result) != 0) {
                return null;
            }
        }
        return result;
    }

    private static byte[] identity() {
        return Scalar.ONE.bytes();
    }

    private static Scalar challenge(byte[] r, byte[] key, byte[] message) {
        try {
            MessageDigest sha = MessageDigest.getInstance("SHA-512");
            sha.update(r);
            sha.update(key);
            return Scalar.reduce(sha.digest(message));
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-512", e);
        }
    }
}
