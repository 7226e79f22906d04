package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A {@code key encrypt} that is killed before its rename leaves a temporary file under the new passphrase. */
class KilledEncryptionTest {
    @TempDir
    Path folder;

    @Test
    void theCommandCanBeGivenAgain() throws IOException {
        Path passphrase = Files.writeString(folder.resolve("passphrase"), "a long passphrase\n");
        Path keys = folder.resolve("keys");
        Path key = keys.resolve("exchange.key");
        gavel("exchange", "create-key", key);
        Path copy = Files.copy(key, folder.resolve("copy.key"));
        gavel("key", "encrypt", copy, "--passphrase-file", passphrase);
        Path draft = Files.move(copy, keys.resolve(".gavel-1-1-1.tmp"));

        String errors = gavel("key", "encrypt", keys, "--passphrase-file", passphrase);

        assertThat(key).content().as(errors).contains("gavel-encrypted");
        assertThat(draft).doesNotExist();
    }

    private static String gavel(Object... words) {
        String[] args = Stream.of(words).map(Object::toString).toArray(String[]::new);
        StringWriter err = new StringWriter();
        Gavel.commandLine(args)
                .setOut(new PrintWriter(new StringWriter()))
                .setErr(new PrintWriter(err, true))
                .execute(args);
        return err.toString();
    }
}
