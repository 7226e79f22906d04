package gavel.sim;

import static gavel.sim.world.Agenda.MS;
import static gavel.sim.world.Agenda.SECOND;

import gavel.client.Fate;
import gavel.core.Validator;
import gavel.core.host.Strain;
import gavel.core.host.Threshold;
import gavel.core.message.LaneMessage;
import gavel.core.receipt.ClientRequest;
import gavel.core.receipt.Sender;
import gavel.protocol.Money;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Outlook;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.quorum.Checks;
import gavel.sim.SimulatedClient.Job;
import gavel.sim.cast.Bid;
import gavel.sim.cast.Keys;
import gavel.sim.cast.Market;
import gavel.sim.cast.Sale;
import gavel.sim.cast.Size;
import gavel.sim.cast.Trader;
import gavel.sim.check.Witness;
import gavel.sim.world.Agenda;
import gavel.sim.world.Dice;
import gavel.sim.world.Machine;
import gavel.sim.world.Network;
import gavel.sim.world.Scale;
import gavel.sim.world.Weather;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The last seconds of a day, in simulated time: 21 real validators 20 ms apart, and clients that run the real policy.
 * Each client sends about as often as a real one does then, and knows only what it has seen itself. The crowd is
 * {@link #SHRINKAGE} times smaller than the real one, so each job at a validator's port takes that many times longer.
 */
final class Rush implements SimulatedClient.Front {
    static final int CLIENTS = 400;
    static final int DESKS = 4;
    private static final int SHRINKAGE = 40_000 / CLIENTS;
    private static final int BIDS_A_SECOND = 53_000 / SHRINKAGE;
    private static final long CONNECTING_NS = 120 * SECOND;
    private static final long ONE_WAY_NS = 10 * MS;

    /** @param waitNs absent if it got no receipt */
    private record Sent(long dueNs, Optional<Long> waitNs) {}

    private record Asked(long atNs, Job job) {}

    final Agenda agenda = new Agenda(Agenda.Detail.NOTHING, _ -> {});
    final Network network;
    final List<Machine> machines;
    final List<SimulatedClient> clients;

    /** The validators that take entries and do nothing with them, and how many notices each sends. */
    final Map<Machine, Integer> sitters = new HashMap<>();

    Outlook sittersOutlook = new Outlook(0, 0);

    /** The validators that have no room. */
    final Set<Machine> full = new HashSet<>();

    /** These say that they have no room for any account. */
    final Set<Machine> withoutRoom = new HashSet<>();

    /** The validators that say that bidding has closed, as a liar or a fast clock does. */
    final Set<Machine> refusers = new HashSet<>();

    /** Whether a slow validator sends further notices, and refuses those who want a quick one. */
    boolean saysItIsSlow = true;

    /** What a request costs a real validator's port. A handshake costs five times that, and a ping a quarter. */
    long requestNs;

    /** What each packet costs a machine's network. */
    private long packetNs;

    /** The chance that TCP loses a packet, and the most that it is late by otherwise. */
    private double loss;

    private long jitterNs = MS;

    /** The share of the bids that the first {@link #DESKS} clients send. */
    double desksShare;

    /** Whether a request that may be refused, and each reply, is one packet. Otherwise all are priced as on TCP. */
    boolean hasDatagrams;

    private final Dice dice;
    private final Set<Machine> killed = new HashSet<>();
    private final Keys keys;
    private final Sale sale;
    private final Trader trader;
    private final Witness witness;
    private final Map<CertifiedHeader, Boolean> verdicts = new HashMap<>();
    private final Map<Machine, Long> freeAtNs = new HashMap<>();
    private final List<Sent> sent = new ArrayList<>();
    private final List<Asked> asked = new ArrayList<>();
    private final List<Long> taken = new ArrayList<>();
    private int fates;
    private long coldAheadNs;
    private final Map<Machine, Integer> slowdowns = new HashMap<>();
    private int proposed;
    private long packets;

    Rush(long seed) {
        this(seed, false);
    }

    /** @param shrinksQueues whether batches and queues are as much smaller as the crowd is, so that they fill as real ones do */
    Rush(long seed, boolean shrinksQueues) {
        dice = new Dice(seed);
        Size size = new Size(21, 14, 1);
        keys = Keys.of(size);
        network = new Network(agenda, weather(ONE_WAY_NS * 4 / 5), dice.fork());
        witness = new Witness(keys, Set.of(), agenda);
        network.tap(witness);
        network.tap((_, _, message, _) -> {
            if (message instanceof LaneMessage.Tick tick) {
                proposed += tick.batch().map(batch -> batch.entries().count()).orElse(0);
            }
        });
        Scale standard = Stream.generate(() -> Scale.draw(dice))
                .filter(scale -> scale.toString().equals("standard thresholds"))
                .findFirst()
                .orElseThrow();
        Plot honest = new Plot(new TreeMap<>(), new TreeSet<>(), List.of());
        Fleet fleet = new Fleet(
                keys, size, honest, shrinksQueues ? shrunk() : standard, witness, agenda, network, dice.fork());
        machines = fleet.all();
        machines.forEach(Machine::start);
        Market market = new Market(keys.cluster(), dice.fork());
        trader = market.newcomer();
        Exchange exchange = new Exchange(keys, fleet, witness, agenda, dice.fork());
        exchange.enrol(List.of(trader));
        runUntil(3 * SECOND);
        sale = market.plainSale("rush", agenda.nowNs() + CONNECTING_NS, List.of(trader));
        witness.watch(sale);
        exchange.list(agenda.nowNs(), sale);
        clients = Stream.generate(() -> client(SimulatedClient.STANDING))
                .limit(CLIENTS)
                .toList();
    }

    /** Times are in ms from the close. */
    void at(long atMs, Runnable action) {
        agenda.at(timeNs(atMs), action);
    }

    /** From now on each bid has a client of its own, which opens one connection so long before. */
    void sendFromColdCommands(long aheadMs) {
        coldAheadNs = aheadMs * MS;
    }

    /** Bids from {@code fromMs} until 400 ms before the close, and runs until each bid has its fate. */
    void run(long fromMs) {
        run(fromMs, fromMs);
    }

    /** The same with a tenth as many bids a second from {@code earlyMs} on. */
    void run(long earlyMs, long fromMs) {
        int early = (int) ((fromMs - earlyMs) * BIDS_A_SECOND / 10_000);
        int count = early + (int) ((-400 - fromMs) * BIDS_A_SECOND / 1000);
        Sealer.Bidder bidder = new Sealer.Bidder(trader.key(), 0);
        Revision revision = Revision.at(sale.listing().closeNs());
        List<Sealer.Value> values = IntStream.range(0, count)
                .mapToObj(i -> Sealer.Value.bid(
                        bidder, 0, Line.numbered(i + 1L), revision, Entries.NO_MARK, Market.DEPOSIT, Money.ZERO))
                .toList();
        Entries entries = new Sealer(keys.cluster(), sale.id()).seal(values, dice);
        for (int i = 0; i < count; i++) {
            Entries entry = entries.only(i);
            int position = i;
            Bid bid = new Bid(
                    sale.id(),
                    0,
                    entry,
                    true,
                    true,
                    Market.DEPOSIT.cents(),
                    0,
                    values.get(i).line(),
                    revision.value());
            long dueNs = i < early
                    ? dice.nextLong(timeNs(earlyMs), timeNs(fromMs))
                    : dice.nextLong(timeNs(fromMs), timeNs(-400));
            sent.add(new Sent(dueNs, Optional.empty()));
            CompletableFuture<SimulatedClient> cold = new CompletableFuture<>();
            if (coldAheadNs > 0) {
                agenda.at(dueNs - coldAheadNs, () -> cold.complete(client(1)));
            }
            agenda.at(dueNs, () -> {
                witness.auctions().getFirst().sent(bid);
                SimulatedClient client = cold.isDone() ? cold.join() : nextSender();
                var _ = client.send(entry).getFirst().thenAccept(fate -> {
                    fates++;
                    if (fate instanceof Fate.Acknowledged) {
                        sent.set(position, new Sent(dueNs, Optional.of(agenda.nowNs() - dueNs)));
                    }
                });
            });
        }
        runUntil(timeNs(-1));
        while (fates < count && agenda.step(timeNs(1_000))) {
            // A receipt can follow the close. A bid that has none a second later counts as missed.
        }
    }

    /** Its machine stays up, and so resets its connections and refuses new ones. */
    void kill(Machine door) {
        door.crash();
        killed.add(door);
        clients.forEach(client -> client.resetBy(door));
    }

    void restart(Machine door) {
        killed.remove(door);
        door.start();
    }

    @Override
    public boolean refusesDials(Machine door) {
        return killed.contains(door);
    }

    /** How many such jobs reached the validators in a span. */
    long jobs(Job job, long fromMs, long toMs) {
        return asked.stream()
                .filter(one -> one.job() == job && one.atNs() >= timeNs(fromMs) && one.atNs() < timeNs(toMs))
                .count();
    }

    long missed() {
        return sent.stream().filter(bid -> bid.waitNs().isEmpty()).count();
    }

    /** The bids that got no receipt, though one that was due a second later did. */
    long passedOver() {
        long latestNs = sent.stream()
                .filter(bid -> bid.waitNs().isPresent())
                .mapToLong(Sent::dueNs)
                .max()
                .orElseThrow();
        return sent.stream()
                .filter(bid -> bid.waitNs().isEmpty() && bid.dueNs() + SECOND <= latestNs)
                .count();
    }

    /** How long before the close the earliest bid was due that got no receipt, or 0 if there is none. */
    long earliestMissMs() {
        return missedMs().stream().max(Long::compare).orElse(0L);
    }

    /** How long before the close each was due that got no receipt. */
    List<Long> missedMs() {
        return sent.stream()
                .filter(bid -> bid.waitNs().isEmpty())
                .map(bid -> (timeNs(0) - bid.dueNs()) / MS)
                .sorted()
                .toList();
    }

    /** Runs on until every bid has its fate, since slow validators' receipts come long after the close. */
    void awaitFates() {
        while (fates < sent.size() && agenda.step(timeNs(10_000))) {
            // Each step runs one event.
        }
    }

    /** The bids that had no receipt when bidding closed. */
    long openAtTheClose() {
        return sent.stream()
                .filter(bid -> bid.waitNs()
                        .filter(waitNs -> bid.dueNs() + waitNs <= timeNs(-1))
                        .isEmpty())
                .count();
    }

    /** The wait in ms that this share of the bids due in a span did not exceed. */
    long waitMs(double share, long fromMs, long toMs) {
        List<Long> waitsNs = due(fromMs, toMs)
                .map(bid -> bid.waitNs().orElse(Long.MAX_VALUE))
                .sorted()
                .toList();
        return waitsNs.get((int) Math.ceil(share * waitsNs.size()) - 1) / MS;
    }

    /** How many such jobs reached the validators in a span, for each bid that was due in it. */
    double forEachBid(Job job, long fromMs, long toMs) {
        return (double) jobs(job, fromMs, toMs) / due(fromMs, toMs).count();
    }

    /** How many requests reached the validators' cores, for each bid. */
    double takenForEachBid() {
        return (double) taken.size() / sent.size();
    }

    /** A line for each second. */
    String table(long fromMs) {
        StringBuilder table = new StringBuilder();
        for (long ms = fromMs; ms < -400; ms += 1000) {
            long toMs = Math.min(ms + 1000, -400);
            table.append("%n%6d ms: median %d, 99%% %d, longest %d; %.2f requests, %.2f pings and %.2f handshakes a bid"
                    .formatted(
                            ms,
                            waitMs(0.5, ms, toMs),
                            waitMs(0.99, ms, toMs),
                            waitMs(1, ms, toMs),
                            forEachBid(Job.REQUEST, ms, toMs),
                            forEachBid(Job.PING, ms, toMs),
                            forEachBid(Job.HANDSHAKE, ms, toMs)));
        }
        return table.toString();
    }

    @Override
    public long delayNs() {
        return ONE_WAY_NS + dice.nextLong(jitterNs);
    }

    /** A quiet connection has no later packet to show the loss, so it takes a timer. */
    @Override
    public long setbackNs(boolean toClient) {
        return loss > 0 && dice.chance(loss) ? 240 * MS : 0;
    }

    /** From now on packets are lost. */
    void losePackets(double chance, long roundTripJitterNs) {
        loss = chance;
        jitterNs = MS + roundTripJitterNs / 2;
        network.change(weather(ONE_WAY_NS * 4 / 5 + roundTripJitterNs / 4));
        var _ = network.losePackets((_, _, _) -> true, chance);
    }

    /** Stops a random validator for 50 to 250 ms so often, as a crowded host does. */
    void stallOneEvery(long everyMs, long fromMs) {
        for (long atMs = fromMs; atMs < 0; atMs += everyMs) {
            Machine stalled = dice.pick(machines);
            at(atMs, stalled::pause);
            at(atMs + dice.between(50, 250), stalled::resume);
        }
    }

    /** How many entries the lanes have, for each bid. */
    double entriesForEachBid() {
        return (double) proposed / sent.size();
    }

    /**
     * Jobs queue at each port, and handshakes yield to the others, as they do in a real validator. One job's own time is
     * left out of its wait, since the real one is far shorter.
     */
    @Override
    public void serve(Machine door, Job job, Consumer<Validator> action) {
        asked.add(new Asked(agenda.nowNs(), job));
        queue(door, job, action);
    }

    private void queue(Machine door, Job job, Consumer<Validator> action) {
        long startNs = Math.max(agenda.nowNs(), freeAtNs.getOrDefault(door, 0L));
        if (job == Job.HANDSHAKE && startNs > agenda.nowNs()) {
            agenda.at(startNs, () -> queue(door, job, action));
            return;
        }
        long costNs = SHRINKAGE
                * switch (job) {
                    case HANDSHAKE -> 5 * requestNs;
                    case PING, STANDBY -> requestNs / 4;
                    case REQUEST -> requestNs;
                };
        freeAtNs.put(door, startNs + costNs);
        int onTcp = job == Job.STANDBY ? 2 : 3;
        sendPackets(door, job == Job.HANDSHAKE ? 17 : !hasDatagrams ? onTcp : job == Job.PING ? 2 : 1);
        agenda.at(startNs, () -> door.call(action));
    }

    /** From now on each packet costs so much, and ticks wait behind clients' packets as they do in a real machine. */
    void shareNetwork(long eachPacketNs) {
        packetNs = eachPacketNs;
        long[] backlogsNs = machines.stream()
                .mapToLong(door -> Math.max(0, freeAtNs.getOrDefault(door, 0L) - agenda.nowNs()))
                .sorted()
                .toArray();
        network.change(weather(ONE_WAY_NS * 4 / 5 + backlogsNs[backlogsNs.length / 4]));
        agenda.after(10 * MS, () -> shareNetwork(eachPacketNs));
    }

    /** From now on each packet costs so much, and three times that on a starved machine. Its own ticks wait behind them. */
    void starve(List<Machine> machines, long eachPacketNs) {
        starve(machines, eachPacketNs, 3);
    }

    void starve(List<Machine> machines, long eachPacketNs, int times) {
        packetNs = eachPacketNs;
        machines.forEach(machine -> slowdowns.put(machine, times));
        network.queueBehind(door -> Math.max(0, freeAtNs.getOrDefault(door, 0L) - agenda.nowNs()) / 2);
    }

    double packetsForEachBid() {
        return (double) packets / sent.size();
    }

    /** How many clients' packets the running validators have handled since this was last asked. */
    long takePackets() {
        long counted = packets;
        packets = 0;
        return counted;
    }

    @Override
    public void onReply(Machine door) {
        if (hasDatagrams) {
            sendPackets(door, 1);
        }
    }

    private void sendPackets(Machine door, int count) {
        packets += hasDatagrams ? door.validator().isPresent() ? count : 0 : packetNs > 0 ? count : 0;
        long costNs = packetNs * SHRINKAGE * count * slowdowns.getOrDefault(door, 1);
        freeAtNs.put(door, Math.max(agenda.nowNs(), freeAtNs.getOrDefault(door, 0L)) + costNs);
    }

    private static Scale shrunk() {
        return new Scale(Stream.of(Threshold.FULL_BATCH, Threshold.WAITING, Threshold.CHECK_JOB)
                .collect(Collectors.toMap(it -> it, it -> Math.ceilDiv(it.standard(), SHRINKAGE))));
    }

    private static Weather weather(long oneWayNs) {
        return new Weather(0, 0, 0, oneWayNs, 2 * MS, MS, 2_000);
    }

    /** Every port takes nothing for so long. */
    void stallPorts(long ms) {
        machines.forEach(door -> freeAtNs.put(door, agenda.nowNs() + ms * MS));
    }

    @Override
    public void submit(Machine door, Entries entries, long withinNs, Sender sender, Consumer<Answers> reply) {
        Validator validator = door.validator().orElseThrow();
        if (hasDatagrams && withinNs == 0) {
            sendPackets(door, 2);
        }
        if (sitters.containsKey(door)) {
            IntStream.range(0, sitters.get(door)).forEach(_ -> sender.notice().run());
            if (full.contains(door)) {
                reply.accept(Answers.all(entries.count(), ClientRequest.refusal(Reason.BUSY)));
            }
        } else if (refusers.contains(door)) {
            reply.accept(Answers.all(entries.count(), ClientRequest.refusal(Reason.CLOSED)));
        } else if (withoutRoom.contains(door)) {
            reply.accept(Answers.all(entries.count(), ClientRequest.refusal(Reason.NO_ROOM)));
        } else if (full.contains(door) || turnsAway(validator.self().strain(), withinNs)) {
            reply.accept(Answers.all(entries.count(), ClientRequest.refusal(Reason.BUSY)));
        } else {
            taken.add(agenda.nowNs());
            Runnable notice = () -> {
                sendPackets(door, hasDatagrams ? 0 : 2);
                sender.notice().run();
            };
            notice.run();
            validator.submit(
                    sale.id(),
                    entries,
                    new Sender(sender.connection(), true, saysItIsSlow ? notice : () -> {}, 0, sender.keep()),
                    reply);
        }
    }

    /** As the real port does. */
    private boolean turnsAway(Strain strain, long withinNs) {
        return strain.holdsUpOthers()
                || (saysItIsSlow && withinNs > 0 && strain.receiptsTakeNs() > withinNs && !strain.isHeldUp());
    }

    @Override
    public Outlook outlook(Machine door, long leastWaitNs) {
        if (sitters.containsKey(door)) {
            return sittersOutlook;
        }
        Outlook outlook = door.validator().orElseThrow().outlook(leastWaitNs);
        return saysItIsSlow ? outlook : new Outlook(0, outlook.laggards());
    }

    @Override
    public boolean isValid(CertifiedHeader certificate) {
        return verdicts.computeIfAbsent(
                certificate, _ -> certificate.check(new Checks(keys.cluster())).getAsBoolean());
    }

    private SimulatedClient nextSender() {
        return dice.pick(desksShare > 0 && dice.chance(desksShare) ? clients.subList(0, DESKS) : clients);
    }

    private SimulatedClient client(int standing) {
        return new SimulatedClient(keys.cluster(), sale, machines, this, agenda, dice.fork(), standing);
    }

    private Stream<Sent> due(long fromMs, long toMs) {
        return sent.stream().filter(bid -> bid.dueNs() >= timeNs(fromMs) && bid.dueNs() < timeNs(toMs));
    }

    private long timeNs(long ms) {
        return sale.closesAtNs() + ms * MS;
    }

    private void runUntil(long limitNs) {
        while (agenda.step(limitNs)) {
            // Each step runs one event.
        }
    }
}
