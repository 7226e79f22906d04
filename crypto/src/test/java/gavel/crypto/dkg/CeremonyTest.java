package gavel.crypto.dkg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import gavel.crypto.dkg.Outcome.Aborted;
import gavel.crypto.dkg.Outcome.Done;
import gavel.crypto.dkg.Outcome.Waiting;
import gavel.crypto.dkg.Statement.Commit;
import gavel.crypto.dkg.Statement.Confirm;
import gavel.crypto.dkg.Statement.Deal;
import gavel.crypto.dkg.Statement.Possession;
import gavel.crypto.dkg.Statement.Seen;
import gavel.crypto.group.Element;
import gavel.crypto.group.Scalar;
import gavel.crypto.sign.SigningKey;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CeremonyTest {
    private final Random random = new Random(3);
    private List<SigningKey> identities;
    private Roster roster;
    private List<Ceremony> all;

    @Test
    void survivesLossRepeatsReorderingAndRestarts() {
        start(3, 5);
        while (!all.stream().allMatch(ceremony -> ceremony.outcome() instanceof Done)) {
            List<Signed> outbox = all.get(random.nextInt(5)).outbox();
            int to = random.nextInt(5);
            all.get(to).receive(Wire.decode(Signed.class, Wire.encode(outbox.get(random.nextInt(outbox.size())))));
            if (random.nextInt(10) == 0) {
                Ceremony before = all.get(to);
                all.set(
                        to,
                        Ceremony.resume(
                                Wire.decode(Ceremony.Snapshot.class, Wire.encode(before.snapshot())),
                                identities.get(to)));
                assertThat(all.get(to).outbox()).isEqualTo(before.outbox());
            }
            assertThat(all.get(to).outcome()).isNotInstanceOf(Aborted.class);
        }
        Transcript transcript = ((Done) all.getFirst().outcome()).transcript();
        assertThat(transcript.verify()).isTrue();
        assertThat(new Transcript(
                                roster,
                                transcript.confirmed(),
                                transcript.signatures().reversed())
                        .verify())
                .isFalse();
        assertThat(new Transcript(
                                roster,
                                transcript.confirmed(),
                                transcript.signatures().subList(0, 4))
                        .verify())
                .isFalse();
        for (Ceremony ceremony : all) {
            Done done = (Done) ceremony.outcome();
            assertThat(done.transcript()).isEqualTo(transcript);
            assertThat(done.share().belongsTo(transcript.key())).isTrue();
        }
    }

    @Test
    void revealsNothingWhileAValidatorHasNotStarted() {
        start(3, 5);
        all.removeLast();
        exchange();
        assertThat(all.getFirst().outcome()).isEqualTo(new Waiting(List.of(5)));
        assertThat(all.getFirst().outbox())
                .singleElement()
                .extracting(Signed::statement)
                .isInstanceOf(Commit.class);
    }

    @Test
    void refusesADealerWithFifteenCommitments() {
        start(14, 21);
        all.removeLast();
        Dealer cheat = new Dealer(roster, 21, Scalar.ONE, 15);
        announce(21, cheat.commit());
        exchange();
        announce(21, cheat.deal(((Deal) all.getFirst().outbox().getLast().statement()).seen()));
        exchange();
        assertAllBlame(21, Fault.WRONG_DEGREE);
    }

    @Test
    void namesADealerWhoseShareForOneValidatorIsWrong() {
        dealAs5(deal ->
                new Deal(deal.seen(), deal.commitments(), deal.possession(), with(deal.shares(), 1, Scalar.ONE)));
        assertThat(all).extracting(Ceremony::outcome).containsOnly(new Aborted(2, 5, Fault.BAD_SHARE));
    }

    @Test
    void namesADealerThatLeavesSharesOut() {
        dealAs5(deal -> new Deal(deal.seen(), deal.commitments(), deal.possession(), List.of()));
        assertAllBlame(5, Fault.BAD_SHARE);
    }

    @Test
    void namesADealerThatChangesItsPolynomial() {
        dealAs5(deal -> new Dealer(roster, 5, Scalar.of(2), 3).deal(deal.seen()));
        assertAllBlame(5, Fault.BROKEN_COMMIT);
    }

    @Test
    void namesADealerThatCannotProvePossession() {
        dealAs5(deal -> new Deal(
                deal.seen(), deal.commitments(), new Possession(Element.GENERATOR, Scalar.ONE), deal.shares()));
        assertAllBlame(5, Fault.NO_POSSESSION);
    }

    @Test
    void aDealerCannotFrameAnotherWithAForgedCommit() {
        dealAs5(deal -> {
            Seen forged =
                    new Seen(deal.seen().get(1).commit(), deal.seen().getFirst().signature());
            return new Deal(with(deal.seen(), 0, forged), deal.commitments(), deal.possession(), deal.shares());
        });
        assertAllBlame(5, Fault.FORGED_COMMITS);
    }

    @Test
    void namesAValidatorThatShowsTwoCommits() {
        start(3, 5);
        all.removeLast();
        Dealer first = new Dealer(roster, 5, Scalar.ONE, 3);
        Dealer second = new Dealer(roster, 5, Scalar.of(2), 3);
        List<Dealer> shown = List.of(first, first, second, second);
        for (int i = 0; i < 4; i++) {
            all.get(i).receive(signed(5, shown.get(i).commit()));
        }
        exchange();
        for (int i = 0; i < 4; i++) {
            all.get(i)
                    .receive(signed(
                            5,
                            shown.get(i)
                                    .deal(((Deal) all.get(i).outbox().getLast().statement()).seen())));
        }
        assertAllBlame(5, Fault.TWO_STATEMENTS);
    }

    @Test
    void namesAValidatorWhoseEncryptionKeyWouldExposeItsShares() {
        start(3, 5);
        all.removeLast();
        announce(5, new Commit(Digest.ZERO, Element.IDENTITY));
        assertAllBlame(5, Fault.BAD_ENCRYPTION_KEY);
    }

    @Test
    void namesAValidatorThatConfirmsSomethingElse() {
        dealAs5(deal -> deal);
        assertThat(all.getFirst().outcome()).isEqualTo(new Waiting(List.of(5)));
        announce(
                5,
                new Confirm(
                        Digest.ZERO,
                        ((Confirm) all.getFirst().outbox().getLast().statement()).key()));
        assertAllBlame(5, Fault.OTHER_KEY);
    }

    @Test
    void ignoresWhatWasNotSignedForThisRoster() {
        start(3, 5);
        Statement abort = new Statement.Abort(1, Fault.BAD_SHARE);
        Roster other = new Roster(new Digest(1, 0, 0, 0), 3, roster.identities());
        assertThat(all.getFirst().receive(Signed.sign(other, 2, identities.get(1), abort)))
                .isFalse();
        for (int claimed : new int[] {0, 3, 6}) {
            assertThat(all.getFirst().receive(Signed.sign(roster, claimed, identities.get(1), abort)))
                    .isFalse();
        }
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Ceremony.start(roster, SigningKey.generate(random), random))
                .withMessageContaining("not on the roster");
    }

    private void start(int threshold, int validators) {
        identities = Stream.generate(() -> SigningKey.generate(random))
                .limit(validators)
                .toList();
        roster = new Roster(
                Digest.ZERO,
                threshold,
                identities.stream().map(SigningKey::verifyingKey).toList());
        all = new ArrayList<>(identities.stream()
                .map(key -> Ceremony.start(roster, key, random))
                .toList());
    }

    /** Four honest validators run with a fifth that commits honestly and then changes its deal. */
    private void dealAs5(UnaryOperator<Deal> change) {
        start(3, 5);
        all.removeLast();
        Dealer dealer = new Dealer(roster, 5, Scalar.ONE, 3);
        announce(5, dealer.commit());
        exchange();
        announce(
                5,
                change.apply(
                        dealer.deal(((Deal) all.getFirst().outbox().getLast().statement()).seen())));
        exchange();
    }

    private void exchange() {
        for (int step = 0; step < 3; step++) {
            all.stream()
                    .flatMap(c -> c.outbox().stream())
                    .toList()
                    .forEach(message -> all.forEach(c -> c.receive(message)));
        }
    }

    private void announce(int sender, Statement statement) {
        all.forEach(ceremony -> ceremony.receive(signed(sender, statement)));
    }

    private Signed signed(int sender, Statement statement) {
        return Signed.sign(roster, sender, identities.get(sender - 1), statement);
    }

    private void assertAllBlame(int culprit, Fault fault) {
        for (Ceremony ceremony : all) {
            assertThat(ceremony.outcome()).isInstanceOfSatisfying(Aborted.class, aborted -> {
                assertThat(aborted.culprit()).isEqualTo(culprit);
                assertThat(aborted.fault()).isEqualTo(fault);
            });
        }
    }

    private static <T> List<T> with(List<T> list, int index, T value) {
        List<T> changed = new ArrayList<>(list);
        changed.set(index, value);
        return changed;
    }
}
