package gavel.sim;

import static gavel.sim.world.Agenda.MS;

import gavel.core.host.Peer;
import gavel.core.message.LaneMessage;
import gavel.core.message.LogMessage;
import gavel.core.message.Message;
import gavel.protocol.close.Report;
import gavel.protocol.quorum.Vote;
import gavel.rehearsal.lies.Lie;
import gavel.rehearsal.lies.Scheme;
import gavel.sim.Faults.Kind;
import gavel.sim.cast.Size;
import gavel.sim.world.Agenda;
import gavel.sim.world.Dice;
import gavel.sim.world.Machine;
import gavel.sim.world.Network;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Chooses when faults strike. Some come at set times around a close. Others lie in wait for the n-th message of some
 * kind, or the n-th receipt, and strike its sender at once: the windows that matter are too short to hit by the clock.
 */
final class Nemesis implements Network.Tap {
    /** The steps on which agreement turns. They are few among all the kinds of message, and get half the ambushes. */
    private static final List<Step> VOTES = Step.ALL.stream()
            .filter(step -> Stream.of(step.kind().getRecordComponents())
                            .anyMatch(part -> part.getType() == Vote.class || part.getType() == Report.class)
                    || step.kind() == LaneMessage.Tick.class)
            .toList();

    private static final class Ambush {
        /** Empty if it awaits a receipt. */
        final Optional<Step> awaited;

        int left;

        Ambush(Optional<Step> awaited, int left) {
            this.awaited = awaited;
            this.left = left;
        }
    }

    private final Size size;
    private final Plot plot;
    private final Fleet fleet;
    private final Network network;
    private final Agenda agenda;
    private final Dice dice;
    private final Faults faults;
    private final List<Kind> kinds;
    private final List<Ambush> ambushes = new ArrayList<>();

    /** The chance that an honest process loses its disk just after it has voted or acked, which is the worst moment. */
    private final double amnesia;

    private final boolean setsClocksBack;

    Nemesis(Size size, Plot plot, Fleet fleet, Network network, Agenda agenda, Dice dice) {
        this.size = size;
        this.plot = plot;
        this.fleet = fleet;
        this.network = network;
        this.agenda = agenda;
        this.dice = dice;
        this.faults = new Faults(size, fleet, network, agenda, dice.fork());
        // A day with a few kinds of fault, often repeated, goes deeper than one with a little of everything.
        List<Kind> possible = Stream.of(Kind.values())
                .filter(kind ->
                        !kind.losesDisks() || size.tolerated() > plot.lies().size())
                .toList();
        this.kinds = dice.some(possible, dice.between(2, possible.size()));
        boolean hasForks = plot.lies().values().stream().anyMatch(lies -> lies.contains(Lie.FORK));
        this.amnesia = size.tolerated() > plot.lies().size() && dice.chance(hasForks ? 0.8 : 0.25)
                ? dice.nextDouble(0.1, 1)
                : 0;
        this.setsClocksBack = dice.chance(0.4);
        network.tap(this);
        splitTwins();
        // Liars are too few to make every quorum seem behind, so they need some honest validators that are.
        if (plot.schemes().contains(Scheme.TAKE_TURNS)) {
            dice.some(fleet.all(), fleet.all().size() / 3).forEach(machine -> machine.burden(200 * MS));
        }
    }

    @Override
    public String toString() {
        return "faults " + kinds
                + (amnesia == 0 ? "" : setsClocksBack ? " and amnesia with clocks set back" : " and amnesia");
    }

    int faultCount() {
        return faults.count();
    }

    /** A few faults while the cluster first starts. */
    void troubleTheStart() {
        for (int left = dice.between(1, 3); left > 0; left--) {
            strikeAt(dice.spanNs(1, 1500));
        }
    }

    /** Several faults around one close. A day of amnesia has few others, since recovery needs a quorum. */
    void trouble(long closeNs) {
        agenda.at(closeNs - dice.spanNs(100, 3000), faults::backUp);
        agenda.at(closeNs + dice.spanNs(10, 1000), faults::backUp);
        if (amnesia > 0 && dice.chance(0.25)) {
            agenda.at(closeNs - 3000 * MS, () -> faults.swallow(new Step(LaneMessage.Fetch.class, Optional.empty())));
        }
        if (amnesia > 0 && dice.chance(0.7)) {
            return;
        }
        for (int left = dice.between(2, 5); left > 0; left--) {
            strikeAt(closeNs + (dice.chance(0.45) ? -dice.spanNs(5, 2000) : dice.spanNs(5, 3000)));
        }
        for (int left = dice.between(1, 5); left > 0; left--) {
            Optional<Step> step = dice.chance(0.25) ? Optional.empty() : Optional.of(anyStep());
            int most = dice.pick(List.of(1, size.quorum(), 4 * size.validators()));
            Ambush ambush = new Ambush(step, dice.between(1, most));
            agenda.at(closeNs - dice.spanNs(20, 1500), () -> ambushes.add(ambush));
        }
        if (kinds.contains(Kind.REPLACE_ALL_DISKS) && dice.chance(0.5)) {
            agenda.at(
                    closeNs - dice.spanNs(800, 2800),
                    () -> faults.strike(Kind.REPLACE_ALL_DISKS, dice.pick(fleet.all())));
        }
        if (dice.chance(0.3)) {
            agenda.at(closeNs - dice.spanNs(1, 1000), () -> faults.swallow(anyStep()));
        }
    }

    /** Faults among the votes for new rules, which begin at about this time. */
    void troubleTheAdoption(long atNs) {
        Step word = new Step(LogMessage.RulesVote.class, Optional.empty());
        for (int left = dice.between(0, 2); left > 0; left--) {
            Ambush ambush = new Ambush(Optional.of(word), dice.between(1, 2 * size.validators()));
            agenda.at(atNs, () -> ambushes.add(ambush));
        }
        agenda.at(atNs, faults::backUp);
    }

    /** Faults all through a long aftermath, in which settled auctions leave memory. */
    void troubleUntil(long fromNs, long untilNs) {
        for (long atNs = fromNs; atNs < untilNs; atNs += dice.spanNs(300, 8000)) {
            strikeAt(atNs);
        }
    }

    void onReceipt(Machine door) {
        spring(Optional::isEmpty, door);
    }

    @Override
    public void sent(Machine from, List<Peer> to, Message message, byte[] bytes) {
        spring(awaited -> awaited.isPresent() && awaited.get().matches(message), from);
        if (message instanceof LaneMessage.Tick
                && amnesia > 0
                && !plot.lies().containsKey(from.peer().validator())
                && dice.chance(amnesia)) {
            agenda.after(0, () -> faults.forget(from, setsClocksBack));
        }
    }

    /**
     * Ends all faults for a quorum or more of each shard's honest processes, and returns those. The other honest ones
     * are left as they are, or stopped. The liars run on.
     */
    List<Machine> heal() {
        List<Machine> healed = new ArrayList<>();
        for (int shard = 0; shard < size.shards(); shard++) {
            List<Machine> honest = fleet.inShard(shard).stream()
                    .filter(machine -> !plot.lies().containsKey(machine.peer().validator()))
                    .toList();
            healed.addAll(
                    fleet.needsMoreThanAQuorum(shard)
                            ? honest
                            : dice.some(
                                    honest,
                                    dice.chance(0.6) ? size.quorum() : dice.between(size.quorum(), honest.size())));
        }
        heal(healed);
        return healed;
    }

    /** The same for these processes. */
    void heal(List<Machine> healed) {
        faults.end();
        network.change(network.weather().calmed());
        agenda.tell(() -> "HEALING " + healed);
        network.clear();
        splitTwins();
        for (Machine machine : fleet.all()) {
            machine.slowDisk(0);
            boolean liar = plot.lies().containsKey(machine.peer().validator());
            if (healed.contains(machine) || liar) {
                machine.setClock(dice.nextLong(-20 * MS, 20 * MS));
                machine.makeRoom();
                machine.start();
                machine.resume();
            } else if (dice.chance(0.8)) {
                machine.crash();
            }
        }
    }

    void strikeAt(long atNs) {
        agenda.at(atNs, () -> faults.strike(dice.pick(kinds), dice.pick(fleet.all())));
    }

    private Step anyStep() {
        return dice.pick(dice.nextBoolean() ? VOTES : Step.ALL);
    }

    /** The step that springs an ambush may itself be lost. The faults wait for the end of the present event. */
    private void spring(Predicate<Optional<Step>> happened, Machine at) {
        for (Ambush ambush : ambushes) {
            if (happened.test(ambush.awaited) && --ambush.left == 0) {
                agenda.tell(
                        () -> "ambush on " + ambush.awaited.map(Step::toString).orElse("a receipt") + " from " + at);
                ambush.awaited.filter(_ -> dice.chance(0.3)).ifPresent(faults::swallow);
                if (ambush.awaited.isEmpty() && dice.nextBoolean()) {
                    faults.silence(at);
                }
                for (Kind kind : dice.some(kinds, dice.between(1, 2))) {
                    agenda.after(dice.chance(0.7) ? 0 : dice.spanNs(1, 100), () -> faults.strike(kind, at));
                }
            }
        }
    }

    /** Each other machine is in touch with the first twin, the second or both. */
    private void splitTwins() {
        Map<Peer, List<Machine>> twins = new HashMap<>();
        Set<List<Machine>> apart = new HashSet<>();
        fleet.all()
                .forEach(machine -> twins.computeIfAbsent(machine.peer(), _ -> new ArrayList<>())
                        .add(machine));
        for (Machine twin : fleet.all()) {
            List<Machine> pair = twins.getOrDefault(twin.peer(), List.of());
            if (pair.size() == 2 && pair.getFirst() == twin) {
                for (Machine other : fleet.all()) {
                    if (dice.chance(0.7)) {
                        apart.add(List.of(dice.pick(pair), other));
                    }
                }
            }
        }
        if (!apart.isEmpty()) {
            network.obstruct(
                    (from, to, _) -> apart.contains(List.of(from, to)) || apart.contains(List.of(to, from)), false);
        }
    }
}
