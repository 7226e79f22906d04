package gavel.cli.desk;

import io.vertx.ext.web.RoutingContext;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Optional;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Encrypts what the desk and its page say to each other. Any user can take the port of a desk that has stopped, and a page cannot
 * check a connection before it uses it. The other end is {@code web/src/desk/cipher.ts}. Thread-safe.
 */
final class PageCipher {
    private static final int KEY_BYTES = 32;
    private static final int NONCE_BYTES = 12;
    private static final int TAG_BITS = 128;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** The page shows it in place of the token. It gives away neither that nor the key. */
    final String pass;

    private final SecretKeySpec key;

    PageCipher(String token) {
        try {
            byte[] secret =
                    MessageDigest.getInstance("SHA-512").digest(("page " + token).getBytes(StandardCharsets.UTF_8));
            key = new SecretKeySpec(secret, 0, KEY_BYTES, "AES");
            pass = HexFormat.of().formatHex(secret, KEY_BYTES, secret.length);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Present if the call is the page's. */
    static Optional<PageCipher> of(RoutingContext http) {
        return Optional.ofNullable(http.get(PageCipher.class.getName()));
    }

    void useFor(RoutingContext http) {
        http.put(PageCipher.class.getName(), this);
    }

    byte[] decryptRequest(byte[] body) {
        try {
            return cipher(Cipher.DECRYPT_MODE, body, "request").doFinal(body, NONCE_BYTES, body.length - NONCE_BYTES);
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException("the request is not encrypted for this desk", e);
        }
    }

    byte[] encryptAnswer(byte[] body) {
        byte[] nonce = new byte[NONCE_BYTES];
        RANDOM.nextBytes(nonce);
        try {
            byte[] encrypted = cipher(Cipher.ENCRYPT_MODE, nonce, "answer").doFinal(body);
            return ByteBuffer.allocate(NONCE_BYTES + encrypted.length)
                    .put(nonce)
                    .put(encrypted)
                    .array();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /** The direction keeps a request from being sent back as its answer. */
    private Cipher cipher(int mode, byte[] nonceFirst, String direction) throws GeneralSecurityException {
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        cipher.init(mode, key, new GCMParameterSpec(TAG_BITS, nonceFirst, 0, NONCE_BYTES));
        cipher.updateAAD(direction.getBytes(StandardCharsets.UTF_8));
        return cipher;
    }
}
