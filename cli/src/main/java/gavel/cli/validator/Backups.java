package gavel.cli.validator;

import gavel.cli.Action;
import gavel.cli.Exit;
import gavel.cli.PassphraseOption;
import gavel.node.keys.KeyBackup;
import gavel.node.keys.KeyFolder;
import gavel.protocol.file.Drafts;
import gavel.protocol.file.DurableFiles;
import gavel.protocol.file.Passphrases;
import gavel.wire.Digest;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The key folder to and from one encrypted file. */
final class Backups {
    /** Where the keys now are, and the clusters whose shares are among them. */
    record Moved(Path path, List<Digest> shares) {
        static Moved of(Path path, List<KeyFolder.Share> shares) {
            return new Moved(
                    path, shares.stream().map(share -> share.cluster().id()).toList());
        }

        void write(PrintWriter out) {
            out.println(path + " holds the identity"
                    + (shares.isEmpty() ? ", and no key share yet." : ", and the key share of:"));
            shares.forEach(cluster -> out.println("  cluster " + cluster));
        }
    }

    private Backups() {}

    @Command(
            name = "backup",
            description = "Write the identity and every key share to one file, encrypted under a passphrase.",
            footer = "  gavel validator backup /etc/gavel/validator-0.json --out /mnt/safe/gavel-keys.json")
    static final class Save extends Action {
        @Mixin
        private ConfigParameter config;

        @Option(names = "--out", required = true, paramLabel = "FILE", description = "A file that does not exist yet.")
        private Path out;

        @Mixin
        private PassphraseOption passphrase;

        @Override
        protected Exit run() throws IOException {
            KeyFolder keys = KeyFolder.open(config.readUnchecked().keys());
            Drafts.removeAbandoned(DurableFiles.parent(out));
            KeyBackup.FORMAT.write(out, KeyBackup.of(keys, passphrase.readNew()));
            Moved moved = Moved.of(out, keys.shares());
            print(moved, moved::write);
            return Exit.OK;
        }
    }

    @Command(
            name = "restore",
            description = "Put a backup's keys into a key folder. It writes over nothing.",
            footer = "  gavel validator restore /mnt/safe/gavel-keys.json --keys /etc/gavel/keys")
    static final class Restore extends Action {
        @Parameters(paramLabel = "BACKUP", description = "What 'backup' wrote.")
        private Path backup;

        @Option(names = "--keys", required = true, paramLabel = "FOLDER", description = "The key folder.")
        private Path keys;

        @Mixin
        private PassphraseOption passphrase;

        @Override
        protected Exit run() throws IOException {
            Moved moved = Moved.of(keys, KeyBackup.FORMAT.read(backup).restore(keys, passphrase.read()));
            note(
                    KeyFolder.isEncrypted(keys)
                            ? "The keys are encrypted: under the passphrase that the folder had, or else that in "
                                    + Passphrases.VARIABLE + ", or else the backup's."
                            : "The keys are plain, as they were.");
            print(moved, moved::write);
            return Exit.OK;
        }
    }
}
