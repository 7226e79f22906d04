package gavel.cli;

import gavel.protocol.file.Presence;
import gavel.protocol.file.Vault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "key",
        description = "Encrypt the key files of a trader, the exchange or a validator.",
        footerHeading = "%nExample:%n",
        footer = "  gavel key encrypt exchange.key",
        subcommands = {KeyCommand.Encrypt.class, KeyCommand.Decrypt.class})
final class KeyCommand {
    abstract static class Rewrite extends Action {
        record Rewritten(List<Path> files, boolean encrypted) {}

        @Parameters(
                paramLabel = "PATH",
                arity = "1..*",
                description = "A key file, an account's folder or a validator's key folder.")
        private List<Path> paths = List.of();

        abstract Optional<String> passphrase();

        @Override
        protected Exit run() throws IOException {
            List<Path> files = new ArrayList<>();
            for (Path path : paths) {
                files.addAll(keyFiles(path));
            }
            Optional<String> passphrase = passphrase();
            Vault.rewrite(files, passphrase);
            print(
                    new Rewritten(files, passphrase.isPresent()),
                    out -> files.forEach(
                            file -> out.println((passphrase.isPresent() ? "Encrypted " : "Decrypted ") + file)));
            return Exit.OK;
        }

        private static List<Path> keyFiles(Path path) throws IOException {
            if (!Presence.exists(path)) {
                throw new NoSuchFileException(path.toString());
            }
            try (Stream<Path> files = Presence.isFolder(path) ? Files.list(path) : Stream.of(path)) {
                List<Path> keys = files.filter(Vault::holdsKeys).sorted().toList();
                if (keys.isEmpty()) {
                    throw new IllegalArgumentException(path + " is neither a key file nor a folder with one");
                }
                return keys;
            }
        }
    }

    @Command(
            name = "encrypt",
            description = {
                "Encrypt key files in place under a passphrase, or change their passphrase. Nobody can recover a lost one.",
                "Commands then ask for it, or read the file that GAVEL_PASSPHRASE_FILE names."
            },
            footer = "  gavel key encrypt /etc/gavel/keys")
    static final class Encrypt extends Rewrite {
        @Mixin
        private PassphraseOption passphrase = new PassphraseOption();

        @Override
        Optional<String> passphrase() {
            return Optional.of(passphrase.readNew());
        }
    }

    @Command(name = "decrypt", description = "Make key files plain again.", footer = "  gavel key decrypt exchange.key")
    static final class Decrypt extends Rewrite {
        @Override
        Optional<String> passphrase() {
            return Optional.empty();
        }
    }
}
