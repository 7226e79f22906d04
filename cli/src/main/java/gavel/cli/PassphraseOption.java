package gavel.cli;

import gavel.protocol.file.Passphrases;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The passphrase that a command is about. */
public final class PassphraseOption {
    @Option(
            names = "--passphrase-file",
            paramLabel = "FILE",
            description = "Take the passphrase from this file's first line, instead of asking for it.")
    private Optional<Path> file = Optional.empty();

    public String read() {
        return file.map(Passphrases::in).orElseGet(() -> ask("Passphrase"));
    }

    /** A slip of the hand would lock the keys away for good, so it asks twice. */
    public String readNew() {
        String passphrase = file.map(Passphrases::in).orElseGet(() -> ask("New passphrase"));
        if (file.isEmpty() && !passphrase.equals(ask("Again"))) {
            throw new IllegalArgumentException("the two passphrases differ");
        }
        return passphrase;
    }

    private static String ask(String prompt) {
        return Passphrases.ask(prompt)
                .orElseThrow(
                        () -> new IllegalArgumentException("there is no terminal to ask at; give --passphrase-file"));
    }
}
