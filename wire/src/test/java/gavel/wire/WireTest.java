package gavel.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

public class WireTest {
    public enum Colour {
        RED,
        GREEN
    }

    public sealed interface Shape {}

    @Tag(7)
    public record Dot(boolean filled, Colour colour) implements Shape {}

    @Tag(9)
    public record Line(int length, String name, List<Long> marks, Optional<Integer> width) implements Shape {
        public Line {
            if (length < 0) {
                throw new IllegalArgumentException("a negative length");
            }
        }
    }

    private static final Line LINE = new Line(1, "é", List.of(2L), Optional.of(3));

    public record Numbers(List<Integer> values) {}

    public record PackedNumbers(@Packed(Integer.BYTES) Bytes values) {}

    @Test
    void aPackedListHasTheBytesOfAPlainOneAndCannotClaimMoreThanThereAre() {
        byte[] bytes = Wire.encode(new Numbers(List.of(1, -2, 300)));
        assertThat(Wire.encode(Wire.decode(PackedNumbers.class, bytes))).isEqualTo(bytes);
        // Four times this count overflows to the true length.
        bytes[0] = 0x40;
        assertThatThrownBy(() -> Wire.decode(PackedNumbers.class, bytes)).isInstanceOf(MalformedException.class);
        assertThatThrownBy(() -> Wire.decode(Numbers.class, bytes)).isInstanceOf(MalformedException.class);
    }

    @Test
    void aRecordIsItsTagAndItsComponentsInOrder() {
        byte[] bytes = Wire.encode(Shape.class, LINE);
        assertThat(HexFormat.of().formatHex(bytes))
                .isEqualTo("09" + "00000001" + "00000002c3a9" + "000000010000000000000002" + "0100000003");
        assertThat(Wire.decode(Shape.class, bytes)).isEqualTo(LINE);
    }

    @Test
    void everyTruncationIsRefused() {
        byte[] bytes = Wire.encode(Shape.class, LINE);
        for (int length = 0; length < bytes.length; length++) {
            byte[] cut = Arrays.copyOf(bytes, length);
            assertThatThrownBy(() -> Wire.decode(Shape.class, cut)).isInstanceOf(MalformedException.class);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "08, has tag 8",
        "070200, byte 2",
        "070102, byte 2",
        "07010100, 1 bytes follow",
        "09000000017fffffff, a count of 2147483647",
        "0900000001ffffffff, a count of -1",
        "090000000100000001ff0000000000, not UTF-8",
        "09ffffffff000000000000000000, a negative length",
    })
    void whatIsNotCanonicalIsRefusedWithItsCause(String hex, String cause) {
        assertThatThrownBy(() -> Wire.decode(Shape.class, HexFormat.of().parseHex(hex)))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining(cause);
    }

    @Test
    void hashesKeepDomainsAndBoundariesApart() {
        Domain domain = new Domain("a");
        assertThat(domain.hash("bc", "d")).isNotEqualTo(domain.hash("b", "cd"));
        assertThat(domain.hashRaw(new byte[] {'b'}, 0, 1)).isNotEqualTo(new Domain("ab").hashRaw(new byte[0], 0, 0));
    }

    public record Parts(List<byte[]> arrays, int last) {}

    @Test
    void largeAndSmallArraysKeepTheirOrder() {
        Random random = new Random(1);
        List<byte[]> arrays = new ArrayList<>();
        ByteBuffer expected = ByteBuffer.allocate(1 << 20).putInt(8);
        for (int size : new int[] {5_000, 1_024, 0, 1_023, 1_023, 70_000, 3, 2_000}) {
            byte[] array = new byte[size];
            random.nextBytes(array);
            arrays.add(array);
            expected.putInt(size).put(array);
        }
        expected.putInt(7);

        assertThat(Wire.encode(new Parts(arrays, 7))).isEqualTo(Arrays.copyOf(expected.array(), expected.position()));
    }

    public record Before(int size, List<Long> marks) {}

    public record After(int size, @Added Optional<Colour> colour, List<Long> marks) {}

    @Test
    void aRecordThatGainsAComponentKeepsItsOlderEncodings() {
        byte[] old = Wire.encode(new Before(-1, List.of(2L)));
        After same = new After(-1, Optional.empty(), List.of(2L));
        assertThat(Wire.encode(same)).isEqualTo(old);
        assertThat(Wire.decode(After.class, old)).isEqualTo(same);

        After green = new After(1, Optional.of(Colour.GREEN), List.of());
        assertThat(HexFormat.of().formatHex(Wire.encode(green))).isEqualTo("00000001" + "ff01" + "00000000");
        assertThat(Wire.decode(After.class, Wire.encode(green))).isEqualTo(green);
        assertThat(Wire.decodedBytes(After.class, ByteBuffer.wrap(Wire.encode(green))))
                .isPositive();
        assertThatThrownBy(() -> Wire.decode(Before.class, Wire.encode(green))).isInstanceOf(MalformedException.class);
    }
}
