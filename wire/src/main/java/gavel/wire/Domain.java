package gavel.wire;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * One use of SHA-256, kept apart from every other by its name. The hash is over one length byte, the ASCII text
 * "gavel1/" + name, and then the content.
 */
public final class Domain {
    private static final ThreadLocal<MessageDigest> SHA256 = ThreadLocal.withInitial(Domain::sha256);

    private final byte[] prefix;

    public Domain(String name) {
        prefix = ("\0gavel1/" + name).getBytes(StandardCharsets.US_ASCII);
        prefix[0] = (byte) (prefix.length - 1);
    }

    /** The hash of the values' {@link Wire} encodings, one after another. Lists must be inside a record. */
    public Digest hash(Object... values) {
        byte[] content = Wire.concat(values);
        return hashRaw(content, 0, content.length);
    }

    /** The hash of bytes as they are, for content that has one fixed layout in this domain. */
    public Digest hashRaw(byte[] content, int offset, int length) {
        MessageDigest sha = start();
        sha.update(content, offset, length);
        return Digest.read(sha.digest(), 0);
    }

    /** The bytes that come before the content. */
public byte[] prefix() {
return prefix.clone();
}

/** This thread's hasher with the prefix in it, for hot loops. Finish it before starting any other hash. */
    public MessageDigest start() {
        MessageDigest sha = SHA256.get();
        sha.reset();
        sha.update(prefix);
        return sha;
    }

    private static MessageDigest sha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }
}
