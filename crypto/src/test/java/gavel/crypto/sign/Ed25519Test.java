package gavel.crypto.sign;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.crypto.field.FieldKind;
import gavel.crypto.group.Kernels;
import gavel.crypto.group.Scalar;
import gavel.crypto.sign.Ed25519.Claim;
import gavel.crypto.sign.Ed25519.Secret;
import gavel.crypto.sodium.Sodium;
import gavel.crypto.sodium.SodiumZip215;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(FieldKind.class)
class Ed25519Test {
    private static final HexFormat HEX = HexFormat.of();

    /** Every encoding of a point of small order, canonical or not: seven values of y, with each sign. */
    private static final List<byte[]> SMALL_ORDER = Stream.of(
                    "00".repeat(32),
                    "01" + "00".repeat(31),
                    "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
                    "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
                    "ec" + "ff".repeat(30) + "7f",
                    "ed" + "ff".repeat(30) + "7f",
                    "ee" + "ff".repeat(30) + "7f")
            .map(HEX::parseHex)
            .flatMap(y -> Stream.of(y, flip(y, 255)))
            .toList();

    private final Random random = new Random(1);
    private final Ed25519 ed25519;

    Ed25519Test(FieldKind kind) {
        ed25519 = new Ed25519(Kernels.edwards(kind.fields()));
    }

    @ParameterizedTest
    @CsvFileSource(resources = "rfc8032.csv")
    void reproducesRfc8032(String seed, String key, String message, String signature) {
        Secret secret = ed25519.expand(HEX.parseHex(seed));
        assertThat(secret.key()).hasToString(key);
        Claim claim = signed(secret, HEX.parseHex(message));
        assertThat(claim.signature()).hasToString(signature);
        assertVerdictsAlsoWithTables(List.of(claim), 1);
    }

    @Test
    void signsAsLibsodiumDoes() {
        List<byte[]> seeds = Stream.generate(() -> bytes(32)).limit(75).toList();
        List<byte[]> messages = Stream.generate(() -> bytes(32)).limit(75).toList();
        List<Signature> signatures =
                ed25519.sign(seeds.stream().map(ed25519::expand).toList(), messages);
        for (int i = 0; i < seeds.size(); i++) {
            byte[] secret = new byte[64];
            byte[] expected = new byte[64];
            Sodium.KEY_PAIR.call(new byte[32], secret, seeds.get(i));
            Sodium.SIGN.call(expected, MemorySegment.NULL, messages.get(i), 32L, secret);
            assertThat(signatures.get(i).bytes()).isEqualTo(expected);
        }
    }

    /** ZIP-215's 196 vectors: each pair of small-order encodings as key and R, with s = 0. */
    @Test
    void acceptsEveryZip215Vector() {
        List<Claim> claims = new ArrayList<>();
        for (byte[] key : SMALL_ORDER) {
            for (byte[] r : SMALL_ORDER) {
                claims.add(claim(key, "Zcash".getBytes(StandardCharsets.US_ASCII), Arrays.copyOf(r, 64)));
            }
        }
        assertVerdictsAlsoWithTables(claims, 196);
    }

    @Test
    void theKeysUnderWhichAnyoneCanSignAreKnown() {
        assertThat(SMALL_ORDER).map(VerifyingKey::fromBytes).allMatch(VerifyingKey::hasSmallOrder);
        assertThat(SigningKey.generate(random).verifyingKey().hasSmallOrder()).isFalse();
    }

    /** A check without the cofactor would accept some of these, and which ones would differ in a batch. */
    @Test
    void acceptsPointsOfMixedOrder() {
        List<Claim> claims = new ArrayList<>();
        for (byte[] torsion : SMALL_ORDER) {
            Secret honest = ed25519.expand(bytes(32));
            byte[] key = new byte[32];
            Sodium.EDWARDS_ADD.call(key, honest.key().bytes(), torsion);
            claims.add(signed(new Secret(honest.a(), honest.prefix(), VerifyingKey.fromBytes(key)), bytes(32)));
        }
        assertVerdictsAlsoWithTables(claims, 14);
    }

    @Test
    void refusesEveryFlippedBit() {
        Claim good = signed(ed25519.expand(bytes(32)), bytes(4));
        List<Claim> claims = new ArrayList<>(List.of(good));
        byte[] key = good.key().bytes();
        byte[] signature = good.signature().bytes();
        IntStream.range(0, 256).forEach(bit -> claims.add(claim(flip(key, bit), good.message(), signature)));
        IntStream.range(0, 32).forEach(bit -> claims.add(claim(key, flip(good.message(), bit), signature)));
        IntStream.range(0, 512).forEach(bit -> claims.add(claim(key, good.message(), flip(signature, bit))));
        assertVerdicts(claims, 1);
    }

    /** Each would pass if its bad part were only replaced by the identity or by zero. */
    @Test
    void refusesPartsThatAreNoPointOrScalar() {
        byte[] identity = Scalar.ONE.bytes();
        byte[] notAPoint = Scalar.of(2).bytes();
        byte[] sIsOrder = Arrays.copyOf(identity, 64);
        Scalar.of(-1).write(sIsOrder, 32);
        sIsOrder[32]++;
        assertVerdictsAlsoWithTables(
                List.of(
                        claim(notAPoint, bytes(1), Arrays.copyOf(identity, 64)),
                        claim(identity, bytes(1), Arrays.copyOf(notAPoint, 64)),
                        claim(identity, bytes(1), sIsOrder)),
                0);
    }

    @ParameterizedTest
    @CsvSource({"0,1,0", "14,14,0", "14,14,1", "100,21,0", "300,21,3", "400,400,0", "400,400,4"})
    void findsTheForgeriesAmongGoodSignatures(int count, int keys, int forgeries) {
        List<Secret> secrets =
                Stream.generate(() -> ed25519.expand(bytes(32))).limit(keys).toList();
        List<Claim> claims = new ArrayList<>();
        IntStream.range(0, count).forEach(i -> claims.add(signed(secrets.get(i % keys), bytes(32))));
        for (int i = 0; i < forgeries; i++) {
            Claim victim = claims.get(7 + 3 * i);
            claims.set(7 + 3 * i, new Claim(victim.key(), bytes(32), victim.signature()));
        }
        assertVerdicts(claims, count - forgeries);
    }

    @Test
    void aFrequentKeyHasTheSameVerdictsBeforeAndAfterItGetsATable() {
        List<Secret> secrets =
                Stream.generate(() -> ed25519.expand(bytes(32))).limit(5).toList();
        for (int count = 1; count < 50; count++) {
            List<Claim> claims = new ArrayList<>();
            random.ints(count, 0, 5).forEach(key -> claims.add(signed(secrets.get(key), bytes(32))));
            Claim victim = claims.removeFirst();
            int forged = random.nextInt(count);
            claims.add(
                    forged,
                    claim(
                            victim.key().bytes(),
                            victim.message(),
                            flip(victim.signature().bytes(), random.nextInt(512))));
            BitSet valid = ed25519.verify(claims, true);
            valid.flip(0, count);
            assertThat(valid.stream()).containsExactly(forged);
        }
    }

    private void assertVerdictsAlsoWithTables(List<Claim> claims, int validCount) {
        assertVerdicts(claims, validCount);
        for (Claim claim : claims) {
            // So many copies that the key gets its table at once.
            int expected = ed25519.verify(List.of(claim), false).isEmpty() ? 0 : 65;
            assertThat(ed25519.verify(Collections.nCopies(65, claim), true).cardinality())
                    .isEqualTo(expected);
        }
    }

    /** The batch, each claim alone, and libsodium must all agree. */
    private void assertVerdicts(List<Claim> claims, int validCount) {
        BitSet together = ed25519.verify(claims, false);
        assertThat(together.cardinality()).isEqualTo(validCount);
        for (int i = 0; i < claims.size(); i++) {
            Claim claim = claims.get(i);
            assertThat(together.get(i))
                    .isEqualTo(ed25519.verify(List.of(claim), false).get(0))
                    .isEqualTo(SodiumZip215.verify(
                            claim.key().bytes(),
                            claim.message(),
                            claim.signature().bytes()));
        }
    }

    private Claim signed(Secret secret, byte[] message) {
        return new Claim(
                secret.key(),
                message,
                ed25519.sign(List.of(secret), List.of(message)).getFirst());
    }

    private static Claim claim(byte[] key, byte[] message, byte[] signature) {
        return new Claim(VerifyingKey.fromBytes(key), message, Signature.fromBytes(signature));
    }

    private static byte[] flip(byte[] bytes, int bit) {
        byte[] flipped = bytes.clone();
        flipped[bit / 8] ^= (byte) (1 << (bit % 8));
        return flipped;
    }

    private byte[] bytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
