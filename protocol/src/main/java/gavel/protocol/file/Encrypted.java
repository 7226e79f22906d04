package gavel.protocol.file;

import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Optional;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.crypto.generators.Argon2BytesGenerator;
import org.bouncycastle.crypto.params.Argon2Parameters;

/** Bytes under AES-256-GCM, with a key from a passphrase by Argon2id (RFC 9106's second choice). */
public record Encrypted(byte[] salt, byte[] sealed) {
    /** It holds another of Gavel's files, whole. */
    static final FileFormat<Encrypted> FORMAT = new FileFormat<>("encrypted", 1, Encrypted.class, true);

    private static final int MIN_PASSPHRASE_CHARS = 12;
    private static final int SALT_BYTES = 16;

    public static Encrypted of(byte[] content, String passphrase) {
        if (passphrase.length() < MIN_PASSPHRASE_CHARS) {
            throw new IllegalArgumentException("a passphrase has at least " + MIN_PASSPHRASE_CHARS + " characters");
        }
        byte[] salt = new byte[SALT_BYTES];
        new SecureRandom().nextBytes(salt);
        return new Encrypted(
                salt, crypt(Cipher.ENCRYPT_MODE, passphrase, salt, content).orElseThrow());
    }

    /** Empty if the passphrase is wrong, or the bytes were changed. */
    public Optional<byte[]> open(String passphrase) {
        return crypt(Cipher.DECRYPT_MODE, passphrase, salt, sealed);
    }

    private static Optional<byte[]> crypt(int mode, String passphrase, byte[] salt, byte[] input) {
        Argon2BytesGenerator argon = new Argon2BytesGenerator();
        argon.init(new Argon2Parameters.Builder(Argon2Parameters.ARGON2_id)
                .withSalt(salt)
                .withIterations(3)
                .withMemoryAsKB(64 << 10)
                .withParallelism(4)
                .build());
        // The salt is new each time, so the nonce can come with the key.
        byte[] keyAndNonce = new byte[32 + 12];
        argon.generateBytes(passphrase.toCharArray(), keyAndNonce);
        try {
            Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
            cipher.init(
                    mode, new SecretKeySpec(keyAndNonce, 0, 32, "AES"), new GCMParameterSpec(128, keyAndNonce, 32, 12));
            return Optional.of(cipher.doFinal(input));
        } catch (AEADBadTagException _) {
            return Optional.empty();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JDK lacks AES-GCM", e);
        }
    }
}
