package gavel.client.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.crypto.group.Element;
import gavel.crypto.group.Group;
import gavel.crypto.group.Scalar;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.tdh2.Ciphertext;
import gavel.crypto.tdh2.ThresholdKey;
import gavel.protocol.Cluster;
import gavel.protocol.Edition;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.Roster;
import gavel.wire.Domain;
import gavel.wire.Wire;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReserveSealingTest {
    private static final Domain TEST = new Domain("reserve-sealing-test");
    private static final SigningKey EXCHANGE = key(0);
    private static final Cluster CLUSTER = cluster();

    /** Two ciphertexts with one u would give away how their reserves differ, and two proofs with one nonce both. */
    @Test
    void noRandomnessIsSharedBetweenLotsCorrectionsAuctionsOrKeys() {
        List<Ciphertext> all = Stream.of(
                        seal(EXCHANGE, 1, 100, 100),
                        seal(EXCHANGE, 1, 100, 101),
                        seal(EXCHANGE, 2, 100, 100),
                        seal(key(9), 1, 100, 100))
                .flatMap(List::stream)
                .toList();
        assertThat(all.stream()
                        .flatMap(one -> Stream.of(Wire.encode(one.u()), w(one)))
                        .map(HexFormat.of()::formatHex))
                .hasSize(16)
                .doesNotHaveDuplicates();
    }

    /**
     * A release that drew the same randomness in another order would take a repeat for a correction, and its order beside
     * the listed one could reveal the reserves. If these bytes must change, rename the seed's domain too.
     */
    @Test
    void everyReleaseSealsTheSameReservesAlike() {
        byte[] last = Wire.encode(seal(EXCHANGE, 1, 100, 250).getLast());
        assertThat(TEST.hash(last)).hasToString("85767df71b4dbf9bced7dfb572337eb689007601236d1e71f0427b4234838f2a");
    }

    @Test
    void theKeyAloneCannotCheckAGuessAtTheReserves(@TempDir Path own, @TempDir Path thiefs) {
        Listing listing = new Listing("day", 1, List.of(Listing.Lot.named("north")));
        Function<Path, Element> sealedIn = folder -> ReserveSealing.terms(
                        CLUSTER,
                        EXCHANGE,
                        ReserveSealing.salt(folder, listing.id(CLUSTER)),
                        listing,
                        List.of(new Money(100)))
                .reserves()
                .getFirst()
                .u();
        assertThat(sealedIn.apply(own)).isEqualTo(sealedIn.apply(own)).isNotEqualTo(sealedIn.apply(thiefs));
    }

    private static List<Ciphertext> seal(SigningKey exchange, long closeNs, long... cents) {
        Listing listing = new Listing("day", closeNs, List.of(Listing.Lot.named("north"), Listing.Lot.named("south")));
        List<Money> reserves = LongStream.of(cents).mapToObj(Money::new).toList();
        return ReserveSealing.terms(CLUSTER, exchange, new byte[32], listing, reserves)
                .reserves();
    }

    /** The commitment to the proof's nonce. */
    private static byte[] w(Ciphertext sealed) {
        return Arrays.copyOfRange(Wire.encode(sealed.proof()), 32, 64);
    }

    private static SigningKey key(int seed) {
        return SigningKey.generate(new Random(seed));
    }

    private static Cluster cluster() {
        List<Roster.Member> members = IntStream.rangeClosed(1, 3)
                .mapToObj(i -> new Roster.Member(
                        "v" + i,
                        key(i).verifyingKey(),
                        TEST.hash("pin", i),
                        List.of(new Roster.Endpoint("v" + i + ".example", 7000, 7001))))
                .toList();
        List<Element> points = Group.standard()
                .generator()
                .multiply(Stream.of(7L, 15L, 29L, 49L).map(Scalar::of).toList())
                .elements();
        return new Cluster(
                new Roster("test", 1, 3, 1, EXCHANGE.verifyingKey(), members).under(Edition.V4),
                new ThresholdKey(3, points.getFirst(), points.subList(1, 4)));
    }
}
