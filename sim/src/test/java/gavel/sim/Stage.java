package gavel.sim;

import static gavel.sim.check.Invariant.PROGRESS;
import static gavel.sim.world.Agenda.MS;
import static gavel.sim.world.Agenda.SECOND;

import gavel.core.message.LaneMessage;
import gavel.core.message.Message;
import gavel.core.recovery.Leave;
import gavel.core.recovery.Recovery;
import gavel.core.recovery.Takeover;
import gavel.protocol.Edition;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Stamp;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Order;
import gavel.sim.cast.Bid;
import gavel.sim.cast.Capacity;
import gavel.sim.cast.Keys;
import gavel.sim.cast.Market;
import gavel.sim.cast.Sale;
import gavel.sim.cast.Size;
import gavel.sim.cast.Trader;
import gavel.sim.check.AuctionWatch;
import gavel.sim.check.Witness;
import gavel.sim.world.Agenda;
import gavel.sim.world.Dice;
import gavel.sim.world.Machine;
import gavel.sim.world.Network;
import gavel.sim.world.Scale;
import gavel.sim.world.Weather;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** The simulator's machines under all of its invariants, with no fault but those that a {@link Scene} calls for. */
final class Stage {
    private static final int PLAIN_BIDS = 24;

    final Agenda agenda = new Agenda(Agenda.Detail.NOTHING, _ -> {});
    final Network network;
    final Market market;
    final Exchange exchange;
    private final Dice dice;
    private final Keys keys;
    private final Witness witness;
    private final Fleet fleet;
    private Bidding bidding;
    private int bidsUsed;

    /** Starts a cluster, and opens its accounts. */
    Stage(long seed, Size size, Plot plot, Scale scale, Capacity capacity, Edition rules) {
        dice = new Dice(seed);
        keys = Keys.of(size, rules);
        network = new Network(agenda, new Weather(0, 0, 0, 5 * MS, 10 * MS, MS, 2_000), dice.fork());
        witness = new Witness(keys, plot.lies().keySet(), agenda);
        network.tap(witness);
        fleet = new Fleet(keys, size, plot, scale, witness, agenda, network, dice.fork());
        market = new Market(keys.cluster(), capacity, dice.fork());
        exchange = new Exchange(keys, fleet, witness, agenda, dice.fork());
        fleet.all().forEach(machine -> machine.install(rules));
        fleet.all().forEach(Machine::start);
        exchange.enrol(market.traders());
        runUntil(20_000, exchange::isDone);
        exchange.credit(market.traders());
        runUntil(20_000, exchange::isDone);
    }

    Machine machine(int validator) {
        return fleet.all().get(validator - 1);
    }

    /** Lists an auction whose bids the scene sends one by one. */
    void listPlain(int closesInMs) {
        listPlain(closesInMs, Collections.nCopies(PLAIN_BIDS, market.robbed()));
    }

    void listPlain(int closesInMs, List<Trader> bidders) {
        var _ = list(market.plainSale("plain", agenda.nowNs() + closesInMs * MS, bidders));
        run(500);
    }

    /** Lists an auction with every kind of entry, which its clients send as on any day. */
    AuctionWatch listRough(int entries) {
        AuctionWatch auction = list(market.roughSale(
                "rough-" + witness.auctions().size(), agenda.nowNs() + 3 * SECOND, entries, witness.rules()));
        bidding.rush(witness.rules());
        return auction;
    }

    /** Gives the next bid to this validator, and leaves it time for a receipt. */
    void bid(int validator) {
        bidding.send(nextBid(), machine(validator));
        run(400);
    }

    /** The first batch of one of a liar's lanes, with the next bid. */
    Batch forge(int liar, int lane) {
        return forge(new LaneId(liar, 1_000 + lane), 1, Digest.ZERO, List.of(), nextBid());
    }

    /** The same with a false link to this position, under a signature that does not cover it. */
    Batch forgeLink(int liar, long position) {
        return forge(
                new LaneId(liar, 1_000), 1, Digest.ZERO, List.of(), nextBid().tamperedWith(position));
    }

    Batch forgeAbove(Batch below, Stamp... records) {
        return forge(
                below.header().lane(), below.header().number() + 1, below.id().digest(), List.of(records), nextBid());
    }

    /** Its owner proposes the batch to these validators alone, and does not vote for it. */
    void show(Batch batch, int... validators) {
        Machine owner = machine(batch.header().lane().owner());
        Message tick = new LaneMessage.Tick(sale().id(), 0, Optional.of(batch), List.of(), Optional.empty());
        owner.call(_ -> fleet.liar(owner)
                .orElseThrow()
                .send(
                        IntStream.of(validators)
                                .mapToObj(to -> machine(to).peer())
                                .toList(),
                        tick));
    }

    /** The validator starts again on an empty disk, if the fault model has room for that. */
    void wipe(int validator) {
        var _ = fleet.loseDisk(machine(validator), machine(validator).disk().blank());
        machine(validator).start();
    }

    /** Starts a spare in the place of a machine that is said to be gone. */
    Machine takeOver(Machine old, boolean sameAddress) {
        return replace(old, old.spare("spare", sameAddress), Takeover.GONE);
    }

    private Machine replace(Machine old, Machine spare, Takeover takeover) {
        fleet.replace(old, spare, takeover);
        fleet.allowed(spare);
        Recovery.takeOver(spare.disk(), new Leave(takeover, old.address(), 0));
        spare.disk().afterSync(spare::start);
        return spare;
    }

    /** Starts a spare in the place of a machine that goes on running. */
    Machine move(Machine old) {
        Machine spare = old.spare("spare-" + old.peer().validator(), false);
        return replace(old, spare, Takeover.RUNNING);
    }

    /** The validator says that it holds the order. */
    boolean hold(int validator, Instruction instruction) {
        Order order = Order.sign(
                keys.cluster(),
                keys.exchange(),
                machine(validator).wallNs(),
                new Order.After(Long.MAX_VALUE, instruction));
        List<Boolean> replies = new ArrayList<>();
        machine(validator).call(it -> it.log().hold(keys.verified(order), replies::add));
        runUntil(1_000, () -> !replies.isEmpty());
        return replies.getFirst();
    }

    void restart(int validator) {
        machine(validator).crash();
        machine(validator).start();
    }

    /** These messages are lost while that happens. */
    void without(Network.Stops lost, Runnable act) {
        Network.Obstacle obstacle = network.obstruct(lost, false);
        act.run();
        obstacle.remove();
    }

    void run(int forMs) {
        runUntil(forMs, () -> false);
    }

    void runUntil(int mostMs, BooleanSupplier done) {
        long limitNs = agenda.nowNs() + mostMs * MS;
        while (!done.getAsBoolean() && agenda.step(limitNs)) {}
    }

    boolean isSettled() {
        return witness.auctions().getLast().isSettled();
    }

    void requireResults() {
        for (AuctionWatch auction : witness.auctions()) {
            runUntil(
                    (int) (Math.max(0, auction.sale().closesAtNs() - agenda.nowNs()) / MS) + 30_000,
                    auction::isSettled);
            PROGRESS.require(auction.isSettled(), () -> auction.sale() + " is not settled");
            run(1_000);
            fleet.all().stream()
                    .filter(witness::isHonest)
                    .forEach(machine -> machine.validator()
                            .filter(validator ->
                                    validator.results().hasRows(auction.sale().id()))
                            .ifPresent(validator -> witness.audit(machine, validator, auction)));
        }
    }

    void reopenAll() {
        requireResults();
        witness.auctions().forEach(auction -> witness.reopen(machine(1), auction));
    }

    private AuctionWatch list(Sale sale) {
        exchange.list(agenda.nowNs(), sale);
        AuctionWatch auction = witness.watch(sale);
        bidding = new Bidding(keys.cluster(), auction, market.linker(), fleet, agenda, dice.fork(), _ -> {});
        return auction;
    }

    Sale sale() {
        return witness.auctions().getLast().sale();
    }

    private Bid nextBid() {
        return sale().bids().get(bidsUsed++);
    }

    private Batch forge(LaneId lane, int number, Digest parent, List<Stamp> records, Bid bid) {
        witness.auctions().getLast().sent(bid);
        Entries entry = bid.entry();
        BatchHeader header = new BatchHeader(
                sale().id(), 0, lane, number, number - 1, 1, entry.tree().root(), parent, BatchHeader.NO_AIM, records);
        return Batch.sign(header, entry, keys.identity(lane.owner()));
    }
}
