package gavel.protocol.file;

import gavel.wire.Bytes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Reads and writes the files that hold keys, plain or encrypted. A process that was given a passphrase, or has opened a file with a typed
 * one, encrypts every key that it writes. So no plain key appears beside encrypted ones.
 */
public final class Vault {
    private static final Set<String> KINDS = Set.of("key", "identity", "share", "ceremony", Encrypted.FORMAT.name());

    private record Attempt(Bytes file, String passphrase) {}

    /** Opening is slow by design, and a desk or a calendar reads its keys again and again. */
    private static final Map<Attempt, byte[]> OPENED = new HashMap<>();

    private static final ScopedValue<Optional<String>> OFFERED = ScopedValue.newInstance();

    private static Optional<String> typed = Optional.empty();

    private Vault() {}

    public static <T> T read(FileFormat<T> format, Path file) {
        return format.decode(plain(file, format.content(file)), file.toString());
    }

    /** Fails if the file exists. */
    public static <T> void write(FileFormat<T> format, Path file, T value) {
        DurableFiles.createSecret(file, stored(format.encode(value), passphrase()));
    }

    /** The same in place of any that is there. */
    public static <T> void replace(FileFormat<T> format, Path file, T value) {
        DurableFiles.writeSecret(file, stored(format.encode(value), passphrase()));
    }

    public static boolean holdsKeys(Path file) {
        return !Drafts.isDraft(file)
                && FileFormat.kind(file).filter(KINDS::contains).isPresent();
    }

    public static boolean isEncrypted(Path file) {
        return FileFormat.kind(file).equals(Optional.of(Encrypted.FORMAT.name()));
    }

    /** Lets {@code work} open keys with this passphrase too, and encrypt new ones with it if the process has none of its own. */
    public static <T> T offering(Optional<String> passphrase, Supplier<T> work) {
        return ScopedValue.where(OFFERED, passphrase).call(work::get);
    }

    /**
     * Puts the files under this passphrase, or with none makes them plain. Nothing changes until all have been opened and written.
     * A crash among the last renames leaves some under each passphrase, and a repeat takes either.
     */
    public static void rewrite(List<Path> files, Optional<String> passphrase) throws IOException {
        Map<Path, byte[]> contents = new LinkedHashMap<>();
        for (Path file : files) {
            contents.put(file, offering(passphrase, () -> plain(file, Encrypted.FORMAT.content(file))));
        }
        contents.replaceAll((_, content) -> stored(content, passphrase));
        DurableFiles.replaceSecrets(contents);
    }

    private static byte[] stored(byte[] content, Optional<String> passphrase) {
        return passphrase
                .map(words -> Encrypted.FORMAT.encode(Encrypted.of(content, words)))
                .orElse(content);
    }

    private static synchronized Optional<String> passphrase() {
        return Passphrases.given().or(() -> typed).or(() -> OFFERED.orElse(Optional.empty()));
    }

    private static byte[] plain(Path file, byte[] content) {
        return FileFormat.kind(content).equals(Optional.of(Encrypted.FORMAT.name())) ? decrypt(file, content) : content;
    }

    private static synchronized byte[] decrypt(Path file, byte[] content) {
        Encrypted encrypted = Encrypted.FORMAT.decode(content, file.toString());
        Optional<byte[]> plain = passphrase()
                .flatMap(words -> attempt(encrypted, words))
                .or(() -> OFFERED.orElse(Optional.empty()).flatMap(words -> attempt(encrypted, words)));
        if (plain.isEmpty() && Passphrases.given().isEmpty()) {
            String words = Passphrases.ask("Passphrase for " + file)
                    .orElseThrow(() -> new IllegalArgumentException(
                            "%s is encrypted, and there is no terminal to ask at. Set %s to a file that holds its passphrase"
                                    .formatted(file, Passphrases.VARIABLE)));
            plain = attempt(encrypted, words);
            typed = plain.isPresent() ? Optional.of(words) : typed;
        }
        return plain.orElseThrow(
                () -> new IllegalArgumentException("the passphrase is wrong, or " + file + " is damaged"));
    }

    private static Optional<byte[]> attempt(Encrypted encrypted, String passphrase) {
        return Optional.ofNullable(OPENED.computeIfAbsent(
                new Attempt(new Bytes(Encrypted.FORMAT.encode(encrypted)), passphrase),
                _ -> encrypted.open(passphrase).orElse(null)));
    }
}
