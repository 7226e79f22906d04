package gavel.protocol.bid;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import gavel.crypto.dkg.Ceremony;
import gavel.crypto.group.Element;
import gavel.crypto.group.Scalar;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.Money;
import gavel.protocol.Roster;
import gavel.protocol.legacy.EarlierSealer;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SealerTest {
    private static final Digest MONDAY = new Digest(1, 0, 0, 0);
    private static final Digest TUESDAY = new Digest(2, 0, 0, 0);
    private static final Revision NOW = Revision.at(1_800_000_000_000_000_000L);
    private static final Money DEPOSIT = new Money(500);
    private static final long NONE = Amounts.UNOPENABLE;

    private final Random random = new Random(1);
    private final Cluster cluster = cluster();
    private final Sealer sealer = new Sealer(cluster, MONDAY);
    private final Sealer.Bidder anna = new Sealer.Bidder(SigningKey.generate(random), 0);
    private final Sealer.Bidder bert = new Sealer.Bidder(SigningKey.generate(random), 0);

    @Test
    void aKeyReadsBackItsOwnReadableBidsAndNothingElse() {
        Entries entries = Entries.concat(List.of(
                sealer.seal(
                        List.of(
                                bid(anna, 190),
                                Sealer.Value.withdrawal(anna, 0, Line.FIRST, NOW, Entries.NO_MARK),
                                bid(bert, 50),
                                bid(anna, 0)),
                        random),
                sealer.sealWriteOnly(List.of(bid(anna, 70)), random),
                new EarlierSealer(sealer).plain(List.of(bid(anna, 80)), random)));
        assertThat(new Scrutiny(cluster.key(), MONDAY, 0).of(entries))
                .allMatch(finding -> finding.flaw().isEmpty());
        assertThat(sealer.readBack(anna.key(), entries)).containsExactly(190, NONE, NONE, 0, NONE, NONE);
        assertThat(sealer.readBack(bert.key(), entries)).containsExactly(NONE, NONE, 50, NONE, NONE, NONE);
        assertThat(new Sealer(cluster, TUESDAY).readBack(anna.key(), entries)).containsOnly(NONE);
    }

    @Test
    void aConditionalValueIsRefusedWithWhatToDo() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> bid(anna, 190).with(new Scope.Conditional(0, false)))
                .withMessageContaining("set or withdraw its line");
    }

    /** With one u, the shares of either would open the other, though it was refused or is for a later auction. */
    @Test
    void writeOnlyEntriesFromTheSameRandomBytesHaveDifferentUs() {
        List<Element> all = Stream.of(sealer, new Sealer(cluster, TUESDAY))
                .flatMap(day -> Stream.of(190, 50)
                        .flatMap(cents -> Stream.of(
                                day.sealWriteOnly(List.of(bid(anna, cents)), new Random(7)),
                                day.sealBook(List.of(bid(anna, cents)), true, new Random(7))
                                        .commit())))
                .map(entry -> entry.ciphertext(0).u())
                .toList();
        assertThat(all).doesNotHaveDuplicates();
    }

    /** They have one r and one body, so with one nonce their proofs would give r away. */
    @Test
    void oneBidSealedForTwoShardsFromTheSameRandomBytesHasTwoNonces() {
        List<Element> commitments = Stream.of(anna, new Sealer.Bidder(anna.key(), 1))
                .map(bidder -> sealer.seal(List.of(bid(bidder, 190)), new Random(7)))
                .map(entry -> Element.read(entry.ciphertext(0).proof().bytes(), Element.SIZE))
                .toList();
        assertThat(commitments).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoBooksFromTheSameRandomBytesShareNoMask(boolean writeOnly) {
        List<Long> masks = Stream.of(190, 50)
                .map(cents -> sealer.sealBook(List.of(bid(anna, cents), bid(anna, 70)), writeOnly, new Random(7))
                        .members())
                .flatMap(members -> Stream.of(members.only(0), members.only(1)))
                // A body's last bytes hide zeros.
                .map(member -> Digest.read(member.bytes(), Entries.BODY_AT).w3())
                .toList();
        assertThat(masks).doesNotHaveDuplicates();
    }

    /** With one nonce, the shares of either would open the other. */
    @Test
    void twoWriteOnlyBidsFromTheSameRandomBytesHaveDifferentNonces() {
        List<Element> commitments = Stream.of(190, 50)
                .map(cents -> sealer.sealWriteOnly(List.of(bid(anna, cents)), new Random(7)))
                .map(entry -> Element.read(entry.ciphertext(0).proof().bytes(), Element.SIZE))
                .toList();
        assertThat(commitments).doesNotHaveDuplicates();
    }

    @Test
    void aQuantityIsSealedWithItsPriceAndGetsAnROfItsOwn() {
        Entries one = sealer.seal(List.of(bid(anna, 190).withMegawatts(70)), new Random(7));
        Entries other = sealer.seal(List.of(bid(anna, 190).withMegawatts(Integer.MAX_VALUE)), new Random(7));
        assertThat(sealer.read(anna.key(), Entries.concat(List.of(one, other))))
                .containsExactly(new Content(190, 70), new Content(190, Integer.MAX_VALUE));
        assertThat(one.ciphertext(0).u()).isNotEqualTo(other.ciphertext(0).u());
    }

    @Test
    void twoBidsWithOneRHaveTwoKeys() {
        Entries one = sealer.sealWriteOnly(List.of(bid(anna, 190)), new Random(7));
        byte[] other =
                sealer.sealWriteOnly(List.of(bid(anna, 50)), new Random(7)).bytes();
        one.ciphertext(0).u().write(other, Entries.U_AT);
        Element k = cluster.key().key();
        assertThat(one.bidKey(MONDAY, 0, k)).isNotEqualTo(new Entries(other).bidKey(MONDAY, 0, k));
    }

    @Test
    void aSetIsCompleteOnlyWithExactlyItsMembers() {
        List<Sealer.Value> values = List.of(
                bid(anna, 190), Sealer.Value.withdrawal(anna, 1, Line.FIRST, NOW, Entries.NO_MARK), bid(anna, 50));
        Sealer.SealedSet set = sealer.sealSet(values, random);
        Entries all = Entries.concat(
                List.of(set.members(), sealer.sealSet(values, random).members()));
        Function<int[], Optional<int[]>> among =
                candidates -> set.commit().commit(0).members(candidates, all::memberIndex, i -> all.slot(MONDAY, 0, i));

        assertThat(new Scrutiny(cluster.key(), MONDAY, 0).of(Entries.concat(List.of(all, set.commit()))))
                .allMatch(finding -> finding.flaw().isEmpty());
        assertThat(sealer.readBack(anna.key(), set.members())).containsExactly(190, NONE, 50);
        assertThat(set.commit().tag(0)).isEqualTo(all.tag(2)).isNotEqualTo(all.tag(3));
        assertThat(among.apply(new int[] {2, 0, 1, 0}).orElseThrow()).containsExactly(0, 1, 2);
        assertThat(among.apply(new int[] {0, 0, 2})).isEmpty();
        assertThat(among.apply(new int[] {0, 4, 2})).isEmpty();
    }

    @Test
    void batchesWithNoBidAreSealedAndRead() {
        Entries withdrawal =
                sealer.seal(List.of(Sealer.Value.withdrawal(anna, 0, Line.FIRST, NOW, Entries.NO_MARK)), random);
        assertThat(sealer.readBack(anna.key(), withdrawal)).containsExactly(NONE);
        assertThat(sealer.readBack(anna.key(), sealer.seal(List.of(), random))).isEmpty();
    }

    @Test
    void twoAmountsGetTwoRsEvenIfARestoredMachineDrawsTheSameBytes() {
        Entries one = sealer.seal(List.of(bid(anna, 190)), new Random(7));
        Entries other = sealer.seal(List.of(bid(anna, 50)), new Random(7));
        assertThat(one.ciphertext(0).u()).isNotEqualTo(other.ciphertext(0).u());
    }

    @Test
    void anUnchangedPriceDoesNotLookUnchanged() {
        Entries twice = sealer.seal(List.of(bid(anna, 190), bid(anna, 190)), random);
        assertThat(twice.ciphertext(0).u()).isNotEqualTo(twice.ciphertext(1).u());
    }

    @Test
    void everyByteOfTheHeaderGoesIntoR() {
        KeySecrets secrets = new KeySecrets(anna.key(), MONDAY);
        byte[] header = new byte[Entries.U_AT];
        Scalar r = secrets.randomness(header, 0);
        for (int at = 0; at < header.length; at++) {
            byte[] changed = header.clone();
            changed[at] = 1;
            assertThat(secrets.randomness(changed, 0)).isNotEqualTo(r);
        }
    }

    @Test
    void marksAndNamedLinesDifferBetweenKeysAuctionsAndLots() {
        List<KeySecrets> secrets = List.of(
                new KeySecrets(anna.key(), MONDAY),
                new KeySecrets(anna.key(), TUESDAY),
                new KeySecrets(bert.key(), MONDAY));
        assertThat(secrets.stream().flatMap(one -> Stream.of(one.mark(0, "a"), one.mark(1, "a"), one.mark(0, "b"))))
                .doesNotHaveDuplicates();
        assertThat(Stream.of(anna.key(), bert.key())
                        .flatMap(key -> Stream.of(
                                new KeySecrets(key, MONDAY).namedLine("monday", "north", "a"),
                                new KeySecrets(key, MONDAY).namedLine("tuesday", "north", "a"),
                                new KeySecrets(key, MONDAY).namedLine("monday", "south", "a"),
                                new KeySecrets(key, MONDAY).namedLine("monday", "north", "b"),
                                new KeySecrets(key, MONDAY).namedLine("monday", "nort", "ha"))))
                .doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(longs = {Revision.LEAST, 0x55_5555_5555L, Revision.MOST})
    void noFieldOfAHeaderDisturbsAnother(long revision) {
        Line line = new Line(-1, -2);
        for (Money deposit : List.of(Money.ZERO, new Money(Money.MAX_CENTS - 1), Money.MAX)) {
            Entries entry = sealer.seal(
                    List.of(Sealer.Value.bid(anna, 65_535, line, new Revision(revision), -3, Money.MAX, deposit)),
                    random);
            Digest slot = entry.slot(MONDAY, 0, 0);
            assertThat(AccountLines.Entry.of(entry, 0, slot, NONE))
                    .isEqualTo(new AccountLines.Entry(
                            65_535, line, new Precedence(revision, false, slot), NONE, deposit.cents()));
            assertThat(entry.mark(0)).isEqualTo(-3);
            assertThat(entry.key(0)).isEqualTo(anna.key().verifyingKey());
            assertThat(entry.isOld()).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {Long.MIN_VALUE, 0, 1_800_000_000_000_000_000L, Long.MAX_VALUE})
    void aLineCanBeChangedOver65535TimesWhateverTheTime(long timeNs) {
        Revision revision = Revision.at(timeNs);
        for (int change = 0; change < 65_536; change++) {
            revision = Revision.at(timeNs).above(revision.value());
        }
        assertThat(revision.value()).isEqualTo(Revision.at(timeNs).value() + 65_536);
    }

    @Test
    void aMillisecondLaterIsHigher() {
        assertThat(Revision.at(1_800_000_000_001_000_000L).value()).isEqualTo(NOW.value() + 1);
    }

    @Test
    void aLineReadsBackFromItsText() {
        for (Line line : List.of(Line.FIRST, new Line(0, Long.MAX_VALUE), new Line(0, 0), new Line(-1, 7))) {
            assertThat(Line.parse(line.toString())).isEqualTo(line);
        }
    }

    private static Sealer.Value bid(Sealer.Bidder bidder, long cents) {
        return Sealer.Value.bid(bidder, 0, Line.FIRST, NOW, Entries.NO_MARK, new Money(cents), DEPOSIT);
    }

    private Cluster cluster() {
        List<SigningKey> keys =
                Stream.generate(() -> SigningKey.generate(random)).limit(3).toList();
        List<Roster.Member> members = Stream.of(0, 1, 2)
                .map(i -> new Roster.Member(
                        "v" + i,
                        keys.get(i).verifyingKey(),
                        new Digest(i, 0, 0, 0),
                        List.of(new Roster.Endpoint("localhost", 1, 2))))
                .toList();
        Roster roster = new Roster("test", 1, 2, 1, keys.getFirst().verifyingKey(), members);
        return new Cluster(
                roster,
                Ceremony.runInMemory(roster.id(), 2, keys, random).getFirst().key());
    }
}
