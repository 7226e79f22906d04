package gavel.client;

import static gavel.client.ManualTransport.CLOSE_MS;
import static gavel.client.ScriptedCluster.LIARS;
import static gavel.client.ScriptedCluster.QUORUM;
import static gavel.client.ScriptedCluster.SIZE;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.ManualTransport.Request;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Money;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bids that have had to wait go first, and soon. Every time here is simulated. */
class OutageTest extends OnScriptedCluster {
    private static final int SEEDS = 20;
    private static final Sealer.Bidder BIDDER = new Sealer.Bidder(SigningKey.generate(new Random(2)), 0);

    private final Random random = new Random(1);

    @Test
    void aNewBidTakesTheWaitingOnesAlongAndGoesBehindThem() {
        ManualTransport client = withoutQuorum(1);
        List<Entries> bids = Stream.generate(this::entry).limit(4).toList();
        List<CompletableFuture<Fate>> fates = sendAndWait(client, bids.subList(0, 3));

        client.script = this::acknowledge;
        fates.add(client.send(bids.getLast()));
        client.runMs(25);

        assertThat(client.requests).extracting(Request::entries).containsExactly(Entries.concat(bids));
        assertThat(fates).allMatch(OutageTest::hasReceipt);
    }

    @Test
    void oneReceiptBringsBackMoreBidsThanARequestTakesAlong() {
        ManualTransport client = withoutQuorum(1);
        List<CompletableFuture<Fate>> fates =
                sendAndWait(client, Stream.generate(this::entry).limit(200).toList());

        client.script = this::acknowledge;
        fates.add(client.send(entry()));
        client.runMs(50);

        assertThat(fates).allMatch(OutageTest::hasReceipt);
        assertThat(client.requests).hasSizeLessThan(10);
    }

    /** Otherwise every new bid would cost a busy cluster a whole convoy, and it would stay busy. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLargeBacklogIsNotSentOverAndOver(boolean someGetIn) {
        ManualTransport client = new ManualTransport(servers.cluster, SIZE, 1);
        Entries bid = entry();
        Entries lucky = entry();
        client.script = request ->
                someGetIn && request.entries().equals(lucky) ? acknowledge(request) : refuse(request, Reason.BUSY);
        int perSecond = 500;
        int seconds = 5;
        for (int sent = 0; sent < seconds * perSecond; sent++) {
            if (sent == (seconds - 1) * perSecond) {
                client.requests.clear();
            }
            var _ = client.send(sent % 50 == 49 ? lucky : bid);
            client.runMs(1_000 / perSecond);
        }

        assertThat(client.requests.stream()
                        .mapToInt(request -> request.entries().count())
                        .sum())
                .as("entries sent in the last second")
                .isBetween(perSecond, 2 * seconds * perSecond);
    }

    @Test
    void eachBidInASharedRequestHasItsOwnFate() {
        ManualTransport client = withoutQuorum(1);
        Entries cancelled = entry();
        CompletableFuture<Fate> old = sendAndWait(client, List.of(cancelled)).getFirst();

        client.script = request -> acknowledgeAllBut(request, cancelled, Reason.CANCELLED);
        CompletableFuture<Fate> fate = client.send(entry());
        client.runMs(500);

        assertThat(fate).matches(OutageTest::hasReceipt);
        assertThat(old).isCompletedWithValue(new Fate.Refused(Reason.CANCELLED));
    }

    @Test
    void aBidThatFindsNoRoomIsNotSentAgainAtEveryReceiptOfOthers() {
        ManualTransport client = withoutQuorum(1);
        Entries stuck = entry();
        sendAndWait(client, List.of(stuck));

        client.script = request -> acknowledgeAllBut(request, stuck, Reason.BUSY);
        for (int i = 0; i < 100; i++) {
            var _ = client.send(entry());
            client.runMs(25);
        }

        assertThat(client.requests)
                .filteredOn(request -> request.entries().only(0).equals(stuck))
                .hasSizeLessThan(25);
    }

    @Test
    void noWaitStepsOverTheLastHalfSecondOfBidding() {
        for (int seed = 0; seed < SEEDS; seed++) {
            ManualTransport client = withoutQuorum(seed);
            client.runMs(CLOSE_MS - 5_000 - client.nowMs());
            CompletableFuture<Fate> fate = client.send(entry());
            client.runMs(4_500);

            client.script = this::acknowledge;
            client.runMs(350);
            assertThat(fate).as("seed %d", seed).matches(OutageTest::hasReceipt);
        }
    }

    /** Another client's new bid could still count then. */
    @ParameterizedTest
    @ValueSource(ints = {280, 200, 100})
    void aBidThatWasTurnedAwayIsSentAgainIfTheQuorumReturnsInTheLastMoments(int beforeMs) {
        for (int seed = 0; seed < SEEDS; seed++) {
            ManualTransport client = withoutQuorum(seed);
            client.runMs(CLOSE_MS - 5_000 - client.nowMs());
            CompletableFuture<Fate> fate = client.send(entry());
            client.runMs(5_000 - beforeMs);

            client.script = this::acknowledge;
            client.runMs(beforeMs - 40);
            assertThat(fate).as("seed %d", seed).matches(OutageTest::hasReceipt);
        }
    }

    @Test
    void oneValidatorIsAskedToKeepEachWaitingBidAndOnlyInTheLastSeconds() {
        for (int seed = 0; seed < SEEDS; seed++) {
            ManualTransport client = withoutQuorum(seed);
            var _ = client.send(entry());
            client.runMs(CLOSE_MS - 7_000 - client.nowMs());
            assertThat(client.requests).allMatch(request -> request.keep() == 0);

            client.runMs(5_000);
            var _ = client.send(entry());
            client.runMs(2_000);
            assertThat(client.requests.stream().mapToInt(Request::keep).sum())
                    .as("seed %d", seed)
                    .isEqualTo(2);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rowsPastAnAllowanceWaitUntilOthersHaveCountedTheRestUnlessTheCloseIsNear(boolean isNear) {
        ManualTransport client = new ManualTransport(servers.cluster, SIZE, 1);
        client.runMs(isNear ? CLOSE_MS - 2_000 - client.nowMs() : 0);
        client.script = request -> {
            Answers refusals = refuse(request, Reason.TOO_MANY_BIDS);
            Answers receipts = acknowledge(request);
            return request.entries().count() == 1
                    ? refusals
                    : new Answers(
                            receipts.certificates(),
                            List.of(
                                    receipts.answers().getFirst(),
                                    refusals.answers().getLast()));
        };

        var _ = client.send(Entries.concat(List.of(entry(), entry())));
        client.runMs(400);
        assertThat(client.requests.size() > 1).isEqualTo(isNear);

        client.runMs(400);
        assertThat(client.requests).hasSize(LIARS + 1);
    }

    @Test
    void aClientWhoseValidatorsAreAllFullDialsAnotherAtOnce() {
        for (int seed = 0; seed < SEEDS; seed++) {
            ManualTransport client = new ManualTransport(servers.cluster, LIARS - 1, seed);
            client.script =
                    request -> request.validator() <= LIARS ? refuse(request, Reason.BUSY) : acknowledge(request);
            CompletableFuture<Fate> fate = client.send(entry());
            client.runMs(100);
            assertThat(fate).as("seed %d", seed).matches(OutageTest::hasReceipt);
        }
    }

    private ManualTransport withoutQuorum(long seed) {
        ManualTransport client = new ManualTransport(servers.cluster, SIZE, seed);
        client.script = request -> refuse(request, Reason.NO_QUORUM);
        return client;
    }

    /** Returns some seconds later, when no request is out. */
    private static List<CompletableFuture<Fate>> sendAndWait(ManualTransport client, List<Entries> bids) {
        List<CompletableFuture<Fate>> fates = new ArrayList<>();
        for (Entries bid : bids) {
            fates.add(client.send(bid));
            client.runMs(10);
        }
        client.runMs(5_000);
        do {
            client.requests.clear();
            client.runMs(20);
        } while (!client.requests.isEmpty());
        return fates;
    }

    private Entries entry() {
        Sealer.Value draft = Sealer.Value.onNewLine(BIDDER, 0, Revision.EARLIEST, new Money(5), new Money(9), random);
        return new Sealer(servers.cluster, Digest.ZERO).seal(List.of(draft), random);
    }

    private Answers acknowledge(Request request) {
        return servers.receipts(Digest.ZERO, request.validator(), request.entries(), QUORUM);
    }

    private Answers acknowledgeAllBut(Request request, Entries entry, Reason reason) {
        Answers all = acknowledge(request);
        return new Answers(
                all.certificates(),
                IntStream.range(0, request.entries().count())
                        .mapToObj(i -> request.entries().only(i).equals(entry)
                                ? new Answers.Refused(reason, 100)
                                : all.answers().get(i))
                        .toList());
    }

    private static Answers refuse(Request request, Reason reason) {
        return Answers.all(request.entries().count(), new Answers.Refused(reason, 100));
    }

    private static boolean hasReceipt(CompletableFuture<Fate> fate) {
        return fate.getNow(new Fate.Unknown()) instanceof Fate.Acknowledged;
    }
}
