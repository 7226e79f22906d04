package gavel.core.opening;

import static gavel.core.opening.Openings.DAY;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.host.Peer;
import gavel.core.message.OpeningMessage.Ask;
import gavel.core.message.OpeningMessage.OfChunk;
import gavel.core.message.OpeningMessage.Propose;
import gavel.core.message.OpeningMessage.Release;
import gavel.core.message.OpeningMessage.Shared;
import gavel.core.message.OpeningMessage.WantRelease;
import gavel.core.opening.Openings.Sent;
import gavel.crypto.group.Element;
import gavel.crypto.group.Group;
import gavel.crypto.tdh2.Ciphertext;
import gavel.crypto.tdh2.SealedScalar;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.opening.ChunkId;
import gavel.protocol.opening.Form;
import gavel.protocol.opening.ProvedBlind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Nothing that could open a bid leaves a validator before the unlock and its own clock allow it. */
class GateTest {
    private final Openings all = new Openings(DAY, 1);

    @Test
    void sendsOnlyBlindedSharesOfWholeChunksWithoutTheCloseEntry() {
        all.assertSealedAfter(ofSeconds(50));
        assertOnlyBlinded();
        assertThat(all.sent(Shared.class).stream()
                        .map(sent -> ((Shared) sent.message()).chunk())
                        .distinct())
                .containsExactlyInAnyOrder(
                        new ChunkId(Optional.empty(), 0),
                        new ChunkId(Optional.of(Day.BUSY), 0),
                        new ChunkId(Optional.of(Day.BUSY), 1));
    }

    @Test
    void releasesNothingBeforeItsOwnClockHasPassedTheClose() {
        all.logCut();
        all.assertSealedAfter(Day.CLOSE.minusMillis(1));
        assertThat(all.auction.unlock()).isPresent();
        assertOnlyBlinded();
        all.assertOpensWithin(ofSeconds(1));
    }

    @Test
    void releasesNothingWithoutTheUnlockWhateverItIsAsked() {
        all.tamperLog = (_, command) -> command instanceof Command.HoldShard ? null : command;
        all.close();
        all.agenda.runFor(ofSeconds(1));
        Propose seen = (Propose) all.sent(Propose.class).getFirst().message();
        for (Openings.Member member : all.living()) {
            member.opening.onMessage(new Peer(1, 0), new Ask(DAY.id, seen.chunk(), seen.skipped(), Form.PLAIN));
            member.opening.onMessage(
                    new Peer(1, 0), new Propose(DAY.id, seen.chunk(), seen.skipped(), Form.PLAIN, seen.claim()));
            member.opening.onMessage(new Peer(1, 0), new WantRelease(DAY.id));
        }
        all.assertSealedAfter(ofSeconds(20));
        assertOnlyBlinded();
    }

    @Test
    void aHoldThatCameTooEarlyForTheLogIsOfferedAgainAsSoonAsTheLogMoves() {
        List<Integer> offered = new ArrayList<>();
        all.tamperLog = (from, command) -> command instanceof Command.HoldShard && offered.add(from) ? null : command;
        all.close();
        all.agenda.runUntil(ofSeconds(5), () -> offered.contains(1));
        offered.clear();
        all.member(1).opening.advance();
        assertThat(offered).contains(1);
    }

    /** A round that one proof kept and the other showed would give the blind away. */
    @Test
    void aBlindThatIsProvedAgainAfterARestartSharesNoRoundWithTheFirstProof() {
        List<ProvedBlind> proofs = new ArrayList<>();
        all.tamperLog = (from, command) -> {
            if (from == 1 && command instanceof Command.PublishProvedBlind(ProvedBlind blind)) {
                proofs.add(blind);
                return null;
            }
            return command;
        };
        all.agenda.runFor(ofSeconds(1));
        all.crash(1);
        all.member(1).start();
        all.agenda.runFor(ofSeconds(1));

        assertThat(proofs).hasSize(2);
        assertThat(proofs.getLast().key()).isEqualTo(proofs.getFirst().key());
        assertThat(proofs.stream().flatMap(proof -> rounds(proof.sealed()))).doesNotHaveDuplicates();
    }

    /** Each round's u. */
    private static Stream<Element> rounds(SealedScalar sealed) {
        return Stream.concat(
                sealed.copies().stream().map(Ciphertext::u),
                Group.standard().generator().multiply(sealed.shown()).elements().stream());
    }

    @Test
    void neverOpensACancelledAuction() {
        all.agenda.runFor(ofSeconds(1));
        all.order(new Instruction.Cancel(DAY.id, "postponed"));
        all.assertSealedAfter(ofSeconds(50));
        assertOnlyBlinded();
    }

    private void assertOnlyBlinded() {
        assertThat(all.traffic)
                .extracting(Sent::message)
                .noneMatch(message ->
                        message instanceof Release || (message instanceof OfChunk of && of.form() == Form.PLAIN));
    }
}
