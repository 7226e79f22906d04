package gavel.crypto.sign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.wire.Digest;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SigningKeyTest {
    private static final Digest MESSAGE = new Digest(1, 2, 3, 4);

    private final SigningKey alice = SigningKey.generate(new Random(1));
    private final SigningKey bob = SigningKey.generate(new Random(2));

    @Test
    void aSignatureBindsItsKeyAndMessage() {
        List<Signature> signatures = SigningKey.signAll(List.of(alice, bob), List.of(MESSAGE, Digest.ZERO));
        SignatureBatch batch = new SignatureBatch();
        for (SigningKey key : List.of(alice, bob)) {
            for (Digest message : List.of(MESSAGE, Digest.ZERO)) {
                signatures.forEach(signature -> batch.add(key.verifyingKey(), message, signature));
            }
        }
        assertThat(batch.verify().stream()).containsExactly(0, 7);
        assertThat(alice.verifyingKey().verify(MESSAGE, signatures.getFirst())).isTrue();
        assertThat(bob.verifyingKey().verify(MESSAGE, signatures.getFirst())).isFalse();
    }

    @Test
    void theSeedRestoresTheKeyAndNeverPrints() {
        assertThat(SigningKey.fromSeed(alice.seed()).sign(MESSAGE)).isEqualTo(alice.sign(MESSAGE));
        assertThat(alice.toString()).doesNotContain(HexFormat.of().formatHex(alice.seed(), 0, 4));
        assertThatThrownBy(() -> SigningKey.fromSeed(new byte[31])).hasMessageContaining("32 bytes, not 31");
    }
}
