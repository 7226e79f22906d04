package gavel.node.keys;

import gavel.protocol.file.Drafts;
import gavel.protocol.file.Encrypted;
import gavel.protocol.file.FileFormat;
import gavel.protocol.file.Json;
import java.nio.file.Path;
import java.util.List;

/** A key folder in one file, {@link Encrypted} under a passphrase. */
public record KeyBackup(byte[] salt, byte[] sealed) {
    public static final FileFormat<KeyBackup> FORMAT = new FileFormat<>("key-backup", 1, KeyBackup.class, true);

    record Content(KeyFolder.Identity identity, List<KeyFolder.Share> shares) {}

    public static KeyBackup of(KeyFolder keys, String passphrase) {
        Encrypted encrypted = Encrypted.of(Json.encode(new Content(keys.identity(), keys.shares())), passphrase);
        return new KeyBackup(encrypted.salt(), encrypted.sealed());
    }

    /** Adds to the folder whatever it lacks. A folder that holds another identity is refused. */
    public KeyFolder restore(Path folder, String passphrase) {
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
    private byte[] unseal(String passphrase) {
        Encrypted encrypted = new Encrypted(salt, sealed);
        return encrypted
                .open(passphrase)
                .or(() -> encrypted.open("\uFEFF" + passphrase))
                .orElseThrow(() -> new IllegalArgumentException("the passphrase is wrong, or the backup is damaged"));
    }
}
