package gavel.protocol.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.crypto.sign.SigningKey;
import gavel.protocol.Money;
import gavel.wire.Digest;
import gavel.wire.MalformedException;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonTest {
    public sealed interface Shape {}

    public sealed interface Round extends Shape {}

    public record SmallDot() implements Round {}

    public record Line(int length) implements Shape {
        public boolean isShort() {
            return length < 2;
        }
    }

    public record Sample(long closeNs, Money price, Optional<Digest> slot, List<Shape> shapes, TimeUnit unit) {}

    private static final Sample SAMPLE = new Sample(
            Long.MAX_VALUE, new Money(123450), Optional.empty(), List.of(new SmallDot(), new Line(3)), TimeUnit.DAYS);
    private static final String TEXT = """
            {"closeNs":"9223372036854775807","price":"1234.50",\
            "shapes":[{"type":"small_dot"},{"type":"line","length":3}],"unit":"days"}""";

    @Test
    void writesAndReadsEachConvention() {
        assertThat(new String(Json.encode(SAMPLE), UTF_8)).isEqualTo(TEXT);
        assertThat(Json.decode(Sample.class, TEXT)).isEqualTo(SAMPLE);
        assertThat(Json.decode(Shape.class, Json.encode(new Line(1)))).isEqualTo(new Line(1));
        Digest digest = new Digest(1, 2, 3, -4);
        assertThat(Json.pretty(digest)).isEqualTo('"' + digest.toString() + '"');
        assertThat(Json.decode(Digest.class, Json.encode(digest))).isEqualTo(digest);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "1234.50"     | 1234.50       | price: it must be text in quotes
            "1234.50"     | "1e9"         | price: money is written like
            "1234.50"     | null          | price: it is missing
            ,"length":3   | ''            | length: it is missing
            ,"unit":"days"| ''            | unit: it is missing
            "days"        | "days","x":1  | x: there is no such field
            "days"        | "days","slot":"00" | slot: the Digest is cut short
            {"type":"small_dot"} | null   | shapes[0]: it is missing
            """)
    void saysWhereTheJsonIsWrong(String good, String bad, String message) {
        assertThatThrownBy(() -> Json.decode(Sample.class, TEXT.replace(good, bad)))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining(message);
    }

    @Test
    void aKeyFileIsPrivateNeverReplacedAndNeverQuoted(@TempDir Path folder) throws IOException {
        SigningKey key = SigningKey.generate(new Random(1));
        Path file = folder.resolve("new/account.key");
        KeyFile.write(file, key);
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("rw-------");
        assertThatThrownBy(() -> KeyFile.write(file, SigningKey.generate(new Random(2))))
                .hasCauseInstanceOf(FileAlreadyExistsException.class);
        assertThat(KeyFile.read(file).seed()).isEqualTo(key.seed());
        assertThatThrownBy(() -> ClusterFile.read(file)).hasMessageEndingWith("but a gavel-key file");

        String text = Files.readString(file);
        Files.writeString(file, text.replace("\"version\": 1", "\"version\": 2"));
        assertThatThrownBy(() -> KeyFile.read(file)).hasMessageContaining("format version 2");
        String seed = HexFormat.of().formatHex(key.seed());
        Files.writeString(file, text.replace('"' + seed, "x" + seed));
        assertThatThrownBy(() -> KeyFile.read(file))
                .hasMessageEndingWith("is not a gavel-key file")
                .hasNoCause();
    }
}
