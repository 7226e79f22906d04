package gavel.core.opening;

import static gavel.core.opening.Openings.DAY;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.message.OpeningMessage.Keys;
import gavel.core.message.OpeningMessage.OfChunk;
import gavel.core.message.OpeningMessage.Propose;
import gavel.core.message.OpeningMessage.Proved;
import gavel.core.message.OpeningMessage.Release;
import gavel.core.message.OpeningMessage.Shared;
import gavel.core.opening.Openings.Sent;
import gavel.crypto.group.Element;
import gavel.crypto.group.Scalar;
import gavel.crypto.tdh2.Claim;
import gavel.crypto.tdh2.ProvedShares;
import gavel.protocol.ledger.Command;
import gavel.protocol.opening.Blind;
import gavel.protocol.opening.Combination;
import gavel.protocol.opening.Form;
import gavel.protocol.opening.OpenBlinds;
import gavel.protocol.opening.Opened;
import gavel.protocol.opening.OpenedChunk;
import gavel.protocol.opening.ProvedBlind;
import gavel.protocol.opening.SealedBlinds;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class BlindsTest {
    private final Openings all = new Openings(DAY, 1);

    @Test
    void whateverWasSentBeforeEveryoneCrashedOpensAllOrNothing() {
        int opened = 0;
        int sealed = 0;
        for (int seed = 0; seed < 24; seed++) {
            Openings run = new Openings(DAY, seed);
            run.close();
            run.agenda.runFor(ofMillis(5L * seed));
            while (!run.living().isEmpty()) {
                run.agenda.runFor(ofMillis(run.random.nextInt(10 + 2 * seed)));
                run.living().get(run.random.nextInt(run.living().size())).host.crash();
            }
            Optional<Opened> seen = eavesdrop(run);
            seen.ifPresent(DAY::assertRight);
            opened += seen.isPresent() ? 1 : 0;
            sealed += seen.isPresent() ? 0 : 1;
        }
        assertThat(List.of(opened, sealed)).as("both outcomes were reached").allMatch(count -> count > 0);
    }

    @Test
    void oneReleaseShortOpensNothingAndTheLastOpensEverything() {
        all.close();
        all.agenda.runUntil(ofSeconds(1), () -> all.auction.unlock().isPresent());
        all.crash(5, 6, 7);
        all.assertSealedAfter(ofSeconds(10));
        assertThat(eavesdrop(all)).isEmpty();
        all.member(7).start();
        all.agenda.runUntil(ofSeconds(1), () -> all.sent(Release.class).stream().anyMatch(sent -> sent.from() == 7));
        DAY.assertRight(eavesdrop(all).orElseThrow());
        all.assertOpensWithin(ofSeconds(2));
    }

    @Test
    void chunksWithAWrongBlindOfVersion1AreCombinedAgainFromBlindedShares() {
        all.tamperLog = (from, command) -> from <= 2 ? spoil(command) : command;
        all.close();
        all.assertOpensWithin(ofSeconds(1), 3, 4, 5, 6, 7);
        assertThat(all.sent(Proved.class)).anyMatch(sent -> ((Proved) sent.message()).form() == Form.PLAIN);
        assertThat(all.sent(Shared.class)).allMatch(sent -> ((Shared) sent.message()).form() == Form.BLINDED);
        DAY.assertRight(Opened.verify(DAY.cluster, DAY.id, DAY.lanes, _ -> false, DAY.reserves, all.evidence(3)));
    }

    @Test
    @ExpectedToFail(
            value = "a wrong blind of version 1 shows only after the release",
            withExceptions = AssertionError.class)
    void theReleaseOpensEverythingEvenIfABlindOfVersion1IsWrong() {
        all.tamperLog = (from, command) -> from == 1 ? spoil(command) : command;
        all.close();
        all.agenda.runUntil(
                ofSeconds(1),
                () -> all.sent(Release.class).stream()
                                .map(Sent::from)
                                .distinct()
                                .count()
                        >= DAY.cluster.quorum());
        all.crash(1, 2, 3, 4, 5, 6, 7);
        DAY.assertRight(eavesdrop(all).orElseThrow());
    }

    @Test
    void blindsThatVersion1LoggedOpenBesideProvedOnes() {
        all.tamperLog = (from, command) -> from <= 4 && command instanceof Command.Publish
                ? new Command.PublishBlind(Blind.make(
                        DAY.cluster,
                        DAY.id,
                        from,
                        DAY.share(from).blind(DAY.id),
                        DAY.identities.get(from - 1),
                        all.random))
                : command;
        all.close();
        all.assertOpensWithin(ofMillis(400));
        assertThat(all.sent(Proved.class)).allMatch(sent -> ((Proved) sent.message()).form() == Form.BLINDED);
    }

    @Test
    void aBlindThatSealsAnotherScalarDoesNotVerify() {
        var identity = DAY.identities.getFirst();
        ProvedBlind other = ProvedBlind.make(DAY.cluster, DAY.id, 1, Scalar.of(2), identity, all.random);
        assertThat(other.verify(DAY.cluster)).isTrue();
        assertThat(ProvedBlind.sign(DAY.id, 1, Element.GENERATOR, other.sealed(), identity)
                        .verify(DAY.cluster))
                .isFalse();
    }

    @Test
    void oneRightCopyAmongWrongOnesOpensItsBlind() {
        var identity = DAY.identities.getFirst();
        List<Blind> copies = new ArrayList<>();
        for (int value : new int[] {2, 1, 3}) {
            Blind copy = ProvedBlind.make(DAY.cluster, DAY.id, 1, Scalar.of(value), identity, all.random)
                    .copies()
                    .getFirst();
            copies.add(Blind.sign(DAY.id, 1, Element.GENERATOR, copy.sealed(), identity));
        }
        SealedBlinds sealed = new SealedBlinds(DAY.cluster.key(), DAY.id, copies);
        OpenBlinds open = sealed.open(IntStream.rangeClosed(3, 7)
                .mapToObj(j -> DAY.share(j).provedShares(sealed.ciphertexts()))
                .toList());
        assertThat(open.of(1)).isEqualTo(Scalar.ONE);
    }

    @Test
    void plainSharesMakeUpForTooFewGoodBlinds() {
        all.tamperLog = (from, command) ->
                from <= 2 ? spoil(command) : from >= 6 && command instanceof Command.Publish ? null : command;
        all.close();
        all.assertOpensWithin(ofSeconds(2), 3, 4, 5, 6, 7);
        assertThat(all.sent(Shared.class)).anyMatch(sent -> ((Shared) sent.message()).form() == Form.PLAIN);
    }

    @Test
    void wrongSharesAreFoundOutWhileMakingUpForAWrongBlind() {
        all.tamperLog = (from, command) -> from == 1 ? spoil(command) : command;
        all.tamper = sent -> sent.from() == 2 && all.auction.unlock().isPresent() && sent.message() instanceof Shared s
                ? new Sent(
                        2,
                        sent.to(),
                        new Shared(s.auction(), s.chunk(), s.skipped(), s.form(), Forgeries.wrong(s.shares())))
                : sent;
        all.close();
        all.assertOpensWithin(ofSeconds(2), 3, 4, 5, 6, 7);
    }

    @Test
    void oneValidatorCanFinishAloneOnceTheBlindsAreOpen() {
        all.tamper = sent -> sent.message() instanceof Keys ? null : sent;
        all.close();
        all.agenda.runUntil(
                ofSeconds(1),
                () -> Tables.BLINDS.get(all.member(1).self.store(), DAY.id).isPresent());
        all.crash(2, 3, 4, 5, 6, 7);
        all.assertOpensWithin(ofSeconds(1));
    }

    /** The same key Z, with some other scalar sealed, as a log of version 1 may have it. */
    private Command spoil(Command command) {
        if (!(command instanceof Command.PublishProvedBlind(ProvedBlind blind))) {
            return command;
        }
        var identity = DAY.identities.get(blind.validator() - 1);
        Blind other = Blind.make(DAY.cluster, DAY.id, blind.validator(), Scalar.ONE, identity, all.random);
        return new Command.PublishBlind(Blind.sign(DAY.id, blind.validator(), blind.key(), other.sealed(), identity));
    }

    /**
     * What an observer of the log and all traffic gets. Short of a quorum's releases, no plain share or key may have
     * been sent; with them, every chunk must open, or {@link Opened#verify} throws.
     */
    private static Optional<Opened> eavesdrop(Openings run) {
        Map<Integer, ProvedShares> releases = new TreeMap<>();
        Map<Digest, Claim> claims = new HashMap<>();
        for (Sent sent : run.traffic) {
            if (sent.message() instanceof Release release) {
                release.releases().forEach(shares -> releases.put(shares.validator(), shares));
            } else if (sent.message() instanceof Propose propose) {
                claims.put(propose.claim().digest(), propose.claim());
            }
        }
        if (releases.size() < DAY.cluster.quorum()) {
            assertThat(run.traffic).noneMatch(sent -> sent.message() instanceof OfChunk of && of.form() == Form.PLAIN);
            return Optional.empty();
        }
        OpenBlinds blinds = new SealedBlinds(DAY.cluster.key(), DAY.id, run.auction.blinds())
                .open(releases.values().stream().limit(DAY.cluster.quorum()).toList());
        assertThat(IntStream.rangeClosed(1, DAY.cluster.size())).allMatch(blinds::has);
        List<OpenedChunk> evidence = run.sent(Proved.class).stream()
                .map(sent -> (Proved) sent.message())
                .map(p -> OpenedChunk.of(
                        new Combination(p.chunk(), Optional.empty(), p.form(), claims.get(p.claim()), p.proofs()),
                        blinds))
                .toList();
        return Optional.of(Opened.verify(DAY.cluster, DAY.id, DAY.lanes, _ -> false, DAY.reserves, evidence));
    }
}
