package gavel.node.peer;

import static gavel.node.LocalRoster.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.host.Peer;
import gavel.core.message.Message;
import gavel.node.LocalRoster;
import gavel.node.host.CoreThread;
import gavel.node.keys.KeyFolder;
import gavel.node.net.Site;
import gavel.node.net.TlsIdentity;
import gavel.protocol.Roster;
import gavel.wire.Digest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NetworkTest {
    private static final Peer ONE = new Peer(1, 0);
    private static final Peer TWO = new Peer(2, 0);
    private static final Peer THREE = new Peer(3, 1);

    public record Note(int number, byte[] body) {}

    private record Heard(Peer from, Note note) {}

    @TempDir
    Path folder;

    private LocalRoster roster;
    private final List<Network<?>> networks = new ArrayList<>();
    private final Queue<Heard> heard = new ConcurrentLinkedQueue<>();

    private final Queue<Peer> renewed = new ConcurrentLinkedQueue<>();

    @BeforeEach
    void makeRoster() {
        roster = LocalRoster.create(folder, 3, 2, 2);
    }

    @AfterEach
    void closeAll() {
        networks.forEach(Network::close);
    }

    @Test
    void carriesEverySizeInOrderAndNamesTheSender() throws Exception {
        start(roster.site(ONE), Runnable::run);
        Network<Note> sender = start(roster.site(THREE), Runnable::run);
        int[] sizes = {0, 1, 65_527, 65_528, 65_529, 1 << 20, 3, Message.MAX_BYTES - 8};
        List<Note> notes = IntStream.range(0, sizes.length)
                .mapToObj(i -> note(i, sizes[i]))
                .toList();
        notes.forEach(note -> sender.send(List.of(ONE), note, true));
        sender.flush();

        await("all arrive", () -> heard.size() == notes.size());
        assertThat(heard).allMatch(it -> it.from().equals(THREE));
        for (Note note : notes) {
            assertThat(Arrays.equals(heard.remove().note().body(), note.body())).isTrue();
        }
    }

    @Test
    void aMessageThatIsTooLongIsLeftOutAndTheNextArrives() throws Exception {
        start(roster.site(ONE), Runnable::run);
        Network<Note> sender = start(roster.site(TWO), Runnable::run);
        send(sender, ONE, note(1, Message.MAX_BYTES));
        send(sender, ONE, note(2, 10));

        await("one arrives", () -> !heard.isEmpty());
        assertThat(heard).extracting(it -> it.note().number()).containsExactly(2);
    }

    @Test
    void losesNothingWhenBothEndsDialAtOnce() throws Exception {
        Network<Note> one = start(roster.site(ONE), Runnable::run);
        Network<Note> two = start(roster.site(TWO), Runnable::run);
        for (int i = 0; i < 500; i++) {
            send(one, TWO, note(i, 100));
            send(two, ONE, note(i, 100));
            Thread.sleep(i % 2);
        }
        await("all arrive", () -> heard.size() == 1000);
    }

    @Test
    void findsAPeerThatStartsLateOrStartsAgain() throws Exception {
        Network<Note> sender = start(roster.site(ONE), Runnable::run);
        for (int life = 0; life < 2; life++) {
            int number = life;
            await(
                    "it is missed",
                    () -> send(sender, TWO, note(-1, 1))
                            && !problem(sender, TWO).isEmpty());
            try (var _ = start(roster.site(TWO), Runnable::run)) {
                await("it hears", () -> send(sender, TWO, note(number, 1)) && hasHeard(number));
            }
        }
    }

    @Test
    void refusesAKeyThatIsNotPinnedAtEitherEnd() throws Exception {
        Network<Note> honest = start(roster.site(ONE), Runnable::run);
        TlsIdentity unpinned = KeyFolder.create(folder.resolve("other")).tls();
        Network<Note> stranger =
                start(new Site(roster.roster(), TWO, unpinned, Digest.ZERO, Optional.empty()), Runnable::run);
        send(honest, TWO, note(1, 1));
        send(stranger, ONE, note(2, 1));

        await(
                "both give up",
                () -> !problem(honest, TWO).isEmpty() && !problem(stranger, ONE).isEmpty());
        assertThat(problem(honest, TWO)).contains("not the one in the cluster file");
        assertThat(heard).isEmpty();
    }

    @Test
    void refusesAMemberAtAnothersAddressAndAnotherCluster() throws Exception {
        Network<Note> honest = start(roster.site(ONE), Runnable::run);
        TlsIdentity third = roster.site(THREE).tls();
        try (var _ = start(new Site(roster.roster(), TWO, third, Digest.ZERO, Optional.empty()), Runnable::run)) {
            await(
                    "refusal",
                    () -> send(honest, TWO, note(1, 1)) && problem(honest, TWO).contains("3/0 is at its address"));
        }
        Digest other = new Digest(1, 1, 1, 1);
        start(new Site(roster.roster(), TWO, roster.site(TWO).tls(), other, Optional.empty()), Runnable::run);
        await(
                "refusal",
                () -> send(honest, TWO, note(1, 1)) && problem(honest, TWO).contains("another cluster"));
        assertThat(heard).isEmpty();
    }

    @Test
    void aShardThatNoOrderHasAddedYetFailsToDialUntilItIsAdded() throws Exception {
        Roster all = roster.roster();
        List<Roster.Member> first = all.members().stream()
                .map(it -> new Roster.Member(
                        it.name(), it.identity(), it.tlsPin(), it.endpoints().subList(0, 1)))
                .toList();
        Roster before = new Roster(all.name(), all.epoch(), all.threshold(), 1, all.exchange(), first);
        Network<Note> old =
                start(new Site(before, ONE, roster.site(ONE).tls(), Digest.ZERO, Optional.empty()), Runnable::run);
        Network<Note> added =
                start(new Site(all, THREE, roster.site(THREE).tls(), Digest.ZERO, Optional.empty()), Runnable::run);

        await(
                "refusal",
                () -> send(added, ONE, note(1, 1)) && problem(added, ONE).contains("'gavel exchange place'"));
        // A dial that counted as a success would be repeated with no pause.
        assertThat(renewed).isEmpty();

        old.place(all);
        await("it is heard", () -> send(added, ONE, note(2, 1)) && hasHeard(2));
    }

    @Test
    void namesTheProtocolOfAnEarlierRelease() throws Exception {
        Network<Note> present = start(roster.site(ONE), Runnable::run);
        start(roster.site(TWO).speaking(6), Runnable::run);
        await(
                "refusal",
                () -> send(present, TWO, note(1, 1))
                        && problem(present, TWO).matches("it speaks protocol 6, .*: upgrade that validator"));
        assertThat(heard).isEmpty();
    }

    @Test
    void aReceiverThatHasStoppedFillsNobodysMemoryAndThenGoesOn() throws Exception {
        try (CoreThread stalled = new CoreThread(Throwable::printStackTrace)) {
            Network<Note> receiver = start(roster.site(ONE), stalled);
            Network<Note> flooder = start(roster.site(TWO), Runnable::run);
            Network<Note> other = start(roster.site(THREE), Runnable::run);
            Note large = note(0, 256 << 10);
            await(
                    "the inbox fills",
                    () -> send(flooder, ONE, large) && receiver.traffic().receivedBytes() >= 4 << 20);
            IntStream.range(0, 2_000).forEach(_ -> send(flooder, ONE, large));

            assertThat(flooder.traffic().dropped()).isPositive();
            assertThat(flooder.queuedBytes()).isLessThan(17 << 20);
            assertThat(receiver.traffic().receivedBytes()).isLessThan(5 << 20);

            long before = receiver.traffic().receivedBytes();
            send(other, ONE, note(1, 1));
            await("another peer is still read", () -> receiver.traffic().receivedBytes() > before);
            stalled.start(() -> {});
            await("both are heard", () -> send(flooder, ONE, note(2, 1)) && hasHeard(1) && hasHeard(2));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aConnectionThatHangsIsReplacedAndWhatItSwallowedArrivesOnceAndInOrder(boolean bulk) throws Exception {
        start(roster.site(TWO), Runnable::run);
        try (HangingProxy proxy =
                new HangingProxy(roster.site(TWO).endpoint(TWO).peerPort())) {
            Network<Note> sender = start(reachingTwoAt(proxy.port()), Runnable::run);
            send(sender, TWO, note(0, 100), bulk);
            await("the first arrives", () -> hasHeard(0));
            int before = proxy.connections();
            proxy.part();
            IntStream.range(1, 100).forEach(i -> send(sender, TWO, note(i, 100), bulk));
            await("a handshake hangs too", () -> sender.traffic().givenUp() > 0 && proxy.connections() > before + 1);
            proxy.heal();

            await("all arrive", () -> hasHeard(99));
            assertThat(heard.stream().map(it -> it.note().number()))
                    .isEqualTo(IntStream.range(0, 100).boxed().toList());
            await("all are confirmed", () -> sender.queuedBytes() == 0);
            assertThat(sender.traffic().dropped()).isZero();
        }
    }

    @Test
    void anIdleConnectionIsKeptWhileItWorksAndReplacedOnceItHangs() throws Exception {
        start(roster.site(TWO), Runnable::run);
        try (HangingProxy proxy =
                new HangingProxy(roster.site(TWO).endpoint(TWO).peerPort())) {
            Network<Note> sender = start(reachingTwoAt(proxy.port()), Runnable::run);
            send(sender, TWO, note(0, 1));
            await("it connects", () -> renewed.contains(TWO));
            Thread.sleep(5_000);
            assertThat(sender.traffic().givenUp()).isZero();

            renewed.clear();
            proxy.part();
            proxy.heal();
            await("both links are given up", () -> sender.traffic().givenUp() >= 2);
            await("the sender is told of the new connection", () -> renewed.contains(TWO));
        }
    }

    @Test
    void aLinkDoesNotFallBackOnASecondConnectionThatHangsToo() throws Exception {
        try (HangingProxy toOne =
                        new HangingProxy(roster.site(ONE).endpoint(ONE).peerPort());
                HangingProxy toTwo =
                        new HangingProxy(roster.site(TWO).endpoint(TWO).peerPort())) {
            List<HangingProxy> proxies = List.of(toOne, toTwo);
            // Slow enough for each end to dial before the other's connection arrives.
            proxies.forEach(proxy -> proxy.delay(Duration.ofMillis(20)));
            Network<Note> one = start(site(ONE, Map.of(TWO, toTwo.port())), Runnable::run);
            Network<Note> two = start(site(TWO, Map.of(ONE, toOne.port())), Runnable::run);
            send(one, TWO, note(1, 1));
            send(two, ONE, note(2, 1));
            await("both are confirmed", () -> heard.size() == 2 && one.queuedBytes() + two.queuedBytes() == 0);
            proxies.forEach(HangingProxy::part);
            send(one, TWO, note(3, 1));

            await("one is given up", () -> one.traffic().givenUp() > 0);
            Thread.sleep(Link.CHECK_EVERY.multipliedBy(2));
            assertThat(problem(one, TWO)).isNotEmpty();
        }
    }

    @Test
    void aPathWhoseRoundTripIsLongerThanTheWaitForAnAnswerIsKept() throws Exception {
        Network<Note> acceptor = start(roster.site(TWO), Runnable::run);
        try (HangingProxy proxy =
                new HangingProxy(roster.site(TWO).endpoint(TWO).peerPort())) {
            proxy.delay(Duration.ofMillis(900));
            send(start(reachingTwoAt(proxy.port()), Runnable::run), TWO, note(0, 1));
            await("it accepts", () -> renewed.contains(ONE));
            send(acceptor, ONE, note(1, 1));
            await("it arrives and is confirmed", () -> hasHeard(1) && acceptor.queuedBytes() == 0);
            assertThat(acceptor.traffic().givenUp()).isZero();
        }
    }

    @Test
    void longBackPressureKeepsTheLinkAndEveryMessageArrivesOrIsCounted() throws Exception {
        try (CoreThread stalled = new CoreThread(Throwable::printStackTrace)) {
            start(roster.site(ONE), stalled);
            Network<Note> sender = start(roster.site(TWO), Runnable::run);
            Note large = note(0, 256 << 10);
            for (int i = 0; i < 400; i++) {
                send(sender, ONE, large);
                Thread.sleep(20);
            }
            assertThat(sender.traffic().dropped()).isPositive();
            renewed.clear();
            stalled.start(() -> {});

            await("the rest arrive", () -> heard.size() + sender.traffic().dropped() == 400);
            await("the sender is told to repeat itself", () -> renewed.contains(ONE));
            assertThat(sender.traffic().givenUp()).isZero();
        }
    }

    @Test
    void aVoteWaitsForOneTurnOfBulkHoweverManyPeersSendIt() throws Exception {
        Queue<Runnable> turns = new ConcurrentLinkedQueue<>();
        Network<Note> receiver = start(roster.site(ONE), turns::add);
        Network<Note> two = start(roster.site(TWO), Runnable::run);
        Network<Note> three = start(roster.site(THREE), Runnable::run);
        send(two, ONE, note(1, 992), true);
        send(three, ONE, note(2, 992), true);
        await("the bulk is read", () -> receiver.traffic().receivedBytes() == 2_000);
        send(two, ONE, note(3, 992));
        await(
                "the vote is read, and its link is announced",
                () -> receiver.traffic().receivedBytes() == 3_000 && turns.size() == 3);

        while (!turns.isEmpty()) {
            turns.remove().run();
        }
        assertThat(heard.stream().map(it -> it.note().number()))
                .hasSize(3)
                .element(1)
                .isEqualTo(3);
    }

    @Test
    void countsWhatItCannotDecodeAndKeepsTheLink() throws Exception {
        Network<Note> receiver = start(roster.site(ONE), Runnable::run);
        Network<byte[]> garbler = new Network<>(byte[].class, roster.site(TWO), Runnable::run, (_, _) -> {});
        networks.add(garbler);
        garbler.send(List.of(ONE), new byte[] {9}, false);
        garbler.send(List.of(ONE), new byte[4], false);
        garbler.flush();

        await("the second, which happens to be a note", () -> hasHeard(4));
        assertThat(receiver.traffic().malformed()).isEqualTo(1);
    }

    @Test
    void closesWithoutAWarningAtAnyStageOfAConnection() throws Exception {
        PrintStream standardError = System.err;
        ByteArrayOutputStream log = new ByteArrayOutputStream();
        System.setErr(new PrintStream(log, true, UTF_8));
        try {
            for (int round = 0; round < 80; round++) {
                Network<Note> one = start(roster.site(ONE), Runnable::run);
                Network<Note> two = start(roster.site(TWO), Runnable::run);
                send(one, TWO, note(round, 1 << 20));
                send(one, THREE, note(round, 1));
                send(two, ONE, note(round, 1 << 20));
                // Mostly while dialling and accepting, which are soon over, and at last in the middle of a message.
                LockSupport.parkNanos(1_000L * round * round);
                one.close();
                two.close();
                heard.clear();
            }
        } finally {
            System.setErr(standardError);
        }
        assertThat(log.toString(UTF_8)).doesNotContain(" WARN ", " ERROR ");
    }

    private Network<Note> start(Site site, Executor thread) throws IOException {
        var network = new Network<>(
                Note.class,
                site,
                thread,
                (from, _, note) -> heard.add(new Heard(from, note)),
                (peer, _) -> renewed.add(peer));
        networks.add(network);
        network.listen();
        return network;
    }

    /** Validator 1's site. It is somewhere else than its peers think, so only its own dialling can connect them. */
    private Site reachingTwoAt(int port) {
        return site(ONE, Map.of(ONE, LocalRoster.freePort(), TWO, port));
    }

    private Site site(Peer self, Map<Peer, Integer> peerPorts) {
        Roster real = roster.roster();
        List<Roster.Member> members = new ArrayList<>(real.members());
        peerPorts.forEach(
                (peer, port) -> members.set(peer.validator() - 1, moved(real.member(peer.validator()), port)));
        Roster seen = new Roster(real.name(), real.epoch(), real.threshold(), real.shards(), real.exchange(), members);
        return new Site(seen, self, roster.site(self).tls(), Digest.ZERO, Optional.empty());
    }

    private static Roster.Member moved(Roster.Member member, int peerPort) {
        List<Roster.Endpoint> endpoints = new ArrayList<>(member.endpoints());
        endpoints.set(
                0,
                new Roster.Endpoint("127.0.0.1", peerPort, endpoints.getFirst().apiPort()));
        return new Roster.Member(member.name(), member.identity(), member.tlsPin(), endpoints);
    }

    private boolean hasHeard(int number) {
        return heard.stream().anyMatch(it -> it.note().number() == number);
    }

    private static boolean send(Network<Note> network, Peer to, Note note) {
        return send(network, to, note, false);
    }

    private static boolean send(Network<Note> network, Peer to, Note note, boolean bulk) {
        network.send(List.of(to), note, bulk);
        network.flush();
        return true;
    }

    private static String problem(Network<Note> network, Peer peer) {
        return network.problem(peer).orElse("");
    }

    private static Note note(int number, int size) {
        byte[] body = new byte[size];
        new Random(number).nextBytes(body);
        return new Note(number, body);
    }
}
