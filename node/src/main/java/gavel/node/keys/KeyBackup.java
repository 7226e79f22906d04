package gavel.node.keys;

import gavel.protocol.file.Drafts;
import gavel.protocol.file.Encrypted;
import gavel.protocol.file.FileFormat;
import gavel.protocol.file.Json;
import gavel.protocol.file.Passphrases;
import gavel.protocol.file.Vault;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** A key folder in one file, {@link Encrypted} under a passphrase. */
public record KeyBackup(byte[] salt, byte[] sealed) {
    public static final FileFormat<KeyBackup> FORMAT = new FileFormat<>("key-backup", 1, KeyBackup.class, true);

    /** @param plain whether the folder was. A backup from before 7.0.0 does not say */
    record Content(KeyFolder.Identity identity, List<KeyFolder.Share> shares, Optional<Boolean> plain) {}

    public static KeyBackup of(KeyFolder keys, String passphrase) {
        Content content = new Content(keys.identity(), keys.shares(), Optional.of(!KeyFolder.isEncrypted(keys.path())));
        Encrypted encrypted = Encrypted.of(Json.encode(content), passphrase);
        return new KeyBackup(encrypted.salt(), encrypted.sealed());
    }

    /**
     * Adds to the folder whatever it lacks, and returns its shares. A folder that holds another identity is refused. Keys come
     * back plain only if they are known to have been: a process with no passphrase of its own uses the backup's.
     */
    public List<KeyFolder.Share> restore(Path folder, String passphrase) {
        Content content = Json.decode(Content.class, unseal(passphrase));
        boolean plain = KeyFolder.exists(folder)
                ? !KeyFolder.isEncrypted(folder)
                : content.plain().orElse(false);
        // Or it could open the folder with one passphrase, and add to it under another.
        boolean lends = !plain && Passphrases.given().isEmpty();
        return Vault.offering(Optional.of(passphrase).filter(_ -> lends), () -> restore(folder, content));
    }

    private static List<KeyFolder.Share> restore(Path folder, Content content) {
        Drafts.removeAbandoned(folder);
        KeyFolder keys =
                KeyFolder.exists(folder) ? KeyFolder.open(folder) : KeyFolder.create(folder, content.identity());
        if (!keys.identity()
                .signing()
                .publicKey()
                .equals(content.identity().signing().publicKey())) {
            throw new IllegalArgumentException(folder + " holds another identity; restore into an empty folder");
        }
        // Those that it holds must open first, since a plain identity shows no wrong passphrase.
        var _ = keys.shares();
        for (KeyFolder.Share share : content.shares()) {
            // Shard 0 had its genesis in the ceremony, so an empty data folder there can only be a lost one.
            keys.markGenesis(share.cluster().cluster(), 0);
            keys.add(share);
        }
        return keys.shares();
    }

    /** Releases up to 4.0.0 took a file's byte order mark for the start of its passphrase. */
    private byte[] unseal(String passphrase) {
        Encrypted encrypted = new Encrypted(salt, sealed);
        return encrypted
                .open(passphrase)
                .or(() -> encrypted.open("\uFEFF" + passphrase))
                .orElseThrow(() -> new IllegalArgumentException("the passphrase is wrong, or the backup is damaged"));
    }
}
