package gavel.client.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Optional;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * One end's key for the datagrams that go beside one connection of {@link Frames}. A datagram is the validator's pass, the
 * connection's token, a count, and one frame under AES-GCM. For one thread at a time.
 */
public final class DatagramKey {
    /** A receipt of 14 acks is longer than Ethernet's packets, so a reply may take two fragments. */
    public static final int MOST_REPLY_BYTES = 2_800;

    /** Two entries. A probe is as long, so that its echo is under three times what it cost. */
    public static final int MOST_BODY_BYTES = 1_024;

    static final int TOKEN_AT = Integer.BYTES;
    static final int HEAD_BYTES = TOKEN_AT + 2 * Long.BYTES;

    private static final int TAG_BYTES = 16;
    private static final int SECRET_BYTES = Long.BYTES + 16;
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final ThreadLocal<Cipher> CIPHER = ThreadLocal.withInitial(DatagramKey::cipher);

    private final byte[] secret;
    private final SecretKeySpec key;

    /** 0 for the client, and 1 for the validator. */
    private final int end;

    private long sealed;
    private long opened;

    private DatagramKey(byte[] secret, int end) {
        this.secret = secret;
        this.key = new SecretKeySpec(secret, Long.BYTES, SECRET_BYTES - Long.BYTES, "AES");
        this.end = end;
    }

    public static DatagramKey forClient() {
        byte[] secret = new byte[SECRET_BYTES];
        RANDOM.nextBytes(secret);
        return new DatagramKey(secret, 0);
    }

    /** The other end of a client's {@link #offer}. */
    public static DatagramKey forValidator(String offer) throws ProtocolException {
        if (offer.length() != 2 * SECRET_BYTES || !offer.chars().allMatch(HexFormat::isHexDigit)) {
            throw new ProtocolException("a key for datagrams is malformed");
        }
        return new DatagramKey(HexFormat.of().parseHex(offer), 1);
    }

    /** It is secret, and goes inside TLS. */
    public String offer() {
        return HexFormat.of().formatHex(secret);
    }

    public long token() {
        return ByteBuffer.wrap(secret).getLong();
    }

    public byte[] seal(int pass, byte[] head, byte[] body) {
        int frameBytes = head.length + body.length;
        byte[] datagram = ByteBuffer.allocate(HEAD_BYTES + frameBytes + TAG_BYTES)
                .putInt(pass)
                .putLong(token())
                .putLong(++sealed)
                .put(head)
                .put(body)
                .array();
        try {
            var _ = begin(Cipher.ENCRYPT_MODE, end, sealed)
                    .doFinal(datagram, HEAD_BYTES, frameBytes, datagram, HEAD_BYTES);
            return datagram;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Empty unless the other end sealed it, and later than any that was opened before. */
    public Optional<ByteBuf> open(byte[] datagram) {
        long count = datagram.length < HEAD_BYTES + TAG_BYTES
                ? 0
                : ByteBuffer.wrap(datagram).getLong(TOKEN_AT + Long.BYTES);
        if (count <= opened) {
            return Optional.empty();
        }
        try {
            byte[] frame = begin(Cipher.DECRYPT_MODE, 1 - end, count)
                    .doFinal(datagram, HEAD_BYTES, datagram.length - HEAD_BYTES);
            opened = count;
            return Optional.of(Unpooled.wrappedBuffer(frame));
        } catch (AEADBadTagException _) {
            return Optional.empty();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private Cipher begin(int mode, int sender, long count) throws GeneralSecurityException {
        byte[] nonce = ByteBuffer.allocate(12).putInt(sender).putLong(count).array();
        Cipher cipher = CIPHER.get();
        cipher.init(mode, key, new GCMParameterSpec(8 * TAG_BYTES, nonce));
        return cipher;
    }

    private static Cipher cipher() {
        try {
            return Cipher.getInstance("AES/GCM/NoPadding");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
