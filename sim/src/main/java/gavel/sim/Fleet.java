package gavel.sim;

import gavel.core.Validator;
import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.crypto.sign.SigningKey;
import gavel.rehearsal.lies.Cabal;
import gavel.rehearsal.lies.Liar;
import gavel.sim.cast.Keys;
import gavel.sim.cast.Size;
import gavel.sim.check.Invariant;
import gavel.sim.check.Violation;
import gavel.sim.check.Witness;
import gavel.sim.world.Agenda;
import gavel.sim.world.Dice;
import gavel.sim.world.Disk;
import gavel.sim.world.Machine;
import gavel.sim.world.Network;
import gavel.sim.world.Scale;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/** A day's machines and the validators on them. It keeps liars and lost disks within what the design tolerates. */
final class Fleet implements Machine.Operator {
    private final Keys keys;
    private final Size size;
    private final Plot plot;
    private final Scale scale;
    private final Cabal cabal;
    private final RollAccomplices accomplices;
    private final Witness witness;
    private LongConsumer onHeight = _ -> {};
    private final Agenda agenda;
    private final List<Machine> machines = new ArrayList<>();
    private final Map<Machine, Liar> liars = new HashMap<>();

    /** The machines that have lost a disk, each with the last process that was seen to have refilled it. */
    private final Map<Machine, Optional<Validator>> unrefilled = new HashMap<>();

    Fleet(Keys keys, Size size, Plot plot, Scale scale, Witness witness, Agenda agenda, Network network, Dice dice) {
        this.keys = keys;
        this.size = size;
        this.plot = plot;
        this.scale = scale;
        SortedMap<Integer, SigningKey> pooled = new TreeMap<>();
        plot.lies().keySet().forEach(liar -> pooled.put(liar, keys.identity(liar)));
        this.cabal = new Cabal(pooled, plot.schemes());
        this.accomplices = new RollAccomplices(keys, plot.lies().keySet());
        this.witness = witness;
        this.agenda = agenda;
        boolean showsUnsynced = dice.nextBoolean();
        for (int shard = 0; shard < size.shards(); shard++) {
            for (int validator = 1; validator <= size.validators(); validator++) {
                Peer peer = new Peer(validator, shard);
                for (String suffix : plot.twinned().contains(validator) ? List.of("a", "b") : List.of("")) {
                    Disk disk = new Disk(showsUnsynced);
                    Validator.genesis(disk);
                    disk.afterSync(() ->
                            machines.add(new Machine(peer, peer + suffix, disk, agenda, network, this, dice.fork())));
                }
            }
        }
    }

    /** It hears an honest ledger's height after each of its events. */
    void followHeights(LongConsumer listener) {
        onHeight = listener;
    }

    List<Machine> all() {
        return machines;
    }

    List<Machine> inShard(int shard) {
        return machines.stream().filter(m -> m.peer().shard() == shard).toList();
    }

    /** The liar that is running on the machine, if any. */
    Optional<Liar> liar(Machine machine) {
        return machine.validator().map(_ -> liars.get(machine));
    }

    boolean isUnrefilled(Machine machine) {
        return unrefilled.containsKey(machine);
    }

    /** Crashes the machine and gives it an empty or an old disk, unless the fault model has no room for that now. */
    boolean loseDisk(Machine machine, Disk replacement) {
        long others = unrefilled.keySet().stream()
                .filter(other -> other != machine
                        && other.peer().shard() == machine.peer().shard())
                .count();
        if (witness.isHonest(machine)) {
            if (others + plot.lies().size() >= size.tolerated()) {
                return false;
            }
            unrefilled.put(machine, Optional.empty());
        }
        machine.swapDisk(replacement);
        return true;
    }

    @Override
    public Machine.Program load(Machine machine, Host host) {
        Peer peer = machine.peer();
        SigningKey identity = keys.identity(peer.validator());
        Liar liar = new Liar(keys.cluster(), peer, identity, host);
        boolean honest = witness.isHonest(machine);
        plot.lies().getOrDefault(peer.validator(), List.of()).forEach(liar::adopt);
        Validator validator =
                new Validator(keys.cluster(), peer, identity, keys.share(peer.validator()), honest ? host : liar);
        if (!honest) {
            liars.put(machine, liar);
            liar.join(cabal, validator::onMessage);
        }
        validator.results().subscribe(auction -> witness.published(machine, validator, auction));
        return new Machine.Program(validator, (from, message) -> {
            witness.heard(machine, message);
            if (!honest) {
                liar.hear(from, message);
            }
            accomplices.deliver(validator, from, message);
        });
    }

    @Override
    public Scale scale() {
        return scale;
    }

    @Override
    public void inspect(Machine machine, Validator validator) {
        witness.inspect(machine, validator);
        if (witness.isHonest(machine)) {
            onHeight.accept(validator.log().ledger().height());
        }
        Optional<Validator> refilled = Optional.of(validator);
        if (!unrefilled.isEmpty()
                && validator.self().active()
                && !validator.refilling()
                && !refilled.equals(unrefilled.getOrDefault(machine, refilled))) {
            unrefilled.put(machine, refilled);
            validator.self().store().afterSync(() -> {
                agenda.tell(() -> machine + " has refilled its disk");
                unrefilled.remove(machine);
                witness.refilled(inShard(machine.peer().shard()), unrefilled.keySet());
            });
        }
    }

    /** A liar's own core may be led into a state that it thinks impossible. An honest one's may not. */
    @Override
    public void threw(Machine machine, RuntimeException thrown) {
        if (witness.isHonest(machine)) {
            throw new Violation(Invariant.NOTHING_THROWS, machine + " threw " + thrown, thrown);
        }
        agenda.tell(() -> machine + ", a liar, threw " + thrown);
        agenda.after(Agenda.SECOND, machine::start);
    }
}
