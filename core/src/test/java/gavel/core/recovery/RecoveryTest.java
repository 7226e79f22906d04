package gavel.core.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.core.TestCluster;
import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.message.Boot;
import gavel.core.message.LogMemory;
import gavel.core.message.Memory;
import gavel.core.message.RecoveryMessage.Ask;
import gavel.core.message.RecoveryMessage.Part;
import gavel.core.message.RecoveryMessage.Tell;
import gavel.crypto.sign.Signature;
import gavel.protocol.Address;
import gavel.protocol.Move;
import gavel.protocol.Roster;
import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Validator 1 of 21 starts on an empty disk. The test plays the others. */
class RecoveryTest {
    private static final TestCluster ALL = TestCluster.of(21, 14, 1);
    private static final Memory NOTHING = new Memory(LogMemory.EMPTY, Optional.empty());

    private final ManualHost host = new ManualHost();
    private final Self self = ALL.self(1, host);
    private final List<Map<Integer, Memory>> heard = new ArrayList<>();
    private Recovery recovery =
            new Recovery(self, new Whereabouts(self, self.cluster()), (_, _) -> NOTHING, heard::add);

    private static Boot boot(int validator, int number) {
        Self signer = ALL.self(validator, new ManualHost());
        return Boot.sign(
                signer.cluster(),
                signer.shard(),
                signer.validator(),
                number,
                new Boot.Start(0, Optional.empty()),
                signer.identity());
    }

    private Ask question() {
        host.runMs(0);
        return host.take(Ask.class).getLast();
    }

    private void tell(Ask ask, int from, int to, boolean refilling, Boot... boots) {
        for (int peer = from; peer <= to; peer++) {
            recovery.onMessage(
                    peer,
                    Address.LISTED,
                    new Tell(ask.nonce(), refilling, List.of(boots), ask.boot().map(_ -> NOTHING)));
        }
    }

    private Ask registration(Boot... known) {
        recovery.start();
        tell(question(), 2, 14, false, known);
        return question();
    }

    @Test
    void takesTheBootAfterTheHighestThatItsPeersCanProve() {
        Boot invented = new Boot(Optional.empty(), 1, 1_000, boot(2, 1_000).signature());
        assertThat(registration(boot(1, 4), invented).boot().orElseThrow().number())
                .isEqualTo(5);
    }

    @Test
    void needsThirteenOthersOfWhomEightAreWhole() {
        Ask ask = registration();
        tell(ask, 2, 8, false);
        tell(ask, 9, 14, true);
        assertThat(heard).isEmpty();
        tell(ask, 9, 9, false);
        assertThat(heard)
                .singleElement()
                .satisfies(memories -> assertThat(memories).hasSize(13));
    }

    @Test
    void aRivalWithItsNumberMakesItBeginAgainWithTheLog() {
        tell(registration(), 2, 14, false);
        recovery.askAbout(Optional.of(new Part(Digest.ZERO, 1)), _ -> {});
        Ask ofAuction = question();
        tell(
                ofAuction,
                2,
                2,
                false,
                new Boot(boot(1, 1).start(), 1, 1, boot(2, 1).signature()));
        assertThat(host.take(Ask.class)).as("a forged rival").isEmpty();

        tell(ofAuction, 3, 3, false, boot(1, 1));
        Ask again = question();
        assertThat(again.boot().orElseThrow().number()).isEqualTo(2);
        assertThat(again.part()).isEmpty();
        tell(again, 2, 14, false);
        assertThat(heard).hasSize(2);
    }

    @Test
    void aMachineThatHasBeenReplacedRegistersNothing() {
        recovery.start();
        tell(question(), 2, 21, false, bootOfASpare());
        host.runMs(1_000);
        assertThat(host.take(Ask.class)).allMatch(ask -> ask.boot().isEmpty());
        assertThat(recovery.superseded()).isTrue();
    }

    @Test
    void aSpareMovesOnTwelveWholeDisksAndNeedsOneMoreAnswer() {
        Recovery.takeOver(host, new Leave(Takeover.GONE, bootOfASpare().address(), 1));
        host.runMs(100);
        Whereabouts whereabouts = new Whereabouts(self, self.cluster());
        recovery = new Recovery(self, whereabouts, (_, _) -> NOTHING, heard::add);
        recovery.start();
        Ask first = question();
        tell(first, 2, 12, false, bootOfASpare());
        tell(first, 13, 14, true);
        assertThat(whereabouts.isHere()).isFalse();
        tell(first, 13, 13, false);
        assertThat(whereabouts.isHere()).isTrue();

        Ask registering = question();
        tell(registering, 2, 12, false);
        tell(registering, 13, 21, true);
        assertThat(heard).isEmpty();
        tell(registering, 13, 13, false);
        assertThat(heard).hasSize(1);
    }

    @Test
    void aBootThatAnEarlierReleaseStoredStillVerifies() {
        Signature signature =
                self.identity().sign(new Domain("boot").hash(self.cluster().id(), 0, 1, 4));
        Boot stored = Wire.decode(Boot.class, Wire.concat(1, 4, signature));
        assertThat(registration(stored).boot().orElseThrow().number()).isEqualTo(5);
    }

    private Boot bootOfASpare() {
        Address there = Address.of(new Roster.Endpoint("spare", 1, 2));
        Move move = Move.sign(self.cluster(), 1, 0, 1, there, self.identity());
        return Boot.sign(self.cluster(), 0, 1, 10, new Boot.Start(0, Optional.of(move)), self.identity());
    }

    @Test
    void anAnswerToAnEarlierQuestionDoesNotCount() {
        Ask ask = registration();
        tell(ask, 2, 13, false);
        tell(new Ask(Digest.ZERO, ask.boot(), Optional.empty()), 14, 21, false);
        assertThat(heard).isEmpty();
    }

    @Test
    void anAnswerFromAPeerThatHasStartedAgainSinceDoesNotCount() {
        Ask ask = registration();
        tell(ask, 2, 2, false, boot(2, 1));
        tell(ask, 3, 14, false, boot(2, 2));
        assertThat(heard).isEmpty();
        tell(ask, 2, 2, false, boot(2, 2));
        assertThat(heard).hasSize(1);
    }

    /** Liars can pin about 11 MB of certificates in each of eight auctions, and a message holds 32. */
    @Test
    void eachAuctionHasAQuestionOfItsOwnThatNeedsAsManyAnswers() {
        Ask ofLog = registration();
        tell(ofLog, 2, 14, false);
        List<Map<Integer, Memory>> ofAuction = new ArrayList<>();
        recovery.askAbout(Optional.of(new Part(Digest.ZERO, 1)), ofAuction::add);
        host.sent.clear();
        host.runMs(250);
        Ask ask = question();
        assertThat(ask.part()).contains(new Part(Digest.ZERO, 1));
        assertThat(ask.boot()).isEqualTo(ofLog.boot());
        tell(ofLog, 15, 21, false);
        tell(ask, 2, 13, false);
        assertThat(ofAuction).isEmpty();
        tell(ask, 21, 21, false);
        assertThat(ofAuction).hasSize(1);
        assertThat(heard).hasSize(1);
    }

    @Test
    void aPeerThatWasOutOfReachIsToldOfTheBootLater() {
        Ask ask = registration();
        tell(ask, 2, 14, false);
        recovery.registerAgainAt(new Peer(21, 0));
        assertThat(host.sent).containsExactly(new ManualHost.Sent(List.of(new Peer(21, 0)), ask));
    }

    @Test
    void aPeersBootIsOnDiskBeforeItIsAnswered() {
        host.diskStalled = true;
        recovery.onMessage(2, Address.LISTED, new Ask(Digest.ZERO, Optional.of(boot(2, 3)), Optional.empty()));
        host.runMs(10);
        assertThat(host.take(Tell.class)).isEmpty();
        host.diskStalled = false;
        host.runMs(0);
        assertThat(host.take(Tell.class)).singleElement().matches(Tell::refilling);
        Self restarted = ALL.self(1, host.afterCrash());
        assertThat(new BootTable(restarted, new Whereabouts(restarted, restarted.cluster())).all())
                .containsExactly(boot(2, 3));
    }

    @Test
    void aDiskThatIsSaidToBeNewCountsAsLostUntilEveryPeerKnowsOfNoStart() {
        Recovery.genesisIfAllAgree(host);
        recovery.start();
        Ask ask = question();
        tell(ask, 2, 20, true);
        assertThat(recovery.refilling()).isTrue();
        tell(ask, 21, 21, true);
        assertThat(recovery.refilling()).isFalse();
    }

    @Test
    void onePeerThatHasRunShowsThatADiskIsNotNew() {
        Recovery.genesisIfAllAgree(host);
        recovery.start();
        Ask ask = question();
        tell(ask, 21, 21, false, boot(21, 1));
        tell(ask, 2, 20, true);
        assertThat(recovery.refilling()).isTrue();
    }

    @Test
    void aShardThatHasLostEveryDiskDoesNotBeginAgainByItself() {
        recovery.start();
        tell(question(), 2, 21, true);
        assertThat(recovery.refilling()).isTrue();
    }

    @Test
    void aFirstStartIsNotALostDisk() {
        assertThat(recovery.refilling()).isTrue();
        Recovery.genesis(host);
        host.runMs(0);
        assertThat(new Recovery(self, new Whereabouts(self, self.cluster()), (_, _) -> NOTHING, heard::add).refilling())
                .isFalse();
    }
}
