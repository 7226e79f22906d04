package gavel.cli.validator;

import gavel.node.keys.KeyBackup;
import gavel.node.keys.KeyFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A passphrase is the same whichever editor saved it. */
class PassphraseFileTest {
    @Test
    void aByteOrderMarkIsNoPartOfThePassphrase(@TempDir Path folder) throws IOException {
        Files.writeString(folder.resolve("marked"), "\uFEFFa long passphrase\r\n");
        Files.writeString(folder.resolve("plain"), "a long passphrase\n");
        try (Administrator admin = new Administrator(folder)) {
            admin.init(1, "a", 1, "");
            admin.ok("validator backup @1/a/validator-0.json --out @backup.json --passphrase-file @marked");
            admin.ok("validator restore @backup.json --keys @restored --passphrase-file @plain");

            // Releases up to 4.0.0 took the mark in.
            KeyBackup.FORMAT.write(
                    folder.resolve("old.json"),
                    KeyBackup.of(KeyFolder.open(folder.resolve("restored")), "\uFEFFa long passphrase"));
            admin.ok("validator restore @old.json --keys @again --passphrase-file @marked");
        }
    }
}
