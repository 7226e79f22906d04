package gavel.node.peer;

import static gavel.node.LocalRoster.await;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.host.Host;
import gavel.core.host.Meter;
import gavel.core.host.Peer;
import gavel.core.host.Threshold;
import gavel.core.message.LogMessage;
import gavel.core.message.Message;
import gavel.core.message.TallyMessage;
import gavel.crypto.group.Element;
import gavel.crypto.sign.Signature;
import gavel.crypto.tdh2.Ciphertext;
import gavel.crypto.tdh2.Proof;
import gavel.node.LocalRoster;
import gavel.node.host.CoreThread;
import gavel.node.host.ProcessHost;
import gavel.node.host.Workers;
import gavel.node.store.Database;
import gavel.node.store.DiskStore;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.Roster;
import gavel.protocol.api.Limits;
import gavel.protocol.bid.Amounts;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Rank;
import gavel.protocol.lane.Votes;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.market.Product;
import gavel.protocol.quorum.Boots;
import gavel.protocol.quorum.Vote;
import gavel.protocol.tally.LotResult;
import gavel.protocol.tally.Offer;
import gavel.protocol.tally.Result;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What peers send is bounded by the heap that it takes, and not by its length. */
class HeavyFramesTest {
    private static final Peer ONE = new Peer(1, 0);

    @TempDir
    Path folder;

    private LocalRoster roster;
    private final List<Network<Message>> networks = new ArrayList<>();
    private final Queue<Message> heard = new ConcurrentLinkedQueue<>();

    @BeforeEach
    void makeRoster() {
        roster = LocalRoster.create(folder, 4, 3, 1);
    }

    @AfterEach
    void closeAll() {
        networks.forEach(Network::close);
    }

    @Test
    void aMessageOfMillionsOfTinyItemsIsNotDecoded() throws Exception {
        Network<Message> receiver = start(1, Runnable::run, (_, message) -> heard.add(message));
        Network<Message> liar = sender(2);
        send(liar, tinyItems(2_000_000), true);
        send(liar, new Message.Echo(1), true);

        await("the next arrives", () -> heard.contains(new Message.Echo(1)));
        assertThat(heard.size()).isOne();
        assertThat(receiver.traffic().malformed()).isOne();
    }

    @Test
    void shortMessagesOfTinyItemsFillTheInboxByWhatTheyBecome() throws Exception {
        Queue<Runnable> turns = new ConcurrentLinkedQueue<>();
        Network<Message> receiver = start(1, turns::add, (_, message) -> heard.add(message));
        Network<Message> liar = sender(2);
        Message message = tinyItems(60_000);
        int length = Wire.encode(Message.class, message).length;
        IntStream.range(0, 5).forEach(_ -> send(liar, message, false));

        // Were all five read, they would be confirmed together.
        await("three are confirmed", () -> liar.queuedBytes() < 3L * length);
        send(liar, new Message.Echo(1), true);
        await("another link is read", () -> receiver.traffic().receivedBytes() % length != 0);
        assertThat(receiver.traffic().receivedBytes() / length).isEqualTo(3);
    }

    @Test
    void oneHeavyMessageIsInTheHeapAtATimeUntilTheJobsThatItBeganHaveEnded() throws Exception {
        CompletableFuture<Host> host = new CompletableFuture<>();
        CompletableFuture<Boolean> workerIsFree = new CompletableFuture<>();
        try (CoreThread core = new CoreThread(Throwable::printStackTrace);
                Workers workers = new Workers(1);
                Database database = Database.inMemory()) {
            Network<Message> receiver = start(1, core, (_, message) -> {
                heard.add(message);
                host.join().work(Host.Priority.NORMAL, workerIsFree::join, _ -> {});
            });
            DiskStore store = new DiskStore(database, core, Throwable::printStackTrace, _ -> {});
            host.complete(new ProcessHost(core, workers, receiver, store, Meter.NONE, _ -> false));
            core.start(() -> {});
            Message heavy = new LogMessage.SnapshotPage(1, 1, new byte[HeavyFrames.LIGHT_BYTES + 1]);
            for (int liar : List.of(2, 3)) {
                send(sender(liar), heavy, false);
            }
            await("both are whole", () -> receiver.traffic().receivedBytes() > 2L * HeavyFrames.LIGHT_BYTES);

            send(sender(4), new Message.Echo(1), true);
            await("a light one is not held up", () -> heard.contains(new Message.Echo(1)));
            assertThat(heard.size()).isEqualTo(2);

            workerIsFree.complete(true);
            await("the other follows", () -> heard.size() == 3);
            store.close();
        }
    }

    @Test
    void noLaterMessageOvertakesAHeavyOne() throws Exception {
        start(1, Runnable::run, (_, message) -> heard.add(message));
        Network<Message> peer = sender(2);
        peer.send(List.of(ONE), tinyItems(100_000), false);
        send(peer, new Message.Echo(1), false);

        await("both arrive", () -> heard.size() == 2);
        assertThat(heard.remove()).isInstanceOf(TallyMessage.Holds.class);
    }

    @Test
    void theLargestListingResultAndAnswerOfCertificatesAreTaken() {
        String name = "n".repeat(64);
        Signature signature = Signature.fromBytes(new byte[Signature.SIZE]);
        List<Listing.Lot> lots = IntStream.range(0, Listing.MAX_LOTS)
                .mapToObj(lot -> new Listing.Lot("%064d".formatted(lot), Optional.of(Money.MAX), Money.ZERO, Money.MAX))
                .toList();
        Ciphertext reserve =
                new Ciphertext(new Element(0, 0, 0, 0), Proof.fromBytes(new byte[Proof.SIZE]), new byte[Amounts.SIZE]);
        Offer winner = new Offer(Digest.ZERO, name, Money.MAX, new Rank(1, 0, new LaneId(1, 1), 1, 0));
        LotResult sold = new LotResult(name, Optional.of(Money.MAX), 1, Optional.of(winner));
        Votes full = new Votes(
                new Votes.Batches(nCopies(Votes.MAX_BATCHES, new BatchId(new LaneId(1, 1), 1, Digest.ZERO))),
                new Vote(1, 1, Boots.none(Roster.MAX_VALIDATORS), signature));
        Product longest = new Product(
                Optional.of(1),
                1,
                Optional.of("2027-03-01T00:00:01+01:00"),
                Optional.of(name),
                Optional.of("X".repeat(16)),
                Optional.of("A07"));
        List<Listing.Lot> divisible = lots.stream()
                .limit(Listing.MAX_LOTS_WITH_PRODUCTS)
                .map(lot -> lot.with(longest))
                .toList();
        List<Instruction.ListAuction> listings = Stream.of(lots, divisible)
                .map(some -> new Instruction.ListAuction(new Listing(name, 1, some), nCopies(some.size(), reserve)))
                .toList();
        LotResult.Cleared cleared = new LotResult.Cleared(
                1, 1, Optional.of(Money.MAX), nCopies(Math.ceilDiv(Listing.MAX_MARGINS, divisible.size()), 1));
        LotResult shared = new LotResult(
                name, Optional.empty(), Optional.of(Money.MAX), 1, Optional.of(cleared), Optional.empty());
        long forTheRest = 1 << 20;

        assertThat(listings)
                .map(terms -> Wire.encode(terms).length)
                .allMatch(bytes -> bytes + forTheRest < Limits.ORDER_BYTES);
        assertThat(List.of(
                        listings.getFirst(),
                        listings.getLast(),
                        new Result(Digest.ZERO, List.of(), nCopies(divisible.size(), shared)),
                        new Result(Digest.ZERO, List.of(), nCopies(lots.size(), sold))))
                .map(HeavyFramesTest::decodedBytes)
                .allMatch(bytes -> bytes + forTheRest < HeavyFrames.mostDecodedBytes(1));
        for (int quorum = 1; quorum <= Roster.MAX_VALIDATORS; quorum++) {
            assertThat(decodedBytes(full) * quorum * 2 * Threshold.CERTIFICATES_IN_A_MESSAGE.standard() + forTheRest)
                    .isLessThan(HeavyFrames.mostDecodedBytes(quorum));
        }
    }

    private static long decodedBytes(Object value) {
        return Wire.decodedBytes(value.getClass(), ByteBuffer.wrap(Wire.encode(value)));
    }

    /** Each is 5 bytes long, and takes 28. */
    private static Message tinyItems(int count) {
        return new TallyMessage.Holds(Digest.ZERO, nCopies(count, TallyMessage.Item.RESULT));
    }

    private Network<Message> sender(int validator) throws IOException {
        return start(validator, Runnable::run, (_, _) -> {});
    }

    private Network<Message> start(int validator, Executor thread, BiConsumer<Peer, Message> receiver)
            throws IOException {
        var network = new Network<>(Message.class, roster.site(new Peer(validator, 0)), thread, receiver);
        networks.add(network);
        network.listen();
        return network;
    }

    private static void send(Network<Message> network, Message message, boolean bulk) {
        network.send(List.of(ONE), message, bulk);
        network.flush();
    }
}
