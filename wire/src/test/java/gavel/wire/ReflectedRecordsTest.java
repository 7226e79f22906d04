package gavel.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A short command's records have the same bytes as any other process's. */
public class ReflectedRecordsTest {
    public record Sample(
            int count,
            long time,
            String name,
            Digest digest,
            List<Long> more,
            @Added Optional<Long> later) {
        public Sample {
            if (count < 0) {
                throw new IllegalArgumentException("a negative count");
            }
        }
    }

    private final Sample sample = new Sample(1, -2, "Tromsø", new Digest(1, 2, 3, 4), List.of(5L), Optional.of(6L));

    @Test
    void itReadsAndWritesThem() throws Exception {
        Codec codec = Codecs.reflected(Sample.class);
        Output out = new Output();
        codec.write(sample, out);

        assertThat(out.toBytes()).isEqualTo(Wire.encode(sample));
        assertThat(codec.read(ByteBuffer.wrap(Wire.encode(sample)))).isEqualTo(sample);
    }

    @Test
    void whatAConstructorRefusesIsMalformed() {
        ByteBuffer bytes = ByteBuffer.wrap(Wire.encode(sample)).putInt(0, -1);

        assertThatThrownBy(() -> Codecs.reflected(Sample.class).read(bytes))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining("a negative count");
    }
}
