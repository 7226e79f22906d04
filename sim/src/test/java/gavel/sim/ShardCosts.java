package gavel.sim;

import static gavel.sim.world.Agenda.MS;
import static gavel.sim.world.Agenda.SECOND;

import gavel.core.Validator;
import gavel.core.host.CloseTimes;
import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.message.Message;
import gavel.core.message.OpeningMessage;
import gavel.core.message.TallyMessage;
import gavel.core.receipt.Sender;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.Answers;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Order;
import gavel.protocol.tally.RowsStored;
import gavel.sim.cast.Keys;
import gavel.sim.cast.Size;
import gavel.sim.world.Agenda;
import gavel.sim.world.Dice;
import gavel.sim.world.Disk;
import gavel.sim.world.Machine;
import gavel.sim.world.Network;
import gavel.sim.world.Scale;
import gavel.sim.world.Weather;
import gavel.wire.Wire;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a calm close costs each process, with machines 20 ms apart and a bid on every lot in every shard, so that cuts,
 * tallies and the result have their real sizes. It counts from the close until every process has the settlement. The
 * arguments of {@link #main} are validators, quorum, shards and lots, and optionally those of {@link Slowness}.
 */
final class ShardCosts implements Machine.Operator {
    /** Messages and bytes, sent and received together. */
    record Traffic(long messages, long bytes) {
        Traffic plus(Traffic more) {
            return new Traffic(messages + more.messages, bytes + more.bytes);
        }

        @Override
        public String toString() {
            return messages + " / " + bytes / 1000 + " kB";
        }
    }

    /**
     * What small machines add.
     *
     * @param nsPerByte how long a tally or a result keeps its sender busy, and its receiver
     * @param lagMs the most by which a process finishes the opening later than the quickest
     */
    record Slowness(long nsPerByte, int lagMs) {
        static final Slowness NONE = new Slowness(0, 0);
    }

    private static final long BIDDING_NS = 600 * MS;

    /** How long each bid that got a receipt only after the close had waited. */
    final List<Long> lateWaitsMs = new ArrayList<>();

    private final Dice dice = new Dice(1);
    private final Agenda agenda = new Agenda(Agenda.Detail.NOTHING, _ -> {});
    private final Scale standard = Stream.generate(() -> Scale.draw(dice))
            .filter(scale -> scale.toString().equals("standard thresholds"))
            .findFirst()
            .orElseThrow();
    private final Keys keys;
    private final Slowness slowness;
    private final Map<Peer, Long> linkFreeNs = new HashMap<>();
    private final Map<Peer, Machine> machines = new LinkedHashMap<>();
    private final Map<Peer, Map<String, Traffic>> traffic = new LinkedHashMap<>();
    private final Map<Peer, Long> busyNs = new LinkedHashMap<>();
    private final long closeNs = 5 * SECOND;
    private long eventBeganNs;
    private int orders;

    ShardCosts(Size size, int lots) {
        this(size, lots, Slowness.NONE);
    }

    ShardCosts(Size size, int lots, Slowness slowness) {
        this.slowness = slowness;
        keys = Keys.of(size);
        Network network = new Network(agenda, new Weather(0, 0, 0, 10 * MS, MS, MS, 2_000), dice.fork());
        network.tap(this::count);
        for (int process = 0; process < size.shards() * size.validators(); process++) {
            Peer peer = new Peer(process % size.validators() + 1, process / size.validators());
            Disk disk = new Disk(false);
            Validator.genesis(disk);
            disk.afterSync(() ->
                    machines.put(peer, new Machine(peer, peer.toString(), disk, agenda, network, this, dice.fork())));
        }
        machines.values().forEach(Machine::start);
        planDay(lots);
        while (!machines.values().stream().allMatch(ShardCosts::hasSettled)) {
            long untilNs = agenda.nowNs() + 20 * MS;
            do {
                eventBeganNs = System.nanoTime();
            } while (agenda.step(untilNs));
            if (agenda.nowNs() > closeNs + 30 * SECOND) {
                throw new AssertionError("the auction was not settled");
            }
        }
    }

    public static void main(String[] arguments) {
        int[] given = Stream.of(arguments).mapToInt(Integer::parseInt).toArray();
        Slowness slowness = given.length > 4 ? new Slowness(given[4], given[5]) : Slowness.NONE;
        System.out.println(new ShardCosts(new Size(given[0], given[1], given[2]), given[3], slowness).table());
    }

    /** The most that any one process sent and received. */
    Traffic most() {
        List<Traffic> all = machines.keySet().stream().map(this::total).toList();
        return new Traffic(
                all.stream().mapToLong(Traffic::messages).max().orElseThrow(),
                all.stream().mapToLong(Traffic::bytes).max().orElseThrow());
    }

    String table() {
        int leader = validator(new Peer(1, 0)).log().leader();
        int last = keys.cluster().shards() - 1;
        Collections.sort(lateWaitsMs);
        return String.join(
                "\n",
                describe("the log's leader", peer -> peer.equals(new Peer(leader, 0))),
                describe("the first shard", peer -> peer.shard() == 0),
                describe("the second shard", peer -> peer.shard() == Math.min(1, last)),
                describe("the last shard", peer -> peer.shard() == last),
                "receipts after the close: %d, which waited %d ms at the median and %d at most"
                        .formatted(lateWaitsMs.size(), lateWaitsMs.get(lateWaitsMs.size() / 2), lateWaitsMs.getLast()));
    }

    @Override
    public Machine.Program load(Machine machine, Host host) {
        Peer peer = machine.peer();
        Validator validator = new Validator(
                keys.cluster(), peer, keys.identity(peer.validator()), keys.share(peer.validator()), host);
        long lagNs = new SplittableRandom(peer.hashCode()).nextInt(slowness.lagMs() + 1) * MS;
        return new Machine.Program(validator, (from, _, message) -> {
            long delayNs = switch (message) {
                case TallyMessage.Gives(var value)
                when !(value instanceof RowsStored) -> transferNs(from, peer, message);
                case OpeningMessage.Release _ -> lagNs;
                default -> 0;
            };
            if (delayNs == 0) {
                validator.onMessage(from, message);
            } else {
                host.after(Duration.ofNanos(delayNs), () -> validator.onMessage(from, message));
            }
        });
    }

    private long transferNs(Peer from, Peer to, Message message) {
        long tookNs = Wire.encode(Message.class, message).length * slowness.nsPerByte();
        long doneNs = 0;
        for (Peer end : List.of(from, to)) {
            long freeNs = Math.max(agenda.nowNs(), linkFreeNs.getOrDefault(end, 0L)) + tookNs;
            linkFreeNs.put(end, freeNs);
            doneNs = Math.max(doneNs, freeNs);
        }
        return doneNs - agenda.nowNs();
    }

    @Override
    public Scale scale() {
        return standard;
    }

    @Override
    public void inspect(Machine machine, Validator validator) {
        long nowNs = System.nanoTime();
        if (agenda.nowNs() >= closeNs) {
            busyNs.merge(machine.peer(), nowNs - eventBeganNs, Long::sum);
        }
        eventBeganNs = nowNs;
    }

    @Override
    public void threw(Machine machine, RuntimeException thrown) {
        throw thrown;
    }

    private void planDay(int lots) {
        Map<Integer, Instruction.Enrolment> accounts = new TreeMap<>();
        Map<Integer, SigningKey> traders = new TreeMap<>();
        int withAccounts =
                keys.cluster().shards() - keys.cluster().roster().accountsFrom().orElse(0);
        for (int number = 0; accounts.size() < withAccounts; number++) {
            String name = "account-" + number;
            int shard = keys.cluster().shardOf(name);
            SigningKey key = traders.computeIfAbsent(shard, _ -> SigningKey.generate(dice));
            accounts.putIfAbsent(shard, new Instruction.Enrolment(name, key.verifyingKey(), Optional.empty()));
        }
        Listing listing = new Listing(
                "day",
                Agenda.EPOCH_NS + closeNs,
                IntStream.range(0, lots)
                        .mapToObj(lot -> Listing.Lot.named("lot-" + lot))
                        .toList());
        Sealer sealer = new Sealer(keys.cluster(), listing.id(keys.cluster()));
        order(SECOND, new Instruction.Enrol(List.copyOf(accounts.values())));
        order(
                2 * SECOND,
                new Instruction.ListAuction(listing, sealer.reserves(Collections.nCopies(lots, Money.ZERO), dice)));
        traders.forEach((shard, key) -> bid(sealer, new Sealer.Bidder(key, shard), lots));
    }

    private void order(long atNs, Instruction instruction) {
        Order order = Order.sign(
                keys.cluster(),
                keys.exchange(),
                Agenda.EPOCH_NS + orders++,
                new Order.After(Long.MAX_VALUE, instruction));
        agenda.at(atNs, () -> machine(1, 0).call(validator -> validator.log().order(keys.verified(order), _ -> {})));
    }

    /** One bid on each lot, at an even rate up to the close, at each validator in turn. */
    private void bid(Sealer sealer, Sealer.Bidder bidder, int lots) {
        Entries entries = sealer.seal(
                IntStream.range(0, lots)
                        .mapToObj(lot ->
                                Sealer.Value.onNewLine(bidder, lot, Revision.EARLIEST, Money.ZERO, Money.ZERO, dice))
                        .toList(),
                dice);
        for (int lot = 0; lot < lots; lot++) {
            Entries entry = entries.only(lot);
            Machine door = machine(lot % keys.cluster().size() + 1, bidder.shard());
            long sentNs = closeNs - BIDDING_NS * lot / lots;
            agenda.at(
                    sentNs,
                    () -> door.call(validator -> validator.submit(
                            sealer.auction(), entry, new Sender(0, true), answers -> hear(answers, sentNs))));
        }
    }

    private void hear(Answers answers, long sentNs) {
        if (answers.answers().getFirst() instanceof Answers.Acknowledged && agenda.nowNs() > closeNs) {
            lateWaitsMs.add((agenda.nowNs() - sentNs) / MS);
        }
    }

    private void count(Machine from, List<Peer> to, Message message, byte[] bytes) {
        for (Peer peer : to) {
            if (agenda.nowNs() >= closeNs && !peer.equals(from.peer())) {
                for (Peer end : List.of(from.peer(), peer)) {
                    traffic.computeIfAbsent(end, _ -> new TreeMap<>())
                            .merge(message.getClass().getSimpleName(), new Traffic(1, bytes.length), Traffic::plus);
                }
            }
        }
    }

    private Traffic total(Peer peer) {
        return traffic.getOrDefault(peer, Map.of()).values().stream().reduce(new Traffic(0, 0), Traffic::plus);
    }

    /** Of the median process, by its bytes, among those chosen. */
    private String describe(String name, Predicate<Peer> chosen) {
        List<Peer> peers = machines.keySet().stream()
                .filter(chosen)
                .sorted(Comparator.comparingLong(peer -> total(peer).bytes()))
                .toList();
        Peer peer = peers.get(peers.size() / 2);
        return "%s: %s, %d ms of work%n  %s%n  %s"
                .formatted(
                        name,
                        total(peer),
                        busyNs.getOrDefault(peer, 0L) / MS,
                        validator(peer).self().closeTimes().latest().orElseThrow(),
                        traffic.getOrDefault(peer, Map.of()).entrySet().stream()
                                .map(kind -> kind.getKey() + " " + kind.getValue())
                                .collect(Collectors.joining(", ")));
    }

    private static boolean hasSettled(Machine machine) {
        return machine.validator()
                .flatMap(validator -> validator.self().closeTimes().latest())
                .filter(times -> times.steps().containsKey(CloseTimes.Step.SETTLEMENT))
                .isPresent();
    }

    private Machine machine(int validator, int shard) {
        return Optional.ofNullable(machines.get(new Peer(validator, shard))).orElseThrow();
    }

    private Validator validator(Peer peer) {
        return machine(peer.validator(), peer.shard()).validator().orElseThrow();
    }
}
