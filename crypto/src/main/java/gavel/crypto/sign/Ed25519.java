package gavel.crypto.sign;

import gavel.crypto.group.Edwards25519;
import gavel.crypto.group.Element;
import gavel.crypto.group.Scalar;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** RFC 8032's signing and ZIP-215's verification, in batches. */
final class Ed25519 {
    static final Ed25519 STANDARD = new Ed25519(Edwards25519.standard());

    private static final int HALF = Element.SIZE;

    /** What a seed expands to. */
    record Secret(Scalar a, byte[] prefix, VerifyingKey key) {
        @Override
        public String toString() {
            return "Secret[for " + key + "]";
        }
    }

    record Claim(VerifyingKey key, byte[] message, Signature signature) {}

    private final Edwards25519 curve;

    Ed25519(Edwards25519 curve) {
        this.curve = curve;
    }

    Secret expand(byte[] seed) {
        byte[] hash = sha512().digest(seed);
        hash[0] &= (byte) 0xf8;
        hash[HALF - 1] = (byte) ((hash[HALF - 1] & 0x7f) | 0x40);
        Scalar a = Scalar.reduce(Arrays.copyOf(hash, HALF));
        VerifyingKey key = VerifyingKey.fromBytes(curve.multiplyBase(List.of(a)));
        return new Secret(a, Arrays.copyOfRange(hash, HALF, 2 * HALF), key);
    }

    List<Signature> sign(List<Secret> secrets, List<byte[]> messages) {
        MessageDigest sha = sha512();
        List<Scalar> nonces = new ArrayList<>(secrets.size());
        for (int i = 0; i < secrets.size(); i++) {
            sha.update(secrets.get(i).prefix);
            nonces.add(Scalar.reduce(sha.digest(messages.get(i))));
        }
        byte[] commitments = curve.multiplyBase(nonces);
        List<Signature> signatures = new ArrayList<>(secrets.size());
        byte[] signature = new byte[Signature.SIZE];
        for (int i = 0; i < secrets.size(); i++) {
            Secret secret = secrets.get(i);
            System.arraycopy(commitments, i * HALF, signature, 0, HALF);
            Scalar k = challenge(sha, signature, secret.key, messages.get(i));
            nonces.get(i).add(k.multiply(secret.a)).write(signature, HALF);
            signatures.add(Signature.fromBytes(signature));
        }
        return signatures;
    }

    BitSet verify(List<Claim> claims, boolean frequentKeys) {
        int count = claims.size();
        MessageDigest sha = sha512();
        byte[] points = new byte[2 * count * HALF];
        Map<VerifyingKey, Integer> keys = HashMap.newHashMap(count);
        int[] keyOf = new int[count];
        List<Scalar> k = new ArrayList<>(count);
        List<Scalar> s = new ArrayList<>(count);
        BitSet canonical = new BitSet(count);
        for (int i = 0; i < count; i++) {
            Claim claim = claims.get(i);
            byte[] signature = claim.signature.bytes();
            System.arraycopy(signature, 0, points, i * HALF, HALF);
            keyOf[i] = keys.computeIfAbsent(claim.key, _ -> keys.size());
            claim.key.write(points, (count + keyOf[i]) * HALF);
            k.add(challenge(sha, signature, claim.key, claim.message));
            canonical.set(i, Scalar.isCanonical(signature, HALF));
            s.add(canonical.get(i) ? Scalar.read(signature, HALF) : Scalar.ZERO);
        }
        var parsed = new Edwards25519.Claims(Arrays.copyOf(points, (count + keys.size()) * HALF), keyOf, k, s);
        BitSet valid = frequentKeys ? curve.verifyFrequent(parsed) : curve.verify(parsed);
        valid.and(canonical);
        return valid;
    }

    private static Scalar challenge(MessageDigest sha, byte[] signature, VerifyingKey key, byte[] message) {
        sha.update(signature, 0, HALF);
        sha.update(key.bytes());
        return Scalar.reduce(sha.digest(message));
    }

    private static MessageDigest sha512() {
        try {
            return MessageDigest.getInstance("SHA-512");
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-512", e);
        }
    }
}
