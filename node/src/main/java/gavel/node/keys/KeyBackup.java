package gavel.node.keys;

import gavel.protocol.file.Drafts;
import gavel.protocol.file.FileFormat;
import gavel.protocol.file.Json;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.List;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.crypto.generators.Argon2BytesGenerator;
import org.bouncycastle.crypto.params.Argon2Parameters;

/** A key folder in one file, under AES-256-GCM with a key from a passphrase by Argon2id (RFC 9106's second choice). */
public record KeyBackup(byte[] salt, byte[] sealed) {
    public static final FileFormat<KeyBackup> FORMAT = new FileFormat<>("key-backup", 1, KeyBackup.class, true);
    public static final int MIN_PASSPHRASE_CHARS = 12;
    private static final int SALT_BYTES = 16;

    record Content(KeyFolder.Identity identity, List<KeyFolder.Share> shares) {}

    public static KeyBackup of(KeyFolder keys, char[] passphrase) {
        if (passphrase.length < MIN_PASSPHRASE_CHARS) {
            throw new IllegalArgumentException("a passphrase has at least " + MIN_PASSPHRASE_CHARS + " characters");
        }
        byte[] salt = new byte[SALT_BYTES];
        new SecureRandom().nextBytes(salt);
        byte[] content = Json.encode(new Content(keys.identity(), keys.shares()));
        return new KeyBackup(salt, crypt(Cipher.ENCRYPT_MODE, passphrase, salt, content));
    }

    /** Adds to the folder whatever it lacks. A folder that holds another identity is refused. */
    public KeyFolder restore(Path folder, char[] passphrase) {
        Content content = Json.decode(Content.class, unseal(passphrase));
        Drafts.removeAbandoned(folder);
        KeyFolder keys =
                KeyFolder.exists(folder) ? KeyFolder.open(folder) : KeyFolder.create(folder, content.identity());
        if (!keys.identity()
                .signing()
                .publicKey()
                .equals(content.identity().signing().publicKey())) {
            throw new IllegalArgumentException(folder + " holds another identity; restore into an empty folder");
        }
        for (KeyFolder.Share share : content.shares()) {
            // Shard 0 had its genesis in the ceremony, so an empty data folder there can only be a lost one.
            keys.markGenesis(share.cluster().cluster(), 0);
            keys.add(share);
        }
        return keys;
    }

    /** Releases up to 4.0.0 took a file's byte order mark for the start of its passphrase. */
    private byte[] unseal(char[] passphrase) {
        try {
            return crypt(Cipher.DECRYPT_MODE, passphrase, salt, sealed);
        } catch (IllegalArgumentException _) {
            return crypt(Cipher.DECRYPT_MODE, ("\uFEFF" + String.valueOf(passphrase)).toCharArray(), salt, sealed);
        }
    }

    private static byte[] crypt(int mode, char[] passphrase, byte[] salt, byte[] input) {
        Argon2BytesGenerator argon = new Argon2BytesGenerator();
        argon.init(new Argon2Parameters.Builder(Argon2Parameters.ARGON2_id)
                .withSalt(salt)
                .withIterations(3)
                .withMemoryAsKB(64 << 10)
                .withParallelism(4)
                .build());
        // The salt is new each time, so the nonce can come with the key.
        byte[] keyAndNonce = new byte[32 + 12];
        argon.generateBytes(passphrase, keyAndNonce);
        try {
            Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
            cipher.init(
                    mode, new SecretKeySpec(keyAndNonce, 0, 32, "AES"), new GCMParameterSpec(128, keyAndNonce, 32, 12));
            return cipher.doFinal(input);
        } catch (AEADBadTagException e) {
            throw new IllegalArgumentException("the passphrase is wrong, or the backup is damaged", e);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JDK lacks AES-GCM", e);
        }
    }
}
