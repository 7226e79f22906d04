package gavel.sim;

import static gavel.sim.world.Agenda.MS;

import gavel.sim.cast.Size;
import gavel.sim.world.Agenda;
import gavel.sim.world.Dice;
import gavel.sim.world.Disk;
import gavel.sim.world.Machine;
import gavel.sim.world.Network;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Each thing that can go wrong, and its undoing. {@link Nemesis} says when. */
final class Faults {
    enum Kind {
        CRASH,
        POWER_CUT,
        PAUSE,
        STUTTER,
        PARTITION,
        ONE_WAY_CUTS,
        LOSE_PACKETS,
        CENSOR,
        WIPE,
        ROLL_BACK,
        REPLACE_ALL_DISKS,
        FILL_DISK,
        SLOW_DISK,
        SKEW,
        SET_BACK;

        boolean losesDisks() {
            return this == WIPE || this == ROLL_BACK || this == REPLACE_ALL_DISKS;
        }
    }

    private final Size size;
    private final Fleet fleet;
    private final Network network;
    private final Agenda agenda;
    private final Dice dice;
    private final Map<Machine, List<Disk>> backups = new HashMap<>();
    private final Set<Machine> forgetting = new HashSet<>();
    private boolean over;
    private int count;

    Faults(Size size, Fleet fleet, Network network, Agenda agenda, Dice dice) {
        this.size = size;
        this.fleet = fleet;
        this.network = network;
        this.agenda = agenda;
        this.dice = dice;
    }

    /** A lost disk counts only if the fault model had room for it. */
    int count() {
        return count;
    }

    /** Nothing more goes wrong, and nothing more is undone from here. */
    void end() {
        over = true;
    }

    /** Copies every disk as a crash would leave it, for a later rollback. */
    void backUp() {
        fleet.all()
                .forEach(machine -> backups.computeIfAbsent(machine, _ -> new ArrayList<>())
                        .add(machine.disk().copy()));
    }

    /** Strikes {@code target}, and usually others with it. */
    void strike(Kind kind, Machine target) {
        if (over) {
            return;
        }
        count += kind.losesDisks() ? 0 : 1;
        List<Machine> victims = kind == Kind.POWER_CUT || kind == Kind.SET_BACK ? fleet.all() : around(target);
        long forNs = dice.spanNs(30, dice.chance(0.1) ? 30_000 : 5000);
        agenda.tell(() -> "FAULT " + kind + " of " + victims + " for " + forNs / MS + " ms");
        switch (kind) {
            case CRASH, POWER_CUT -> apply(victims, Machine::crash, forNs, Machine::start);
            case PAUSE -> apply(victims, Machine::pause, forNs, Machine::resume);
            case STUTTER -> stutter(victims, agenda.nowNs() + forNs);
            case PARTITION -> partition(Set.copyOf(victims), forNs);
            case ONE_WAY_CUTS -> cutOneWay(victims, forNs);
            case LOSE_PACKETS ->
                later(
                        forNs,
                        network.losePackets(
                                (from, to, _) -> victims.contains(from) || victims.contains(to),
                                dice.nextDouble(0.005, 0.2)));
            case CENSOR -> censor(dice.some(Step.ALL, dice.between(1, Step.ALL.size() / 3)), victims, forNs);
            case WIPE -> victims.forEach(machine -> loseDisk(machine, false, forNs));
            case ROLL_BACK -> victims.forEach(machine -> loseDisk(machine, true, forNs));
            case REPLACE_ALL_DISKS ->
                replaceInTurn(dice.some(fleet.inShard(target.peer().shard()), Integer.MAX_VALUE));
            case FILL_DISK -> apply(victims, Machine::fillDisk, forNs, Machine::makeRoom);
            case SLOW_DISK ->
                apply(
                        victims,
                        machine -> machine.slowDisk(dice.spanNs(100, 2000)),
                        forNs,
                        machine -> machine.slowDisk(0));
            case SKEW -> victims.forEach(machine -> setClock(machine, skewNs(victims.size())));
            case SET_BACK -> victims.forEach(machine -> machine.setClock(-forNs / 2));
        }
    }

    /** Keeps one step from all but a few, for long enough that timeouts fire on a protocol that is half way through. */
    void swallow(Step step) {
        if (!over) {
            count++;
            List<Machine> spared = dice.some(fleet.all(), dice.between(0, 2));
            obstruct(
                    step + " to all but " + spared,
                    (_, to, message) -> step.matches(message) && !spared.contains(to),
                    dice.spanNs(300, 6000));
        }
    }

    /** The machine loses its disk as soon as the fault model allows, and is back at once. Its clock may be set back too. */
    void forget(Machine machine, boolean setsBack) {
        if (!over && !fleet.isUnrefilled(machine) && forgetting.add(machine)) {
            forgetInTurn(machine, setsBack, agenda.nowNs() + 2 * Agenda.SECOND);
        }
    }

    /** Cuts a machine off until well after the close, with whatever it alone knows. */
    void silence(Machine machine) {
        if (!over) {
            count++;
            obstruct(machine.toString(), (from, to, _) -> from == machine || to == machine, dice.spanNs(2000, 8000));
        }
    }

    /** The target alone, or with just enough others to matter: in its shard only, or in every shard. */
    private List<Machine> around(Machine target) {
        int wanted = dice.pick(List.of(1, 1, 2, size.tolerated(), size.spare(), size.spare() + 1, size.quorum()));
        List<Integer> validators = Stream.concat(
                        Stream.of(target), dice.some(fleet.inShard(0), Integer.MAX_VALUE).stream())
                .map(machine -> machine.peer().validator())
                .distinct()
                .limit(Math.max(1, wanted))
                .toList();
        return (dice.nextBoolean() ? fleet.all() : fleet.inShard(target.peer().shard()))
                .stream()
                        .filter(machine -> validators.contains(machine.peer().validator()))
                        .toList();
    }

    private void apply(List<Machine> victims, Consumer<Machine> fault, long forNs, Consumer<Machine> undo) {
        boolean together = dice.nextBoolean();
        for (Machine machine : victims) {
            fault.accept(machine);
            later(together ? forNs : dice.nextLong(2 * forNs), () -> {
                agenda.tell(() -> machine + " is back");
                undo.accept(machine);
            });
        }
    }

    /** Lets them run for a tenth of the time. */
    private void stutter(List<Machine> victims, long untilNs) {
        victims.forEach(Machine::pause);
        later(90 * MS, () -> victims.forEach(Machine::resume));
        if (agenda.nowNs() < untilNs) {
            later(100 * MS, () -> stutter(victims, untilNs));
        }
    }

    private void partition(Set<Machine> side, long forNs) {
        boolean hears = dice.chance(0.2);
        boolean speaks = !hears && dice.chance(0.2);
        obstruct(
                side.size() + " machines" + (hears ? ", which still hear" : speaks ? ", which are still heard" : ""),
                (from, to, _) -> side.contains(from) != side.contains(to) && !(side.contains(from) ? speaks : hears),
                forNs);
    }

    /** Unlike a partition, it leaves no two sides: each victim is unheard by some, and deaf to others. */
    private void cutOneWay(List<Machine> victims, long forNs) {
        Set<List<Machine>> cut = new LinkedHashSet<>();
        for (Machine victim : victims) {
            for (Machine other :
                    dice.some(fleet.all(), dice.between(1, fleet.all().size()))) {
                cut.add(dice.nextBoolean() ? List.of(victim, other) : List.of(other, victim));
            }
        }
        obstruct("the links " + cut, (from, to, _) -> cut.contains(List.of(from, to)), forNs);
    }

    private void censor(List<Step> steps, List<Machine> victims, long forNs) {
        boolean inverse = dice.nextBoolean();
        obstruct(
                steps + (inverse ? " to all but " : " to ") + victims,
                (_, to, message) ->
                        steps.stream().anyMatch(step -> step.matches(message)) && victims.contains(to) != inverse,
                forNs);
    }

    private void obstruct(String what, Network.Stops stops, long forNs) {
        boolean keeps = dice.chance(0.4);
        agenda.tell(() -> (keeps ? "holding back " : "cutting off ") + what);
        Network.Obstacle obstacle = network.obstruct(stops, keeps);
        later(forNs, () -> {
            agenda.tell(() -> "letting through " + what);
            obstacle.remove();
        });
    }

    private boolean loseDisk(Machine machine, boolean old, long downNs) {
        List<Disk> copies = backups.getOrDefault(machine, List.of());
        boolean empty = !old || copies.isEmpty();
        if (!fleet.loseDisk(
                machine, empty ? machine.disk().blank() : dice.pick(copies).copy())) {
            return false;
        }
        count++;
        agenda.tell(() -> machine + " gets an " + (empty ? "empty" : "old") + " disk");
        later(downNs / 4, machine::start);
        return true;
    }

    private void forgetInTurn(Machine machine, boolean setsBack, long untilNs) {
        if (agenda.nowNs() > untilNs) {
            forgetting.remove(machine);
        } else if (loseDisk(machine, dice.chance(0.3), dice.spanNs(1, 40))) {
            forgetting.remove(machine);
            if (setsBack) {
                setClock(machine, -dice.spanNs(20, 1000));
            }
        } else {
            later(dice.spanNs(5, 20), () -> forgetInTurn(machine, setsBack, untilNs));
        }
    }

    /** Each as soon as the fault model allows. */
    private void replaceInTurn(List<Machine> left) {
        if (!left.isEmpty()) {
            int done = loseDisk(left.getFirst(), dice.chance(0.3), dice.spanNs(1, 100)) ? 1 : 0;
            later(10 * MS, () -> replaceInTurn(left.subList(done, left.size())));
        }
    }

    /** A quorum that is a minute ahead would only end the day before its bids. */
    private long skewNs(int victims) {
        long skewNs = dice.spanNs(1, victims <= size.spare() ? 90_000 : 1500);
        return dice.nextBoolean() ? skewNs : -skewNs;
    }

    private void setClock(Machine machine, long aheadNs) {
        agenda.tell(() -> machine + "'s clock is " + aheadNs / MS + " ms ahead");
        machine.setClock(aheadNs);
    }

    private void later(long delayNs, Runnable action) {
        agenda.after(delayNs, () -> {
            if (!over) {
                action.run();
            }
        });
    }
}
