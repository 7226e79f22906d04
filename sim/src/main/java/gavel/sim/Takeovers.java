package gavel.sim;

import static gavel.sim.world.Agenda.MS;

import gavel.core.Validator;
import gavel.core.message.Message;
import gavel.core.recovery.Leave;
import gavel.core.recovery.Recovery;
import gavel.core.recovery.Takeover;
import gavel.protocol.Address;
import gavel.protocol.Move;
import gavel.protocol.Moves;
import gavel.protocol.Roster;
import gavel.sim.cast.Keys;
import gavel.sim.cast.Size;
import gavel.sim.world.Agenda;
import gavel.sim.world.Dice;
import gavel.sim.world.Machine;
import gavel.sim.world.Network;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The organisations' spares, and their administrators. The machine that was said to be gone may be only paused or cut off,
 * or may start again. A second spare may race the first, or one may have the old machine's own address.
 */
final class Takeovers {
    private enum Fate {
        DEAD,
        RUNS_ON,
        PAUSED,
        CUT_OFF,
        RESTARTS
    }

    private final Keys keys;
    private final Size size;
    private final Plot plot;
    private final Fleet fleet;
    private final Network network;
    private final Agenda agenda;
    private final Dice dice;
    private final List<Machine> spares = new ArrayList<>();

    /** Those that were moved while the old machine ran, and those old machines. */
    private final Set<Machine> planned = new LinkedHashSet<>();

    private final Set<Machine> sharingAnAddress = new LinkedHashSet<>();
    private boolean over;
    private int hosts;

    Takeovers(Keys keys, Size size, Plot plot, Fleet fleet, Network network, Agenda agenda, Dice dice) {
        this.keys = keys;
        this.size = size;
        this.plot = plot;
        this.fleet = fleet;
        this.network = network;
        this.agenda = agenda;
        this.dice = dice;
    }

    void plan(long closeNs) {
        for (int left = dice.between(1, 4); left > 0; left--) {
            agenda.at(closeNs + (dice.chance(0.6) ? -dice.spanNs(5, 3000) : dice.spanNs(5, 3000)), this::strike);
        }
        plot.lies().keySet().forEach(liar -> agenda.at(closeNs - dice.spanNs(5, 3000), () -> misdirect(liar)));
    }

    /** Ends the rivalries as administrators would, and from now on has each spare try again if it finds itself superseded. */
    void heal() {
        over = true;
        for (Machine old : fleet.replaced()) {
            if (planned.contains(old)) {
                old.slowDisk(0);
                old.makeRoom();
                old.start();
                old.resume();
            } else if (fleet.mayStillAct(old)) {
                fleet.scrap(old);
            }
        }
        for (Machine spare : spares) {
            if (fleet.all().contains(spare)) {
                if (planned.contains(spare) && fleet.hasLostItsDisk(spare)) {
                    allow(spare, Takeover.GONE);
                } else if (sharingAnAddress.contains(spare)) {
                    // No move tells those two apart, and the other may have started last.
                    spare.crash();
                    spare.start();
                }
                watch(spare);
            }
        }
    }

    private void watch(Machine spare) {
        if (spare.validator().filter(Validator::superseded).isPresent()) {
            allow(spare, Takeover.GONE);
        }
        agenda.after(500 * MS, () -> watch(spare));
    }

    private void strike() {
        if (over) {
            return;
        }
        List<Machine> shard = fleet.inShard(dice.nextBoolean() ? 0 : dice.nextInt(size.shards())).stream()
                .filter(machine -> !plot.twinned().contains(machine.peer().validator()))
                .toList();
        List<Machine> victims = dice.some(shard, dice.chance(0.3) ? size.spare() + 2 : dice.between(1, 2));
        for (Machine old : victims.subList(0, Math.min(2, victims.size()))) {
            if (dice.chance(0.25) || !takeOver(old)) {
                move(old);
            }
        }
        victims.stream().skip(2).forEach(machine -> {
            machine.crash();
            later(dice.spanNs(1000, 8000), () -> {
                if (fleet.all().contains(machine)) {
                    machine.start();
                }
            });
        });
    }

    /** It takes no room in the fault model. */
    private void move(Machine old) {
        if (fleet.isSettled(old)) {
            Machine spare = old.spare("spare-" + ++hosts, false);
            fleet.replace(old, spare, Takeover.RUNNING);
            planned.add(old);
            planned.add(spare);
            spares.add(spare);
            allow(spare, Takeover.RUNNING);
            if (dice.chance(0.3)) {
                later(dice.spanNs(1, 300), old::crash);
                later(dice.spanNs(300, 1000), old::start);
            }
        }
    }

    private boolean takeOver(Machine old) {
        if (!fleet.hasRoomToLose(old)) {
            return false;
        }
        Machine spare = old.spare("spare-" + ++hosts, dice.chance(0.15));
        fleet.replace(old, spare, Takeover.GONE);
        planned.remove(old);
        spares.add(spare);
        Fate fate = dice.pick(List.of(Fate.values()));
        agenda.tell(() -> "FAULT " + old + " is said to be gone, and is " + fate);
        befall(old, fate, spare);
        later(dice.spanNs(500, 6000), () -> {
            if (fleet.mayStillAct(old)) {
                fleet.scrap(old);
            }
        });
        if (spare.address().equals(old.address())) {
            sharingAnAddress.add(spare);
        }
        allow(spare, Takeover.GONE);
        if (dice.chance(0.25)) {
            later(dice.spanNs(0.01, 100), () -> {
                if (fleet.all().contains(spare)) {
                    takeOver(spare);
                }
            });
        }
        return true;
    }

    private void befall(Machine old, Fate fate, Machine spare) {
        long forNs = dice.spanNs(1, 3000);
        switch (fate) {
            case DEAD -> fleet.scrap(old);
            case RUNS_ON -> {}
            case PAUSED -> {
                old.pause();
                later(forNs, old::resume);
            }
            case CUT_OFF -> {
                // Its side of the shard does not hear of the spare.
                List<Machine> side = dice.some(fleet.inShard(old.peer().shard()), dice.between(0, size.spare() + 1));
                Network.Obstacle obstacle = network.obstruct(
                        (from, to, _) -> (from == old || to == old)
                                ? !side.contains(from == old ? to : from)
                                : (from == spare && side.contains(to)) || (to == spare && side.contains(from)),
                        dice.nextBoolean());
                later(forNs, obstacle::remove);
            }
            case RESTARTS -> {
                old.crash();
                later(dice.nextBoolean() ? 0 : forNs, old::start);
            }
        }
    }

    private void allow(Machine spare, Takeover takeover) {
        agenda.tell(() -> spare + " takes over from a machine that is " + takeover);
        // An administrator asks the machines that are up, and so may miss a move that is under way.
        Moves known = new Moves(fleet.clusterFile(spare.peer().shard()));
        fleet.inShard(spare.peer().shard())
                .forEach(machine -> machine.validator()
                        .ifPresent(it -> known.learn(it.moves().all())));
        spare.crash();
        Recovery.takeOver(spare.disk(), Leave.of(takeover, known, spare.peer()));
        fleet.allowed(spare);
        spare.disk().afterSync(spare::start);
    }

    /** A liar says that others have moved, under its own signature and under one that it has overheard. */
    private void misdirect(int liar) {
        Machine victim = dice.pick(fleet.all());
        int validator = victim.peer().validator();
        int shard = victim.peer().shard();
        Address nowhere = Address.of(new Roster.Endpoint("nowhere", 1, 2));
        if (!over && !plot.lies().containsKey(validator)) {
            fleet.inShard(shard).stream()
                    .filter(machine -> machine.peer().validator() == liar)
                    .forEach(machine -> machine.call(own -> {
                        List<Move> moves = new ArrayList<>(own.moves().all());
                        moves.replaceAll(it -> new Move(it.validator(), it.shard(), 99, nowhere, it.signature()));
                        moves.add(Move.sign(own.moves().cluster(), validator, shard, 99, nowhere, keys.identity(liar)));
                        moves.forEach(move -> own.self().broadcast(new Message.Moved(List.of(move))));
                    }));
        }
    }

    private void later(long delayNs, Runnable action) {
        agenda.after(delayNs, () -> {
            if (!over) {
                action.run();
            }
        });
    }
}
