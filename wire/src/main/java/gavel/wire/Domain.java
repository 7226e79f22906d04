package gavel.wire;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * One use of SHA-256, kept apart from every other by its name. The hash is over one length byte, the ASCII text
 * "gavel1/" + name, and then the content.
 */
public final class Domain {
    private static final ThreadLocal<MessageDigest> SHA256 = ThreadLocal.withInitial(Domain::sha256);

    private final class ShortInput {
        final MessageDigest sha = sha256();
        final ByteBuffer bytes =
                ByteBuffer.allocate(prefix.length + 3 * Long.BYTES).put(prefix);
        final byte[] digest = new byte[Digest.SIZE];
    }

    private final byte[] prefix;
    private final ThreadLocal<ShortInput> shortInputs = ThreadLocal.withInitial(ShortInput::new);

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

    /** {@link #hashRaw} of the first {@code length} bytes of three big-endian words, with no array to allocate. */
    public Digest hashWords(long w0, long w1, long w2, int length) {
        ShortInput input = shortInputs.get();
        input.bytes
                .putLong(prefix.length, w0)
                .putLong(prefix.length + Long.BYTES, w1)
                .putLong(prefix.length + 2 * Long.BYTES, w2);
        input.sha.update(input.bytes.array(), 0, prefix.length + length);
        try {
            input.sha.digest(input.digest, 0, Digest.SIZE);
        } catch (DigestException e) {
            throw new AssertionError("a digest has room for itself", e);
        }
        return Digest.read(input.digest, 0);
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
