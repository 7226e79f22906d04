package gavel.core.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.core.TestCluster;
import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.message.Boot;
import gavel.core.message.HoldingsMessage.AskHeld;
import gavel.core.message.HoldingsMessage.NotHeld;
import gavel.core.message.LogMemory;
import gavel.core.message.Memory;
import gavel.core.message.RecoveryMessage.Ask;
import gavel.core.message.RecoveryMessage.Tell;
import gavel.protocol.Address;
import gavel.protocol.Cluster;
import gavel.protocol.Move;
import gavel.protocol.Placement;
import gavel.protocol.Roster;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Validator 1 of 21 has a second process. The test plays that one, and the other validators. */
class TwoProcessesTest {
    private static final TestCluster ALL = TestCluster.of(21, 14, 1);
    private static final Memory NOTHING = new Memory(LogMemory.EMPTY, Optional.empty());

    private final ManualHost host = new ManualHost();
    private final Self self = ALL.self(1, host);
    private final Whereabouts whereabouts = new Whereabouts(self, self.cluster());

    /** The second began on an empty disk at the same address while the first was paused, so there is no move. */
    @Test
    void aLiarCannotGiveAnOldProcessItsSuccessorsNumber() {
        Recovery.genesis(host);
        host.runMs(0);
        Recovery recovery = start();
        answer(recovery);
        answer(recovery);
        assertThat(self.vote(Digest.ZERO).boots().of(1)).isEqualTo(1);

        Boot successors = Boot.sign(self.cluster(), 0, 1, 2, new Boot.Start(7, Optional.empty()), self.identity());
        new HeldInquiry(self, recovery)
                .onQuestion(21, new AskHeld(successors, Digest.ZERO, List.of()), Optional.empty());

        assertThat(self.vote(Digest.ZERO).boots().of(1)).isLessThan(2);
    }

    /** A copy of its host was started, and stopped again. */
    @Test
    void aProcessStopsVotingOnceEveryQuorumKnowsOfALaterStart() {
        Recovery.genesis(host);
        host.runMs(0);
        Recovery recovery = start();
        answer(recovery);
        answer(recovery);
        Boot.Start start = new Boot.Start(7, Optional.empty());
        Boot forged = Boot.sign(self.cluster(), 0, 1, 2, start, ALL.identity(2));
        Boot later = Boot.sign(self.cluster(), 0, 1, 2, start, self.identity());
        BiConsumer<Integer, Boot> tell = (peer, boot) -> recovery.onMessage(
                peer, Address.LISTED, new Tell(Digest.ZERO, false, List.of(boot), Optional.of(NOTHING)));

        IntStream.rangeClosed(2, 21).forEach(peer -> tell.accept(peer, forged));
        IntStream.rangeClosed(2, 8).forEach(peer -> tell.accept(peer, later));
        assertThat(self.active()).isTrue();

        tell.accept(9, later);
        assertThat(self.active()).isFalse();
        assertThat(recovery.superseded()).isTrue();
    }

    /** The copy was stopped before it had reached enough peers to retire this one. */
    @Test
    void aProcessSaysThatItIsOutvotedWhileALivingPeerKnowsOfALaterStart() {
        Recovery.genesis(host);
        host.runMs(0);
        Recovery recovery = start();
        answer(recovery);
        answer(recovery);
        BiConsumer<Integer, Integer> tell = (peer, signer) -> {
            Boot later = Boot.sign(self.cluster(), 0, 1, 2, new Boot.Start(7, Optional.empty()), ALL.identity(signer));
            self.liveness().heard(peer);
            recovery.onMessage(peer, Address.LISTED, new Tell(Digest.ZERO, false, List.of(later), Optional.empty()));
        };

        tell.accept(2, 2);
        assertThat(recovery.isOutvoted()).isFalse();
        tell.accept(3, 1);
        assertThat(recovery.isOutvoted()).isTrue();
        host.runMs(10_000);
        assertThat(recovery.isOutvoted()).isFalse();
    }

    @Test
    void aPeerThatVotesWithAnOutlivedBootIsShownTheLaterOne() {
        Recovery recovery = start();
        Boot later = Boot.sign(self.cluster(), 0, 2, 5, new Boot.Start(7, Optional.empty()), ALL.identity(2));
        assertThat(recovery.registers(2, later)).isTrue();

        recovery.onVotingAs(2, 5);
        recovery.onVotingAs(2, 0);
        assertThat(host.take(Tell.class)).isEmpty();

        recovery.onVotingAs(2, 4);
        assertThat(host.take(Tell.class)).flatExtracting(Tell::boots).containsExactly(later);
    }

    /** Two spares fenced one machine. The other was quicker, and nobody has said that it is gone. */
    @Test
    void aLeaveDoesNotDisplaceAMachineThatTookOverAfterIt() {
        whereabouts.learn(List.of(move(1, "fenced")));
        Recovery.takeOver(host, Leave.of(Takeover.GONE, whereabouts.moves(), self.peer()));
        host.runMs(0);
        Recovery recovery = start();
        Move quicker = move(2, "quicker");
        whereabouts.learn(List.of(quicker));
        answer(recovery);

        assertThat(whereabouts.of(self.peer())).isEqualTo(quicker.address());
    }

    /** The second outranks the first, which may have voted since. */
    @Test
    void onlyItsFirstSuccessorGetsARunningMachinesMemory() {
        Recovery.genesis(host);
        host.runMs(0);
        Recovery recovery = start();
        answer(recovery);
        answer(recovery);

        assertThat(inherit(recovery, move(1, "spare-a")))
                .singleElement()
                .matches(it -> it.memory().isPresent());
        assertThat(self.active()).isFalse();
        assertThat(inherit(recovery, move(1, "spare-b"))).isEmpty();
        assertThat(whereabouts.of(self.peer())).isEqualTo(move(1, "spare-b").address());
    }

    private List<Tell> inherit(Recovery old, Move move) {
        Boot boot = Boot.sign(self.cluster(), 0, 1, 11, new Boot.Start(7, Optional.of(move)), self.identity());
        old.onMessage(1, move.address(), new Ask(Digest.ZERO, Optional.of(boot), Optional.empty()));
        host.runMs(0);
        return host.take(Tell.class);
    }

    /** Its move reached the peers and not its own disk, and it has started again. */
    @Test
    void aSuccessorThatHearsOfItsOwnMoveStillWaitsForTheRunningMachine() {
        whereabouts.learn(List.of(move(1, "running")));
        Recovery.takeOver(host, Leave.of(Takeover.RUNNING, whereabouts.moves(), self.peer()));
        host.runMs(0);
        Recovery recovery = start();
        whereabouts.learn(List.of(Move.sign(self.cluster(), 1, 0, 2, host.address(), self.identity())));
        answer(recovery);
        host.runMs(1_000);

        assertThat(host.take(Ask.class)).isNotEmpty().allMatch(ask -> ask.boot().isEmpty());
    }

    @Test
    void aSuccessorSpeaksOfWhatItHoldsOnlyOnceItHasCopiedTheRunningMachine() {
        Move running = move(1, "running");
        whereabouts.learn(List.of(running));
        Recovery.takeOver(host, Leave.of(Takeover.RUNNING, whereabouts.moves(), self.peer()));
        host.runMs(0);
        Recovery recovery = start();
        answer(recovery, running.address());
        answer(recovery, running.address());
        assertThat(self.active()).isTrue();
        recovery.inherited();
        recovery.refilled();
        Boot peers = Boot.sign(self.cluster(), 0, 21, 1, new Boot.Start(7, Optional.empty()), ALL.identity(21));
        Runnable ask = () -> {
            new HeldInquiry(self, recovery)
                    .onQuestion(21, new AskHeld(peers, Digest.ZERO, List.of()), Optional.empty());
            recovery.onMessage(1, move(3, "next").address(), new Ask(Digest.ZERO, Optional.empty(), Optional.empty()));
            host.runMs(0);
        };

        ask.run();
        assertThat(host.take(NotHeld.class)).isEmpty();
        assertThat(host.take(Tell.class)).isEmpty();

        recovery.tookOver();
        ask.run();
        assertThat(host.take(NotHeld.class)).hasSize(1);
        assertThat(host.take(Tell.class)).hasSize(1);
    }

    /** Votes that knew of the former process's higher number would not count with the new one's. */
    @Test
    void aBootFromBeforeItsShardWasAddedAgainIsNotTaken() {
        TestCluster two = TestCluster.of(4, 3, 2);
        Cluster former = two.cluster();
        List<Roster.Endpoint> endpoints = IntStream.rangeClosed(1, 4)
                .mapToObj(validator -> new Roster.Endpoint("anew-" + validator, 1, 2))
                .toList();
        Cluster anew = former.under(new Placement(2, 2, 0, List.of(new Placement.Added(1, 2, endpoints)), List.of()));
        Self added = new Self(former, new Peer(1, 1), two.identity(1), host);
        BootTable boots = new BootTable(added, new Whereabouts(added, anew));
        Boot.Start start = new Boot.Start(7, Optional.empty());

        boots.learn(List.of(
                Boot.sign(former, 1, 2, 9, start, two.identity(2)), Boot.sign(anew, 1, 2, 1, start, two.identity(2))));

        assertThat(added.boots().of(2)).isEqualTo(1);
    }

    private Move move(int count, String machine) {
        return Move.sign(self.cluster(), 1, 0, count, Address.of(new Roster.Endpoint(machine, 1, 2)), self.identity());
    }

    private Recovery start() {
        Recovery recovery = new Recovery(self, whereabouts, (_, _) -> NOTHING, _ -> self.activate());
        recovery.start();
        return recovery;
    }

    private void answer(Recovery recovery, Address... former) {
        host.runMs(0);
        Ask ask = host.take(Ask.class).getLast();
        for (Address at : former) {
            recovery.onMessage(
                    1, at, new Tell(ask.nonce(), false, List.of(), ask.boot().map(_ -> NOTHING)));
        }
        for (int peer = 2; peer <= 14; peer++) {
            recovery.onMessage(
                    peer,
                    Address.LISTED,
                    new Tell(ask.nonce(), false, List.of(), ask.boot().map(_ -> NOTHING)));
        }
    }
}
