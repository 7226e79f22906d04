package gavel.core.opening;

import static gavel.core.opening.Forgeries.wrong;
import static gavel.core.opening.Openings.DAY;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.message.OpeningMessage;
import gavel.core.message.OpeningMessage.Ask;
import gavel.core.message.OpeningMessage.Confirm;
import gavel.core.message.OpeningMessage.Keys;
import gavel.core.message.OpeningMessage.Propose;
import gavel.core.message.OpeningMessage.Proved;
import gavel.core.message.OpeningMessage.Release;
import gavel.core.message.OpeningMessage.Shared;
import gavel.core.message.OpeningMessage.Unsealed;
import gavel.core.message.OpeningMessage.Whole;
import gavel.core.message.OpeningMessage.Witnessed;
import gavel.core.opening.Openings.Sent;
import gavel.crypto.group.Element;
import gavel.crypto.sign.Signature;
import gavel.crypto.tdh2.Claim;
import gavel.crypto.tdh2.Elements;
import gavel.crypto.tdh2.ProvedShares;
import gavel.crypto.tdh2.ShareProof;
import gavel.protocol.opening.Endorsement;
import gavel.protocol.opening.Openable;
import gavel.protocol.opening.OpenedBundle;
import gavel.protocol.opening.Places;
import gavel.protocol.opening.Testimony;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two liars of seven forge or withhold each kind of message in turn. All times are virtual. */
class LiarsTest {
    private static final Signature NO_SIGNATURE = Signature.fromBytes(new byte[Signature.SIZE]);

    private final Openings all = new Openings(DAY, 1);

    @Test
    void othersTakeOverFromOpenersThatAskAndNeverPropose() {
        lie(message -> message instanceof Ask ? message : null);
    }

    @Test
    void doesNotWaitForMembersThatShareAndNeverConfirm() {
        lie(message -> message instanceof Confirm ? null : message);
    }

    @Test
    void wrongSharesAreFoundOut() {
        lie(message -> message instanceof Shared s
                ? new Shared(s.auction(), s.chunk(), s.skipped(), s.form(), wrong(s.shares()))
                : message);
    }

    @Test
    void sharesThatAreNoPointsAreFoundOut() {
        lie(message -> message instanceof Shared s
                ? new Shared(s.auction(), s.chunk(), s.skipped(), s.form(), new Elements(new byte[32 * 99]))
                : message);
    }

    @Test
    void wrongProofsAreFoundOut() {
        lie(message -> {
            if (message instanceof Confirm c) {
                ShareProof p = c.proof();
                var forged = new ShareProof(p.validator(), Element.GENERATOR, p.a(), p.b(), p.f());
                return new Confirm(c.auction(), c.chunk(), c.form(), c.claim(), forged, c.endorsement());
            }
            return message;
        });
    }

    @Test
    void aWrongCombinationIsNeverAccepted() {
        lie(message -> switch (message) {
            case Proved p -> p.with(Places.NONE, wrong(proposed(p)));
            case Whole w -> new Whole(w.auction(), wrong(w.combination()), w.testimony());
            default -> message;
        });
    }

    @Test
    void aWrongCombinationWithNoTestimonyIsNeverAccepted() {
        lie(message -> message instanceof Whole w
                ? new Whole(w.auction(), wrong(w.combination()), Optional.empty())
                : message);
    }

    @Test
    void liarsCannotTestifyThatOtherCiphertextsAreValid() {
        lie(message -> {
            if (message instanceof Whole(var auction, var combination, var testimony)) {
                Testimony real = testimony.orElseThrow();
                int size = real.openable().size();
                var moved = new Openable(
                        size,
                        IntStream.range(0, size - real.openable().count())
                                .boxed()
                                .toList());
                Digest statement = Testimony.statement(
                        auction, 0, combination.chunk(), combination.claim().digest(), moved, real.sums());
                return new Whole(
                        auction, combination, Optional.of(new Testimony(moved, real.sums(), byLiars(statement, 5))));
            }
            return message;
        });
    }

    @Test
    void membersWhoSignSomethingElseAreFoundOut() {
        lie(message -> message instanceof Confirm c
                ? new Confirm(c.auction(), c.chunk(), c.form(), c.claim(), c.proof(), NO_SIGNATURE)
                : message);
    }

    @Test
    void witnessesWhoSignSomethingElseAreReplaced() {
        lie(message -> message instanceof Witnessed w ? new Witnessed(w.auction(), w.chunks(), NO_SIGNATURE) : message);
    }

    @Test
    void silentWitnessesAreReplaced() {
        lie(message -> message instanceof Witnessed ? null : message);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void amountsThatOnlyLiarsSignedAreNeverAccepted(int signatures) {
        lie(message -> {
            if (message instanceof Unsealed u) {
                OpenedBundle zeros = Forgeries.wrong(u.opened());
                return new Unsealed(u.auction(), zeros, byLiars(zeros.statement(u.auction(), 0), signatures));
            }
            return message;
        });
    }

    @Test
    @ExpectedToFail(
            value = "amounts are taken on the word of one more than the liars that are withstood",
            withExceptions = AssertionError.class)
    void amountsAreRightEvenWithOneLiarTooMany() {
        lie(message -> {
            if (message instanceof Unsealed u) {
                OpenedBundle zeros = Forgeries.wrong(u.opened());
                Digest statement = zeros.statement(u.auction(), 0);
                List<Endorsement> three = IntStream.of(2, 3, 4)
                        .mapToObj(liar -> new Endorsement(
                                liar, DAY.identities.get(liar - 1).sign(statement)))
                        .toList();
                return new Unsealed(u.auction(), zeros, three);
            }
            return message;
        });
    }

    @Test
    void witnessesSignaturesDoNotCoverOtherAmounts() {
        lie(message -> message instanceof Unsealed u
                ? new Unsealed(u.auction(), Forgeries.wrong(u.opened()), u.witnesses())
                : message);
    }

    @Test
    void wrongKeysAreNeverAccepted() {
        lie(message -> message instanceof Keys k
                ? new Keys(
                        k.auction(),
                        k.chunks(),
                        k.keys().stream().map(Forgeries::wrong).toList())
                : message);
    }

    @Test
    void releasesThatAreNoPointsStopNobody() {
        lie(message -> message instanceof Release r
                ? new Release(
                        r.auction(),
                        r.releases().stream()
                                .map(one -> new ProvedShares(noPoints(one.shares()), one.proof()))
                                .toList())
                : message);
    }

    private static Elements noPoints(Elements shares) {
        byte[] bytes = new byte[shares.size() * Element.SIZE];
        Arrays.fill(bytes, (byte) -1);
        return new Elements(bytes);
    }

    @Test
    void wrongReleasesAreNeverAccepted() {
        lie(message -> message instanceof Release r
                ? new Release(
                        r.auction(),
                        r.releases().stream()
                                .map(one -> new ProvedShares(wrong(one.shares()), one.proof()))
                                .toList())
                : message);
    }

    @Test
    @ExpectedToFail(
            value = "whoever sends the last part of an opening can use it first",
            withExceptions = AssertionError.class)
    void liarsReadNothingWhileTooFewHonestValidatorsAreUp() {
        all.tamper =
                sent -> (sent.from() == 2 || sent.from() == 3) && sent.to() != 2 && sent.message() instanceof Release
                        ? null
                        : sent;
        all.crash(6, 7);
        all.close();
        all.agenda.runFor(ofSeconds(5));
        assertThat(all.living().stream()
                        .filter(member -> member.opening.opened().isPresent())
                        .map(member -> member.number))
                .isEmpty();
    }

    /** True signatures of the two liars, repeated to make up the number. */
    private static List<Endorsement> byLiars(Digest statement, int count) {
        return IntStream.range(0, count)
                .map(i -> 2 + i % 2)
                .mapToObj(liar ->
                        new Endorsement(liar, DAY.identities.get(liar - 1).sign(statement)))
                .toList();
    }

    private Claim proposed(Proved proved) {
        return all.sent(Propose.class).stream()
                .map(sent -> ((Propose) sent.message()).claim())
                .filter(claim -> claim.digest().equals(proved.claim()))
                .findFirst()
                .orElseThrow();
    }

    /** Validators 2 and 3, who have most first turns, change what they send. The other five must open all the same. */
    private void lie(UnaryOperator<OpeningMessage> change) {
        List<Sent> changed = new ArrayList<>();
        all.tamper = sent -> {
            OpeningMessage message =
                    sent.from() == 2 || sent.from() == 3 ? change.apply(sent.message()) : sent.message();
            if (!sent.message().equals(message)) {
                changed.add(sent);
            }
            return message == null ? null : new Sent(sent.from(), sent.to(), message);
        };
        all.close();
        all.assertOpensWithin(ofSeconds(2), 1, 4, 5, 6, 7);
        assertThat(changed).isNotEmpty();
    }
}
