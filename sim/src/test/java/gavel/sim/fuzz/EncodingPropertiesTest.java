package gavel.sim.fuzz;

import static gavel.sim.fuzz.FuzzTarget.encode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.protocol.file.Json;
import gavel.rehearsal.lies.Records;
import gavel.sim.world.Dice;
import gavel.wire.MalformedException;
import gavel.wire.Wire;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Properties of random values of every type that crosses the network, each kind of message included. */
class EncodingPropertiesTest {
    private static final int VALUES = 30;

    private final Dice dice = new Dice(1);
    private final Arbitrary arbitrary = new Arbitrary(dice);

    @ParameterizedTest
    @FieldSource("gavel.sim.fuzz.Inbound#ALL")
    void decodingGivesBackWhatWasEncoded(Class<?> type) {
        for (Object value : values(type)) {
            assertThat(leaves(Wire.decode(type, encode(type, value)))).isEqualTo(leaves(value));
        }
    }

    @ParameterizedTest
    @FieldSource("gavel.sim.fuzz.Inbound#ALL")
    void anEncodingCutShortOrExtendedIsRefused(Class<?> type) {
        for (Object value : values(type)) {
            byte[] bytes = encode(type, value);
            for (int length : List.of(dice.nextInt(bytes.length), bytes.length - 1, bytes.length + 1)) {
                assertThatThrownBy(() -> Wire.decode(type, Arrays.copyOf(bytes, length)))
                        .isInstanceOf(MalformedException.class);
            }
        }
    }

    @ParameterizedTest
    @FieldSource("gavel.sim.fuzz.Inbound#FROM_VALIDATORS")
    void jsonCarriesAllThatTheBinaryFormDoes(Class<?> type) {
        for (Object value : values(type)) {
            assertThat(leaves(Json.decode(type, Json.encode(value)))).isEqualTo(leaves(value));
        }
    }

    private List<Object> values(Class<?> type) {
        return Records.members(type).stream()
                .flatMap(member -> Stream.generate(() -> arbitrary.of(member)).limit(VALUES))
                .toList();
    }

    /** The value as nested lists, which compare by content even where a record holds an array. */
    private static Object leaves(Object value) {
        Object[] parts = Records.parts(value);
        if (parts.length == 0) {
            return value instanceof byte[] bytes ? Arrays.toString(bytes) : value;
        }
        return List.of(
                value instanceof Record ? value.getClass() : "",
                Arrays.stream(parts).map(EncodingPropertiesTest::leaves).toList());
    }
}
