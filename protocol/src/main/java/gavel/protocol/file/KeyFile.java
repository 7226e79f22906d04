package gavel.protocol.file;

import gavel.crypto.sign.SigningKey;
import gavel.crypto.sign.VerifyingKey;
import java.nio.file.Path;

/** The file of one signing key: an account's or the exchange's. */
public record KeyFile(VerifyingKey publicKey, byte[] seed) {
    public static final FileFormat<KeyFile> FORMAT = new FileFormat<>("key", 1, KeyFile.class, true);

    public KeyFile {
        if (!SigningKey.fromSeed(seed).verifyingKey().equals(publicKey)) {
            throw new IllegalArgumentException("the secret does not match the public key");
        }
    }

    public static KeyFile of(SigningKey key) {
        return new KeyFile(key.verifyingKey(), key.seed());
    }

    public static SigningKey read(Path file) {
        return Vault.read(FORMAT, file).key();
    }

    /** Fails if the file exists. */
    public static void write(Path file, SigningKey key) {
        Drafts.removeAbandoned(DurableFiles.parent(file));
        Vault.write(FORMAT, file, of(key));
    }

    public SigningKey key() {
        return SigningKey.fromSeed(seed);
    }
}
