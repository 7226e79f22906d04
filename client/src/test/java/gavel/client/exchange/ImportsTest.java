package gavel.client.exchange;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;

class ImportsTest {
    @Test
    void aKeyOfZerosIsRefused() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Imports.key("0".repeat(64)))
                .withMessageContaining("anyone can sign");
    }
}
