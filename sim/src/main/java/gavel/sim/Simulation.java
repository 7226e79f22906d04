package gavel.sim;

import static gavel.sim.check.Invariant.PROGRESS;
import static gavel.sim.world.Agenda.MS;
import static gavel.sim.world.Agenda.SECOND;

import gavel.core.Validator;
import gavel.core.log.ControlLog;
import gavel.core.message.CloseMessage;
import gavel.core.opening.Opening;
import gavel.core.roll.Rolls;
import gavel.protocol.Edition;
import gavel.sim.cast.Capacity;
import gavel.sim.cast.Keys;
import gavel.sim.cast.Market;
import gavel.sim.cast.Sale;
import gavel.sim.cast.Size;
import gavel.sim.cast.Trader;
import gavel.sim.check.AuctionWatch;
import gavel.sim.check.Invariant;
import gavel.sim.check.Violation;
import gavel.sim.check.Witness;
import gavel.sim.world.Agenda;
import gavel.sim.world.Agenda.Detail;
import gavel.sim.world.Dice;
import gavel.sim.world.Machine;
import gavel.sim.world.Network;
import gavel.sim.world.Scale;
import gavel.sim.world.Weather;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;

/**
 * One day, wholly decided by its seed: accounts are opened, auctions close amid faults, a quorum is healed and must
 * serve every result in time, and on some days that quorum then runs one more auction.
 */
public final class Simulation {
    private static final long PROMISED_NS = 30 * SECOND;
    private static final long BIDDING_NS = 3500 * MS;
    private static final int CALM_BIDS = 6;
    private static final int READS = 16;
    private static final int ROLLS = 8;
    private static final long LOOK_EVERY_NS = 50 * MS;

    /** Far more than any day needs. Past it, something is spinning. */
    private static final long MOST_EVENTS = 20_000_000;

    /** The same, for work inside one event. */
    private static final Duration MOST_CPU = Duration.ofMinutes(5);

    private final long seed;
    private final Dice dice;
    /** Present on the half of all days that have a {@link Bustle}. */
    private final Optional<Dice> bustleDice;

    private final Size size;
    private final Plot plot;
    private final Scale scale;
    private final Keys keys;
    private final Agenda agenda;
    private final Network network;
    private final Witness witness;
    private final Fleet fleet;
    private final Nemesis nemesis;
    private final Market market;
    private final Exchange exchange;
    private final RollReaders rollReaders;
    private final Optional<KeyChanges> keyChanges;
    private final Optional<Takeovers> takeovers;
    private final Optional<Placing.Change> change;
    private final Optional<Placing> placing;
    private long recoveryNs;

    private Simulation(long seed, UnaryOperator<Size> resize, Detail detail, Consumer<String> trace) {
        this.seed = seed;
        Dice root = new Dice(seed);
        dice = root.fork();
        Size drawn = resize.apply(Size.of(seed, dice));
        change = Optional.of(Placing.Change.draw(drawn, new Dice(~seed))).filter(_ -> Placing.isDue(seed));
        size = change.map(it -> drawn.withShards(it.most())).orElse(drawn);
        Dice plotters = root.fork();
        plot = Plot.draw(size, dice).orCabal(size, plotters).orHoarding(plotters);
        scale = Scale.draw(root.fork());
        bustleDice = Optional.of(root.fork()).filter(Dice::nextBoolean);
        keys = Keys.of(change.map(it -> size.withShards(it.before())).orElse(size), Upgrade.firstRules(seed));
        agenda = new Agenda(detail, trace);
        network = new Network(agenda, Weather.draw(dice), dice.fork());
        witness = new Witness(keys, plot.lies().keySet(), agenda);
        network.tap(witness);
        fleet = new Fleet(keys, size, plot, scale, witness, agenda, network, dice.fork());
        nemesis = new Nemesis(size, plot, fleet, network, agenda, dice.fork());
        market = new Market(keys.cluster(), new Capacity(seed), dice.fork());
        rollReaders = new RollReaders(keys.cluster(), fleet, witness, agenda, root.fork());
        fleet.followHeights(rollReaders::onBlock);
        Optional<KeyRing> ring =
                Optional.of(new KeyRing(keys, witness, new Dice(-seed))).filter(_ -> hasSeveralKeys());
        exchange = new Exchange(keys, ring, fleet, witness, agenda, dice.fork());
        keyChanges = ring.map(it -> new KeyChanges(exchange, it, market, agenda, new Dice(-seed - 1)));
        takeovers = Optional.of(new Takeovers(keys, size, plot, fleet, network, agenda, root.fork()))
                .filter(_ -> hasTakeovers());
        change.ifPresent(it -> fleet.addShards(keys.cluster().under(it.next(keys.cluster(), 0, Map.of()))));
        placing = change.map(
                it -> new Placing(keys.cluster(), it, fleet, exchange, witness, agenda, new Dice(~seed - 1)));
    }

    public static Report run(long seed) {
        return run(seed, UnaryOperator.identity(), Detail.NOTHING, _ -> {});
    }

    /** Tracing changes nothing that happens. */
    public static Report run(long seed, UnaryOperator<Size> resize, Detail detail, Consumer<String> trace) {
        Simulation day = new Simulation(seed, resize, detail, trace);
        try {
            return CpuLimit.call(MOST_CPU, day::judge);
        } catch (Violation overrun) {
            return new Report(seed, day.size, Report.Counts.UNFINISHED, new TreeMap<>(), 0, Optional.of(overrun));
        }
    }

    private Report judge() {
        try {
            live();
            return report(Optional.empty());
        } catch (Violation violation) {
            return report(Optional.of(violation));
        } catch (RuntimeException thrown) {
            return report(Optional.of(new Violation(Invariant.NOTHING_THROWS, "outside the core: " + thrown, thrown)));
        }
    }

    /** What kind of day this is, as the first line of its replay says. It runs nothing. */
    static String describe(long seed) {
        return new Simulation(seed, UnaryOperator.identity(), Detail.NOTHING, _ -> {}).heading();
    }

    private String heading() {
        return "seed " + seed + ": " + size + "; " + plot + "; " + nemesis + "; " + network.weather() + "; " + scale
                + "; " + new Capacity(seed) + (bustleDice.isPresent() ? "; bustle" : "")
                + (hasSmallAllowances() ? "; small allowances" : "")
                + (hasGridFaults() ? "; grid faults" : "")
                + (hasSeveralKeys() ? "; several keys" : "")
                + (hasTakeovers() ? "; takeovers" : "")
                + change.map(it -> "; " + it).orElse("")
                + (hasUpgrade() ? "; upgrade" : "");
    }

    /** One in four of the days with sets. Most accounts then reach their allowance. */
    private boolean hasSmallAllowances() {
        return seed % 12 == 11;
    }

    /** Half of the days with megawatts. */
    private boolean hasGridFaults() {
        return seed % 6 == 2;
    }

    private boolean hasSeveralKeys() {
        return seed % 5 == 3;
    }

    private boolean hasTakeovers() {
        return seed % 7 < 3 && !hasUpgrade();
    }

    private boolean hasUpgrade() {
        return keys.cluster().roster().rules() != Edition.NEWEST;
    }

    private void live() {
        agenda.tell(this::heading);
        openAccounts();
        long lastCloseNs = hasUpgrade()
                ? liveThroughUpgrade()
                : placing.map(this::liveThroughPlacement).orElseGet(() -> planAuctions(BIDDING_NS));
        runUntil(planHealing(lastCloseNs), () -> false);
        takeovers.ifPresent(Takeovers::heal);
        List<Machine> healed = nemesis.heal();
        requireResults(healed, Math.max(agenda.nowNs(), lastCloseNs));
        boolean isNewlyPlaced = followPlacement();
        requireAnExtract(healed);
        if (dice.chance(0.25) || isNewlyPlaced) {
            requireAnotherAuction(healed);
        }
        if (hasUpgrade()) {
            requireAllToFollow();
        }
    }

    /** Lists auctions before the upgrade, and more at about the block that adopts the new rules. Returns the last close. */
    private long liveThroughUpgrade() {
        Upgrade upgrade = new Upgrade(fleet, exchange, agenda, dice.fork());
        long upgradedNs = upgrade.plan();
        long olderCloseNs = planAuctions(Math.max(BIDDING_NS, upgradedNs - agenda.nowNs() + dice.nextLong(8 * SECOND)));
        upgrade.moveMoney(market.traders(), olderCloseNs);
        nemesis.troubleTheAdoption(upgradedNs);
        runUntil(upgradedNs, () -> false);
        runUntil(upgradedNs + (dice.chance(0.25) ? dice.nextLong(2 * SECOND) : 10 * SECOND), this::hasAdopted);
        if (dice.nextBoolean()) {
            nemesis.strikeAt(agenda.nowNs());
        }
        long lastCloseNs = Math.max(olderCloseNs, planAuctions(BIDDING_NS));
        upgrade.moveMoney(market.traders(), lastCloseNs);
        return lastCloseNs;
    }

    /** Lists auctions before the order on most days, and more if it is logged amid the faults. Returns the last close. */
    private long liveThroughPlacement(Placing order) {
        long olderCloseNs = dice.chance(0.8) ? planAuctions(BIDDING_NS) : agenda.nowNs();
        order.begin(market.traders());
        runUntil(olderCloseNs + 12 * SECOND, order::isDone);
        if (!followPlacement()) {
            return olderCloseNs;
        } else if (dice.nextBoolean()) {
            nemesis.strikeAt(agenda.nowNs());
        }
        return Math.max(olderCloseNs, planAuctions(BIDDING_NS));
    }

    /** Says whether that is news to the traders. */
    private boolean followPlacement() {
        boolean isNews = !witness.placed().placementId().equals(market.cluster().placementId());
        if (isNews) {
            market.place(witness.placed());
        }
        return isNews;
    }

    private boolean hasAdopted() {
        return witness.rules() == Edition.NEWEST;
    }

    /** With every honest process back, no liar can hold up the new rules. */
    private void requireAllToFollow() {
        List<Machine> honest = fleet.all().stream().filter(witness::isHonest).toList();
        nemesis.heal(honest);
        require(agenda.nowNs(), () -> hasAdopted() ? shortfall(honest) : Optional.of("the old rules still hold"));
    }

    /** Early faults may well keep this from finishing. The day then goes on with whatever the log has. */
    private void openAccounts() {
        for (Machine machine : fleet.all()) {
            machine.install(keys.cluster().roster().rules());
            machine.setClock(dice.nextLong(-5 * MS, 5 * MS));
            agenda.at(dice.spanNs(0.1, 200), machine::start);
        }
        if (dice.chance(0.2)) {
            nemesis.troubleTheStart();
        }
        exchange.enrol(market.traders());
        runUntil(20 * SECOND, exchange::isDone);
        exchange.credit(market.traders());
        if (hasSmallAllowances()) {
            exchange.allow(0, market.traders(), 3);
        }
        runUntil(25 * SECOND, exchange::isDone);
    }

    /** Returns the last close. */
    private long planAuctions(long biddingNs) {
        long startNs = agenda.nowNs();
        long firstCloseNs = startNs + biddingNs;
        long lastCloseNs = firstCloseNs;
        Optional<Bustle> bustle = bustleDice.map(own -> new Bustle(market, exchange, fleet, agenda, own));
        int auctions = dice.pick(List.of(1, 1, 2, 2, 3));
        for (int number = 1; number <= auctions; number++) {
            boolean first = number == 1;
            long closeNs = firstCloseNs + (first || dice.chance(0.35) ? 0 : dice.nextLong(-500 * MS, 3 * SECOND));
            Sale sale = market.roughSale(
                    "auction-" + (witness.auctions().size() + 1),
                    closeNs,
                    first ? dice.between(100, 140) : dice.between(6, 40),
                    witness.rules());
            agenda.tell(() -> sale + " has " + sale.bids().size() + " entries and closes at " + closeNs / 1e9);
            exchange.list(first ? startNs : startNs + dice.nextLong(SECOND), sale);
            AuctionWatch auction = witness.watch(sale);
            Bidding bidding = new Bidding(
                    market.cluster(), auction, market.linker(), fleet, agenda, dice.fork(), nemesis::onReceipt);
            bidding.rush(witness.rules());
            if (hasSmallAllowances()) {
                bidding.sendCommitsAhead();
            }
            bustle.ifPresent(it -> it.follow(auction, bidding));
            if (hasGridFaults()) {
                new GridFaults(exchange, agenda, new Dice(seed + sale.closesAtNs())).follow(auction);
            }
            keyChanges.ifPresent(it -> it.follow(auction));
            planReads(auction);
            rollReaders.plan(market.traders(), sale.closesAtNs(), ROLLS);
            planBars(auction);
            exchange.withdraw(sale, market.capacity().tripped(sale));
            if (first || dice.nextBoolean()) {
                nemesis.trouble(closeNs);
            }
            takeovers.ifPresent(it -> it.plan(closeNs));
            if (dice.chance(first ? 0.05 : 0.25)) {
                exchange.cancel(closeNs + dice.nextLong(-SECOND, SECOND / 2), sale);
            }
            lastCloseNs = Math.max(lastCloseNs, closeNs);
        }
        for (int left = dice.between(0, 3); left > 0; left--) {
            exchange.meddle(
                    dice.nextBoolean()
                            ? startNs + dice.nextLong(SECOND)
                            : firstCloseNs + dice.nextLong(-SECOND, SECOND),
                    dice.chance(0.3) ? market.robbed() : dice.pick(market.traders()));
        }
        return lastCloseNs;
    }

    private void planReads(AuctionWatch auction) {
        for (int left = READS; left > 0; left--) {
            List<Machine> shard = fleet.inShard(dice.nextInt(size.shards()));
            agenda.at(
                    auction.sale().closesAtNs()
                            + (dice.nextBoolean() ? -dice.spanNs(10, 2000) : dice.spanNs(10, 20_000)),
                    () -> witness.readEntries(auction, shard));
        }
    }

    private void planBars(AuctionWatch auction) {
        long closeNs = auction.sale().closesAtNs();
        for (int left = dice.pick(List.of(0, 1, 1, 2)); left > 0; left--) {
            Trader trader = dice.chance(0.7) ? market.robbed() : dice.pick(market.traders());
            switch (dice.nextInt(4)) {
                case 0 -> exchange.barAfterACut(auction, trader);
                case 1 -> exchange.bar(closeNs + dice.spanNs(1, 500), trader);
                default -> exchange.bar(closeNs - dice.spanNs(20, 2500), trader);
            }
        }
    }

    /** Returns when the faults end: before the last close, soon after it, or long after. */
    private long planHealing(long lastCloseNs) {
        if (dice.chance(0.15)) {
            long healingNs = lastCloseNs + dice.spanNs(10_000, 30_000);
            nemesis.troubleUntil(lastCloseNs, healingNs);
            if (dice.nextBoolean()) {
                planBackdating(healingNs);
            }
            return healingNs;
        }
        return lastCloseNs + (dice.chance(0.1) ? -dice.spanNs(10, 1000) : dice.spanNs(300, 8000));
    }

    /** Keeps an auction from its cut, and has the exchange try to void bids there, before and after the limit. */
    private void planBackdating(long healingNs) {
        Sale sale = witness.auctions().getLast().sale();
        agenda.at(Math.max(agenda.nowNs(), sale.closesAtNs()), () -> {
            Network.Obstacle outage = network.obstruct((_, _, message) -> message instanceof CloseMessage, false);
            agenda.at(healingNs, outage::remove);
        });
        for (int left = dice.between(1, 3); left > 0; left--) {
            exchange.backdate(
                    dice.nextLong(sale.closesAtNs() + 7 * SECOND, healingNs), sale, dice.pick(market.traders()));
        }
    }

    private void requireResults(List<Machine> healed, long fromNs) {
        require(fromNs, () -> shortfall(healed));
        recoveryNs = Math.max(recoveryNs, agenda.nowNs() - fromNs);
        agenda.tell(() -> "every healed process serves every result");
        for (AuctionWatch auction : witness.auctions()) {
            if (auction.isSettled()) {
                List<Machine> asked = dice.some(
                        healed.stream()
                                .filter(it -> auction.has(it.peer()) && isInUse(it))
                                .toList(),
                        2 * size.shards());
                asked.forEach(
                        machine -> witness.audit(machine, machine.validator().orElseThrow(), auction));
                witness.reopen(asked.getFirst(), auction);
            }
        }
    }

    /** A trader that gets none asks again. */
    private void requireAnExtract(List<Machine> healed) {
        Trader trader = market.traders().getFirst();
        Machine machine = healed.stream()
                .filter(it -> it.peer().shard() == trader.shard())
                .findFirst()
                .orElseThrow();
        int before = rollReaders.answered();
        long untilNs = agenda.nowNs() + PROMISED_NS;
        while (rollReaders.answered() == before && agenda.nowNs() < untilNs) {
            rollReaders.ask(machine, Rolls.Kind.QUESTION, trader, trader.key());
            runUntil(agenda.nowNs() + 2 * SECOND, () -> rollReaders.answered() > before);
        }
        PROGRESS.require(rollReaders.answered() > before, () -> machine + " gives no extract");
    }

    /** Results alone would not show that the lanes still work. */
    private void requireAnotherAuction(List<Machine> healed) {
        Trader trader = market.newcomer();
        exchange.enrol(List.of(trader));
        require(agenda.nowNs(), () -> shortfall(healed));
        Sale sale = market.plainSale(
                "afterwards", agenda.nowNs() + PROMISED_NS / 2, Collections.nCopies(CALM_BIDS, trader));
        agenda.tell(() -> sale + " closes at " + sale.closesAtNs() / 1e9);
        exchange.list(agenda.nowNs(), sale);
        List<Machine> doors = healed.stream()
                .filter(machine -> machine.peer().shard() == trader.shard())
                .toList();
        CalmBidding calm = new CalmBidding(
                keys.cluster(), witness.watch(sale), fleet, doors, network.weather(), agenda, dice.fork());
        agenda.after(Weather.LONGEST_STRAGGLE_MS * MS, calm::bid);
        requireResults(healed, sale.closesAtNs());
        PROGRESS.require(
                witness.auctions().getLast().acknowledged() > 0,
                () -> "a healed quorum gave no receipt in " + PROMISED_NS / 2 / SECOND + " s");
    }

    /** The first thing that the healed processes have yet to do. */
    private Optional<String> shortfall(List<Machine> healed) {
        for (AuctionWatch auction : witness.auctions()) {
            if (!auction.isSettled() && !auction.isCancelled()) {
                return Optional.of(auction.sale() + (auction.isClosed() ? " is not settled" : " has no close entry"));
            }
        }
        if (!exchange.isDone()) {
            return Optional.of("an order is not in the log");
        }
        if (placing.filter(it -> !it.isDone()).isPresent()) {
            return Optional.of("the placement is not in the log");
        }
        return healed.stream()
                .filter(this::isInUse)
                .flatMap(machine -> shortfall(machine.validator().orElseThrow()).map(what -> machine + what).stream())
                .findFirst();
    }

    /** A shard that has been taken away owes nothing more. */
    private boolean isInUse(Machine machine) {
        return machine.peer().shard() < witness.placed().shards();
    }

    private Optional<String> shortfall(Validator validator) {
        if (!validator.self().active() || validator.refilling()) {
            return Optional.of(" has not recovered");
        }
        if (validator.log().ledger().height() < witness.logHeight()) {
            return Optional.of(" is behind the log");
        }
        return witness.auctions().stream()
                .filter(auction -> auction.isSettled()
                        && auction.has(validator.self().peer())
                        && !canExport(validator, auction.sale().id()))
                .map(auction -> " does not serve the result, rows and export of " + auction.sale())
                .findFirst();
    }

    private static boolean canExport(Validator validator, Digest auction) {
        ControlLog log = validator.log();
        return validator.results().hasRows(auction)
                && Opening.isStored(validator.self().store(), auction)
                && log.archive().listing(auction).isPresent()
                && log.ledger().ended(auction).flatMap(log.archive()::history).isPresent();
    }

    private void require(long fromNs, Supplier<Optional<String>> shortfall) {
        runUntil(fromNs + PROMISED_NS, () -> shortfall.get().isEmpty());
        Optional<String> missing = shortfall.get();
        PROGRESS.require(missing.isEmpty(), () -> "after " + PROMISED_NS / SECOND + " s, " + missing.orElseThrow());
    }

    private void runUntil(long limitNs, BooleanSupplier done) {
        while (agenda.nowNs() < limitNs && !done.getAsBoolean()) {
            long lookNs = Math.min(limitNs, agenda.nowNs() + LOOK_EVERY_NS);
            while (agenda.step(lookNs)) {
                PROGRESS.require(agenda.eventCount() < MOST_EVENTS, () -> "the day never runs out of events");
                PROGRESS.require(!Thread.currentThread().isInterrupted(), () -> "the day was given up");
            }
        }
    }

    private Report report(Optional<Violation> violation) {
        Report.Counts counts = new Report.Counts(
                1,
                plot.lies().isEmpty() ? 0 : 1,
                plot.schemes().isEmpty() ? 0 : 1,
                agenda.eventCount(),
                nemesis.faultCount(),
                sum(auction -> auction.isSettled() ? 1 : 0),
                sum(auction -> auction.isCancelled() ? 1 : 0),
                sum(auction -> auction.sale().bids().size()),
                sum(AuctionWatch::acknowledged),
                sum(auction -> auction.inCut().size()),
                recoveryNs / MS);
        return new Report(seed, size, counts, scale.marks(), network.fingerprint(), violation);
    }

    private long sum(ToLongFunction<AuctionWatch> each) {
        return witness.auctions().stream().mapToLong(each).sum();
    }
}
