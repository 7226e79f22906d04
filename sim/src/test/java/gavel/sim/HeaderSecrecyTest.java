package gavel.sim;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.crypto.sign.SigningKey;
import gavel.protocol.Money;
import gavel.protocol.bid.Amounts;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.KeySecrets;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.sim.cast.Keys;
import gavel.sim.cast.Size;
import gavel.sim.world.Dice;
import gavel.wire.Digest;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * What a validator can learn from a bid's line, salt and mark, which it sees in the clear. Every bid here is sealed with
 * the same random bytes and revision, as on a machine restored from a snapshot, so that only the hashing can hide anything.
 */
class HeaderSecrecyTest {
    private static final Keys KEYS = Keys.of(new Size(4, 3, 1));
    private static final Sealer MONDAY = new Sealer(KEYS.cluster(), new Digest(0, 0, 0, 1));
    private static final Sealer TUESDAY = new Sealer(KEYS.cluster(), new Digest(0, 0, 0, 2));
    private static final Money PRICE = new Money(184_050);
    private static final String REFERENCE = "north-peak";

    private final Dice dice = new Dice(1);
    private final SigningKey victim = SigningKey.generate(dice);

    @Test
    void aPriceThatWasOpenedOnMondayCannotBeRecognisedOnTuesday() {
        Entries monday = named(MONDAY, victim, 0, PRICE, REFERENCE);

        assertThat(words(named(TUESDAY, victim, 0, PRICE, REFERENCE))).doesNotContainAnyElementsOf(words(monday));
        assertThat(words(named(MONDAY, victim, 0, PRICE, REFERENCE)))
                .as("the control, in which nothing differs")
                .isEqualTo(words(monday));
    }

    @Test
    void norCanOnePriceAndReferenceOnTwoLots() {
        assertThat(words(named(MONDAY, victim, 1, PRICE, REFERENCE)))
                .doesNotContainAnyElementsOf(words(named(MONDAY, victim, 0, PRICE, REFERENCE)));
    }

    @Test
    void aRightGuessCanBeConfirmedOnlyWithTheKey() {
        Entries bid = named(MONDAY, victim, 0, PRICE, REFERENCE);
        SigningKey ofThePublicKey = SigningKey.fromSeed(victim.verifyingKey().bytes());

        for (SigningKey guesser : List.of(SigningKey.generate(dice), ofThePublicKey)) {
            assertThat(words(named(MONDAY, guesser, 0, PRICE, REFERENCE))).doesNotContainAnyElementsOf(words(bid));
            assertThat(MONDAY.readBack(guesser, bid)).containsExactly(Amounts.UNOPENABLE);
        }
        assertThat(MONDAY.readBack(victim, bid)).containsExactly(PRICE.cents());
    }

    /** With one r, the two bodies would end alike and begin with the difference of the prices. */
    @Test
    void twoPricesOfOneLineAndRevisionShareNoMask() {
        Entries one = seal(MONDAY, victim, 0, Line.FIRST, Entries.NO_MARK, PRICE);
        Entries other = seal(MONDAY, victim, 0, Line.FIRST, Entries.NO_MARK, new Money(PRICE.cents() + 1));

        assertThat(words(one, Entries.U_AT)).doesNotContainAnyElementsOf(words(other, Entries.U_AT));
    }

    @Test
    void aCentOrALetterChangesOnlyTheHashedBytesAndChangesThoseAtRandom() {
        int trials = 400;
        int[] flips = new int[Entries.U_AT * Byte.SIZE];
        for (int trial = 0; trial < trials; trial++) {
            SigningKey key = SigningKey.generate(dice);
            byte[] one = named(MONDAY, key, 0, PRICE, "a").bytes();
            byte[] other =
                    named(MONDAY, key, 0, new Money(PRICE.cents() + 1), "b").bytes();
            for (int bit = 0; bit < flips.length; bit++) {
                flips[bit] += (one[bit / Byte.SIZE] ^ other[bit / Byte.SIZE]) >> bit % Byte.SIZE & 1;
            }
        }

        int firstHashed = Entries.LINE_AT * Byte.SIZE;
        assertThat(Arrays.copyOf(flips, firstHashed)).containsOnly(0);
        // Five standard deviations either side of a half.
        assertThat(Arrays.stream(flips, firstHashed, flips.length))
                .allMatch(count -> Math.abs(count - trials / 2) < 50);
    }

    private static Entries named(Sealer day, SigningKey key, int lot, Money price, String reference) {
        KeySecrets secrets = new KeySecrets(key, day.auction());
        Line line = secrets.namedLine(day.equals(MONDAY) ? "monday" : "tuesday", "lot-" + lot, reference);
        return seal(day, key, lot, line, secrets.mark(lot, reference), price);
    }

    private static Entries seal(Sealer day, SigningKey key, int lot, Line line, long mark, Money price) {
        Sealer.Bidder bidder = new Sealer.Bidder(key, 0);
        return day.seal(
                List.of(Sealer.Value.bid(bidder, lot, line, Revision.at(0), mark, price, new Money(500_000))),
                new Dice(2));
    }

    private static Set<Integer> words(Entries entry) {
        return words(entry, Entries.LINE_AT);
    }

    /** Every four bytes in a row, from there to the end of the body. */
    private static Set<Integer> words(Entries entry, int from) {
        return IntStream.rangeClosed(from, Entries.PROOF_AT - Integer.BYTES)
                .mapToObj(ByteBuffer.wrap(entry.bytes())::getInt)
                .collect(Collectors.toSet());
    }
}
