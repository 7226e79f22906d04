package gavel.crypto.group;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.crypto.field.FieldKind;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(FieldKind.class)
class Rfc9496Test {
    private final Group group;

    Rfc9496Test(FieldKind kind) {
        group = Kernels.group(kind.fields());
    }

    @ParameterizedTest
    @CsvFileSource(resources = "rfc9496-multiples.csv")
    void multipliesTheGenerator(int multiple, String hex) {
        Element expected = Element.fromHex(hex);
        assertThat(group.generator().multiply(Scalar.of(multiple))).isEqualTo(expected);
        assertThat(Kernels.sodium().generator().multiply(Scalar.of(multiple))).isEqualTo(expected);
        Points decoded = group.decode(List.of(expected));
        assertThat(decoded.allValid()).isTrue();
        assertThat(decoded.element()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvFileSource(resources = "rfc9496-invalid.csv")
    void refusesABadEncodingAndNoOther(String hex) {
        for (Group each : List.of(group, Kernels.sodium())) {
            Points decoded = each.decode(List.of(Element.GENERATOR, Element.fromHex(hex), Element.GENERATOR));
            assertThat(decoded.valid().stream()).containsExactly(0, 2);
            assertThat(decoded.elements()).containsExactly(Element.GENERATOR, Element.IDENTITY, Element.GENERATOR);
        }
    }

    @ParameterizedTest
    @CsvFileSource(resources = "rfc9496-derivation.csv")
    void derivesAnElement(String uniform, String hex) {
        assertThat(group.hashToGroup(HexFormat.of().parseHex(uniform))).isEqualTo(Element.fromHex(hex));
    }
}
