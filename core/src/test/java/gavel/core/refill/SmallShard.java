package gavel.core.refill;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.Agenda;
import gavel.core.NetworkedHost;
import gavel.core.TestCluster;
import gavel.core.Validator;
import gavel.core.VirtualHost;
import gavel.core.host.Archived;
import gavel.core.host.Peer;
import gavel.core.host.Table;
import gavel.core.lane.LaneStore;
import gavel.core.message.Message;
import gavel.core.receipt.Sender;
import gavel.core.recovery.Leave;
import gavel.core.recovery.Recovery;
import gavel.core.recovery.Takeover;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Address;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.lane.StoredBatch;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Order;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Six whole validators in memory, with a quorum of four, and an auction with many batches in each lane. */
final class SmallShard {
    /** Stands between the others and validator 1. */
    interface Link {
        void carry(int from, Message message, Consumer<Message> deliver);
    }

    interface Loss {
        boolean hits(int from, int to, Message message);
    }

    static final int SIZE = 6;
    static final int BATCHES_PER_LANE = 12;
    static final int BIDS_PER_BATCH = 3;

    private static final TestCluster KEYS = TestCluster.of(SIZE, 4, 1);
    private static final Duration HOP = Duration.ofMillis(2);

    final Agenda agenda = new Agenda();
    final Digest auction;
    Link toFirst = (_, message, deliver) -> deliver.accept(message);
    Loss loss = (_, _, _) -> false;

    private final Random random = new Random(1);
    private final SigningKey anna = SigningKey.generate(random);
    private final Sealer sealer;
    private final Map<Integer, NetworkedHost> hosts = new TreeMap<>();
    private final Map<Integer, NavigableMap<byte[], byte[]>> disks = new TreeMap<>();
    private final Map<Integer, Validator> validators = new TreeMap<>();

    private SmallShard(Duration close) {
        for (int validator = 1; validator <= SIZE; validator++) {
            start(validator, VirtualHost.emptyDisk(), Validator::genesis);
        }
        Listing listing = new Listing("day", close.toNanos(), List.of(Listing.Lot.named("north")));
        auction = listing.id(KEYS.cluster());
        sealer = new Sealer(KEYS.cluster(), auction);
        agenda.runFor(Duration.ofSeconds(1));
        order(new Instruction.Enrol(List.of(new Instruction.Enrolment("anna", anna.verifyingKey(), Optional.empty()))));
        order(new Instruction.Credit("in", List.of(new Instruction.Transfer("anna", new Money(1_000)))));
        order(new Instruction.ListAuction(listing, sealer.reserves(List.of(Money.ZERO), random)));
        for (int batch = 0; batch < BATCHES_PER_LANE; batch++) {
            validators.keySet().forEach(this::bidAt);
            agenda.runFor(Duration.ofMillis(100));
        }
        agenda.runFor(Duration.ofSeconds(1));
    }

    static SmallShard open() {
        return new SmallShard(Duration.ofHours(1));
    }

    /** The close is under 2 s away. */
    static SmallShard closing() {
        return new SmallShard(Duration.ofSeconds(8));
    }

    static SmallShard settled() {
        SmallShard shard = closing();
        shard.agenda.runFor(Duration.ofSeconds(20));
        assertThat(shard.hosts.keySet()).allMatch(shard::isWhole);
        return shard;
    }

    /** Lists another auction, and cancels it before any bid. */
    void listAndCancel(String name) {
        order(new Instruction.Cancel(list(name, Duration.ofHours(2)), "storm"));
    }

    /** Lists another auction, which gets no bids. */
    Digest list(String name, Duration closeIn) {
        Listing listing = new Listing(name, agenda.nowNs() + closeIn.toNanos(), List.of(Listing.Lot.named("north")));
        Digest id = listing.id(KEYS.cluster());
        order(new Instruction.ListAuction(
                listing, new Sealer(KEYS.cluster(), id).reserves(List.of(Money.ZERO), random)));
        return id;
    }

    void bidAt(int validator) {
        validator(validator).submit(auction, bids(), new Sender(1, true), _ -> {});
    }

    Entries bids() {
        return bids(anna, 1);
    }

    Entries bids(SigningKey key, long depositCents) {
        Supplier<Sealer.Value> draft = () -> Sealer.Value.onNewLine(
                new Sealer.Bidder(key, 0), 0, Revision.EARLIEST, new Money(1), new Money(depositCents), random);
        return sealer.seal(Stream.generate(draft).limit(BIDS_PER_BATCH).toList(), random);
    }

    Validator validator(int number) {
        return validators.get(number);
    }

    NetworkedHost host(int number) {
        return hosts.get(number);
    }

    void replaceFirstDisk() {
        replaceDisk(1);
    }

    void replaceDisk(int validator) {
        hosts.get(validator).crash();
        start(validator, VirtualHost.emptyDisk(), _ -> {});
    }

    /** A spare takes the place of a machine that is said to be gone. */
    void takeOver(int validator) {
        hosts.get(validator).crash();
        start(
                validator,
                VirtualHost.emptyDisk(),
                host -> Recovery.takeOver(host, new Leave(Takeover.GONE, Address.LISTED, 0)));
    }

    /** Gives the act by which this validator later denies all that it has done from now on. */
    Runnable forgetting(int validator) {
        NavigableMap<byte[], byte[]> earlier = new TreeMap<>(disks.get(validator));
        return () -> {
            hosts.get(validator).crash();
            start(validator, earlier, _ -> {});
        };
    }

    /** Starts it again on its disk, less these tables. */
    void restart(int validator, String... lostTables) {
        hosts.get(validator).crash();
        start(
                validator,
                disks.get(validator),
                host -> Stream.of(lostTables).forEach(table -> new Table<>(table, byte[].class).delete(host)));
    }

    /** This table's keys for the auction, in hex. */
    List<String> keys(int validator, String table) {
        List<String> keys = new ArrayList<>();
        hosts.get(validator)
                .scan(
                        new Table<>(table, byte[].class).key(auction),
                        (key, _) -> keys.add(HexFormat.of().formatHex(key)));
        return keys;
    }

    int entriesOnDisk(int validator) {
        List<StoredBatch> batches = new ArrayList<>();
        new LaneStore(hosts.get(validator), auction).scanBatches(batches::add);
        return batches.stream().mapToInt(batch -> batch.entries().count()).sum();
    }

    /** Says whether validator 1 finished its refill in that time. */
    boolean refillsWithin(Duration limit) {
        return agenda.runUntil(limit, () -> !validators.get(1).refilling());
    }

    boolean isWhole(int validator) {
        return Refill.isWhole(hosts.get(validator), auction);
    }

    boolean firstHasLeftItToArchives() {
        return Archived.TABLE.get(hosts.get(1), auction).isPresent();
    }

    void order(Instruction instruction) {
        Order order = Order.sign(
                KEYS.cluster(), KEYS.exchange(), agenda.nowNs(), new Order.After(Long.MAX_VALUE, instruction));
        validators.forEach((_, validator) -> validator.log().submit(order));
        agenda.runFor(Duration.ofSeconds(1));
    }

    private void start(int number, NavigableMap<byte[], byte[]> disk, Consumer<NetworkedHost> prepare) {
        disks.put(number, disk);
        Peer self = new Peer(number, 0);
        NetworkedHost host = new NetworkedHost(agenda, random, disk, (to, message) -> send(self, to, message));
        prepare.accept(host);
        Validator validator = new Validator(
                KEYS.cluster(), self, KEYS.identity(number), KEYS.shares().get(number - 1), host);
        hosts.put(number, host);
        validators.put(number, validator);
        host.after(Duration.ZERO, validator::start);
    }

    private void send(Peer from, Peer to, Message message) {
        Consumer<Message> deliver = arrived ->
                agenda.after(HOP, () -> validators.get(to.validator()).onMessage(from, arrived));
        if (loss.hits(from.validator(), to.validator(), message)) {
            return;
        }
        if (to.validator() == 1 && from.validator() != 1) {
            toFirst.carry(from.validator(), message, deliver);
        } else {
            deliver.accept(message);
        }
    }
}
