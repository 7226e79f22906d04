package gavel.client;

import static gavel.client.ManualTransport.CLOSE_MS;
import static gavel.client.ScriptedCluster.QUORUM;
import static gavel.client.ScriptedCluster.SIZE;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.crypto.sign.SigningKey;
import gavel.protocol.Money;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Exclusion;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.opening.Endorsement;
import gavel.wire.Digest;
import gavel.wire.MerkleTree;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One validator sits on a bid, and the others are busy until they refuse it after the close. Every time here is simulated. */
class LateRefusalTest extends OnScriptedCluster {
    private ManualTransport client;

    @BeforeEach
    void connect() {
        client = new ManualTransport(servers.cluster, SIZE, 1);
    }

    @Test
    void aSilentValidatorIsAwaitedUntilThreeSecondsAfterTheClose() {
        assertUnknownAt(3_000, refusedFrom(500, false));
    }

    @Test
    void oneThatHoldsTheBidIsAwaitedUntilNine() {
        assertUnknownAt(9_000, refusedFrom(5_000, true));
    }

    @Test
    void itsReceiptCountsAfterTheThirdSecondThoughTheRefusalsCameBefore() {
        CompletableFuture<Fate> fate = refusedFrom(500, true);
        runUntilAfterClose(5_000);
        ManualTransport.Request first = client.requests.getFirst();
        client.kept.getFirst().onAnswers(servers.receipts(Digest.ZERO, first.validator(), first.entries(), QUORUM));

        assertThat(fate).isCompletedWithValueMatching(Fate.Acknowledged.class::isInstance);
    }

    @Test
    void aBidWithNoRoomGetsItsFateWheneverAFurtherRefusalComes() {
        Answers noRoom = Answers.all(1, new Answers.Refused(Reason.NO_ROOM, 0));
        for (int lateMs = 500; lateMs < 15_000; lateMs += 250) {
            connect();
            client.keeps = _ -> client.kept.size() < 2;
            client.script = _ -> noRoom;
            CompletableFuture<Fate> fate = client.send(entry());
            client.runMs(lateMs);
            client.kept.getFirst().onAnswers(noRoom);
            runUntilAfterClose(14_000);

            assertThat(fate).as("after %d ms", lateMs).isCompleted();
        }
    }

    @Test
    void oneValidatorWithAnExclusionSettlesALateBid() {
        assertThat(requestsForALateBid(servers.cluster.overlap(), slot -> slot)).isEqualTo(1);
    }

    @Test
    void anExclusionWithTooFewSignaturesOrOfAnotherSlotSettlesNothing() {
        int overlap = servers.cluster.overlap();
        assertThat(requestsForALateBid(overlap - 1, slot -> slot)).isEqualTo(1 + overlap);
        connect();
        assertThat(requestsForALateBid(overlap, _ -> Digest.ZERO)).isEqualTo(1 + overlap);
    }

    /** Only the first validator that is asked has a proof. */
    private int requestsForALateBid(int signers, UnaryOperator<Digest> signedSlot) {
        Entries entry = entry();
        MerkleTree tree = Exclusion.tree(List.of(List.of(signedSlot.apply(entry.slot(Digest.ZERO, 0, 0)))));
        Digest statement = Exclusion.statement(Digest.ZERO, 0, tree.root());
        Exclusion proof = new Exclusion(
                tree.path(0),
                IntStream.rangeClosed(1, signers)
                        .mapToObj(signer -> new Endorsement(
                                signer, servers.identities.get(signer - 1).sign(statement)))
                        .toList());
        client.script = _ -> Answers.all(1, new Answers.Refused(Reason.CLOSED, 0))
                .with(Optional.of(proof).filter(_ -> client.requests.size() == 1));
        runUntilAfterClose(500);
        CompletableFuture<Fate> fate = client.send(entry);
        client.runMs(1_000);

        assertThat(fate).isCompletedWithValue(new Fate.Refused(Reason.CLOSED));
        return client.requests.size();
    }

    private CompletableFuture<Fate> refusedFrom(long afterCloseMs, boolean withNotice) {
        client.keeps = _ -> client.kept.isEmpty();
        client.script = request -> Answers.all(
                1,
                new Answers.Refused(
                        request.atMs() < CLOSE_MS + afterCloseMs ? Reason.BUSY : Reason.UNKNOWN_ACCOUNT, 100));
        runUntilAfterClose(-100);
        CompletableFuture<Fate> fate = client.send(entry());
        client.runMs(20);
        if (withNotice) {
            client.kept.getFirst().onNotice();
        }
        return fate;
    }

    private void assertUnknownAt(long afterCloseMs, CompletableFuture<Fate> fate) {
        runUntilAfterClose(afterCloseMs - 1);
        assertThat(fate).isNotDone();
        client.runMs(1);
        assertThat(fate).isCompletedWithValue(new Fate.Unknown());
    }

    private void runUntilAfterClose(long ms) {
        client.runMs(CLOSE_MS + ms - client.nowMs());
    }

    private Entries entry() {
        Random random = new Random(1);
        Sealer.Bidder bidder = new Sealer.Bidder(SigningKey.generate(random), 0);
        Sealer.Value draft = Sealer.Value.onNewLine(bidder, 0, Revision.EARLIEST, new Money(5), new Money(9), random);
        return new Sealer(servers.cluster, Digest.ZERO).seal(List.of(draft), random);
    }
}
