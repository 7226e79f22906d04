package gavel.sim;

import static gavel.sim.check.Invariant.ANSWERS_VERIFY;
import static gavel.sim.check.Invariant.RECEIPTS_COME_IN_TIME;
import static gavel.sim.world.Agenda.MS;
import static gavel.sim.world.Agenda.SECOND;

import gavel.core.host.Threshold;
import gavel.core.receipt.Sender;
import gavel.protocol.Cluster;
import gavel.protocol.api.Answers;
import gavel.protocol.lane.Receipt;
import gavel.sim.cast.Bid;
import gavel.sim.cast.Sale;
import gavel.sim.check.AuctionWatch;
import gavel.sim.world.Agenda;
import gavel.sim.world.Dice;
import gavel.sim.world.Machine;
import gavel.sim.world.Weather;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/**
 * Bids on a calm day, one after another. Each goes once to one honest validator, which must give its receipt in time. A
 * liar often has the bid first, and holds it in a lane of its own.
 */
final class CalmBidding {
    /** For the core's own timers: its wait on another's lane, and its rounds of repair. */
    private static final long TIMERS_NS = SECOND;

    /** Six for a receipt, and as many again after waiting in vain on a liar's lane. */
    private static final int HOPS = 12;

    private final Cluster cluster;
    private final AuctionWatch auction;
    private final Fleet fleet;
    private final List<Machine> doors;
    private final Agenda agenda;
    private final Dice dice;
    private final long allowedNs;
    private int next;

    /** @param doors the healed processes of the bidder's shard */
    CalmBidding(
            Cluster cluster,
            AuctionWatch auction,
            Fleet fleet,
            List<Machine> doors,
            Weather weather,
            Agenda agenda,
            Dice dice) {
        this.cluster = cluster;
        this.auction = auction;
        this.fleet = fleet;
        this.doors = doors;
        this.agenda = agenda;
        this.dice = dice;
        long tickMs = Stream.of(Threshold.TICK_SPACING_MS, Threshold.TICK_GATHERING_MS, Threshold.TICK_PATIENCE_MS)
                .mapToLong(fleet.scale()::of)
                .sum();
        this.allowedNs =
                TIMERS_NS + HOPS * (weather.messageNs() + 2 * weather.syncNs() + weather.jobNs() + tickMs * MS);
    }

    /** Begins once every door has the listing, and stops in time for the close. */
    void bid() {
        Sale sale = auction.sale();
        if (next == sale.bids().size() || agenda.nowNs() + allowedNs + SECOND > sale.closesAtNs()) {
            return;
        }
        if (!doors.stream()
                .allMatch(door -> door.validator()
                        .orElseThrow()
                        .log()
                        .ledger()
                        .auction(sale.id())
                        .isPresent())) {
            agenda.after(100 * MS, this::bid);
            return;
        }
        Bid bid = sale.bids().get(next++);
        auction.sent(bid);
        for (Machine machine : dice.some(fleet.inShard(bid.shard()), dice.between(0, cluster.size()))) {
            machine.call(_ -> fleet.liar(machine).ifPresent(liar -> liar.smuggle(sale.id(), bid.entry())));
        }
        agenda.after(dice.spanNs(1, 200), () -> submit(bid, dice.pick(doors)));
    }

    private void submit(Bid bid, Machine door) {
        AtomicBoolean answered = new AtomicBoolean();
        agenda.tell(() -> bid + " goes to " + door);
        door.call(validator -> validator.submit(bid.auction(), bid.entry(), new Sender(0, true), answers -> {
            answered.set(true);
            hear(bid, door, answers);
        }));
        agenda.after(
                allowedNs,
                () -> RECEIPTS_COME_IN_TIME.require(
                        answered.get(), () -> door + " left " + bid + " unanswered for " + allowedNs / MS + " ms"));
    }

    private void hear(Bid bid, Machine door, Answers answers) {
        Answers.Answer answer = answers.answers().getFirst();
        RECEIPTS_COME_IN_TIME.require(
                answer instanceof Answers.Acknowledged, () -> door + " answered " + bid + " with " + answer);
        Receipt receipt = answers.receipt((Answers.Acknowledged) answer);
        ANSWERS_VERIFY.require(
                receipt.verify(cluster, bid.auction(), bid.shard(), bid.leaf()),
                () -> door + " gave " + bid + " a receipt that does not verify");
        auction.acknowledge(bid, receipt.rank());
        agenda.after(dice.spanNs(0.1, 500), this::bid);
    }
}
