package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.crypto.sign.SigningKey;
import gavel.protocol.file.FileFormat;
import gavel.protocol.file.KeyFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the command line does with its words before it needs a cluster. */
class ArgumentsTest {
    public record Note(String text) {}

    @TempDir
    Path folder;

    private final StringWriter said = new StringWriter();

    @Test
    void aTableGoesToTheFileBehindALink() throws IOException {
        Path shared = Files.writeString(folder.resolve("shared.csv"), "old");
        Path link = Files.createSymbolicLink(folder.resolve("link.csv"), shared);
        assertThat(preview(link)).isZero();
        assertThat(link).isSymbolicLink();
        assertThat(Files.readString(shared)).contains("north,100.00");
    }

    @ParameterizedTest
    @ValueSource(strings = {"bids.xlsm", "bids.XLSB", "bids.ods", "bids.xlsx"})
    void aTableReplacesNoWorkbook(String name) throws IOException {
        Path workbook = Files.writeString(folder.resolve(name), "kept");
        assertThat(preview(workbook)).isEqualTo(2);
        assertThat(preview(Files.createSymbolicLink(folder.resolve("link.csv"), workbook)))
                .isEqualTo(2);
        assertThat(workbook).hasContent("kept");
    }

    @Test
    void aTableReplacesNoPipe() throws Exception {
        Path pipe = folder.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        assertThat(preview(pipe)).isEqualTo(2);
        assertThat(said.toString()).contains("not an ordinary file");
        assertThat(Files.isRegularFile(pipe)).isFalse();
    }

    @Test
    void neitherATableNorAnotherKindOfFileReplacesAKey() throws IOException {
        Path key = folder.resolve("exchange.key");
        KeyFile.write(key, SigningKey.generate(new SecureRandom()));
        byte[] before = Files.readAllBytes(key);

        assertThat(preview(key)).isEqualTo(2);
        assertThat(said.toString()).contains("is a gavel-key file");
        FileFormat<Note> notes = new FileFormat<>("note", 1, Note.class, false);
        assertThatThrownBy(() -> notes.write(key, new Note("a"))).hasMessageContaining("is a gavel-key file");
        assertThat(key).hasBinaryContent(before);

        notes.write(folder.resolve("note"), new Note("a"));
        notes.write(folder.resolve("note"), new Note("b"));
        assertThat(notes.read(folder.resolve("note"))).isEqualTo(new Note("b"));
    }

    @Test
    void aWordThatWasGarbledIsRefused() {
        assertThat(gavel("bid", "place", "north", "100", "--reference", "M\uFFFDller"))
                .isEqualTo(2);
        assertThat(said.toString()).contains("--reference", "damaged character");
    }

    private int preview(Path out) throws IOException {
        Path bids = Files.writeString(folder.resolve("bids.csv"), "lot,amount\nnorth,100\n");
        return gavel("bid", "preview", bids.toString(), "--out", out.toString());
    }

    private int gavel(String... words) {
        PrintWriter writer = new PrintWriter(said, true);
        return Gavel.commandLine(words).setOut(writer).setErr(writer).execute(words);
    }
}
