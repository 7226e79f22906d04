package gavel.sim;

import gavel.core.Validator;
import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.recovery.Takeover;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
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
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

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

    private final List<Machine> replaced = new ArrayList<>();
    private final Set<Validator> told = new HashSet<>();
    private final Set<Digest> consented = new HashSet<>();
    private Cluster fileOfAddedShards;
    private final Set<Machine> rivals = new HashSet<>();

    /** The spares that are being filled while their old machines run, with those. */
    private final Map<Machine, Machine> moving = new HashMap<>();

    Fleet(Keys keys, Size size, Plot plot, Scale scale, Witness witness, Agenda agenda, Network network, Dice dice) {
        this.keys = keys;
        this.fileOfAddedShards = keys.cluster();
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

    /** Every administrator agrees to this placement. */
    void consentTo(Digest placement) {
        consented.add(placement);
    }

    @Override
    public boolean consents(Machine machine, Digest placement) {
        return consented.contains(placement) || !witness.isHonest(machine);
    }

    /** The cluster file of the shards that the roster lacks. */
    void addShards(Cluster placed) {
        fileOfAddedShards = placed;
    }

    Cluster clusterFile(int shard) {
        return shard < keys.cluster().shards() ? keys.cluster() : fileOfAddedShards;
    }

    List<Machine> all() {
        return machines;
    }

    /** A view, in which a spare takes its old machine's place. */
    List<Machine> inShard(int shard) {
        int count = machines.size() / size.shards();
        return Collections.unmodifiableList(machines.subList(shard * count, (shard + 1) * count));
    }

    /** The liar that is running on the machine, if any. */
    Optional<Liar> liar(Machine machine) {
        return machine.validator().map(_ -> liars.get(machine));
    }

    boolean isUnrefilled(Machine machine) {
        return unrefilled.containsKey(machine);
    }

    /** The same, but not for a disk that is being filled from an old machine which still runs. */
    boolean hasLostItsDisk(Machine machine) {
        return isUnrefilled(machine) && !moving.containsKey(machine);
    }

    /** Whether it is the only machine that may act for its process, and has all that it ever had. */
    boolean isSettled(Machine machine) {
        return machines.contains(machine)
                && !isUnrefilled(machine)
                && machine.validator().filter(it -> !it.refilling()).isPresent()
                && moving.keySet().stream()
                        .noneMatch(it -> it.peer().shard() == machine.peer().shard())
                && rivals.stream().noneMatch(rival -> rival.peer().equals(machine.peer()));
    }

    /** Whether the fault model has room for the loss of this machine's disk. */
    boolean hasRoomToLose(Machine machine) {
        long others = Stream.concat(unrefilled.keySet().stream().filter(this::hasLostItsDisk), rivals.stream())
                .filter(witness::isHonest)
                .map(Machine::peer)
                .filter(other -> other.shard() == machine.peer().shard() && !other.equals(machine.peer()))
                .distinct()
                .count();
        return machines.contains(machine)
                && (!witness.isHonest(machine) || others + plot.lies().size() < size.tolerated());
    }

    /** Crashes the machine and gives it an empty or an old disk, unless the fault model has no room for that now. */
    boolean loseDisk(Machine machine, Disk replacement) {
        if (!hasRoomToLose(machine)) {
            return false;
        }
        if (witness.isHonest(machine)) {
            unrefilled.put(machine, Optional.empty());
            lostDisk(machine);
        }
        machine.swapDisk(replacement);
        return true;
    }

    /** From now on clients and faults go to the spare. An old machine that was said to be gone is faulty until it knows better. */
    void replace(Machine old, Machine spare, Takeover takeover) {
        machines.set(machines.indexOf(old), spare);
        replaced.add(old);
        if (takeover == Takeover.GONE) {
            lostDisk(old);
            rivals.add(old);
        } else {
            moving.put(spare, old);
        }
        unrefilled.remove(old);
        unrefilled.put(spare, Optional.empty());
    }

    void allowed(Machine spare) {
        witness.allowed(spare);
    }

    List<Machine> replaced() {
        return replaced;
    }

    /** Whether this machine, which has been replaced, has yet to learn that. */
    boolean mayStillAct(Machine old) {
        return rivals.contains(old);
    }

    void scrap(Machine old) {
        agenda.tell(() -> old + " is scrapped");
        old.scrap();
        rivals.remove(old);
    }

    /** Whether a spare there waits for more than a bare quorum, since it learns from only one other disk that is refilling. */
    boolean needsMoreThanAQuorum(int shard) {
        List<Machine> refilling =
                inShard(shard).stream().filter(this::isUnrefilled).toList();
        return replaced.stream().anyMatch(old -> old.peer().shard() == shard)
                && (refilling.size() > 2
                        || (refilling.size() > 1 && size.validators() - size.quorum() + 2 >= size.quorum()));
    }

    /** A move that is cut short leaves its old machine as a rival. */
    private void lostDisk(Machine machine) {
        Optional.ofNullable(moving.remove(machine)).ifPresent(rivals::add);
    }

    @Override
    public Machine.Program load(Machine machine, Host host) {
        Peer peer = machine.peer();
        SigningKey identity = keys.identity(peer.validator());
        Liar liar = new Liar(keys.cluster(), peer, identity, host);
        boolean honest = witness.isHonest(machine);
        plot.lies().getOrDefault(peer.validator(), List.of()).forEach(liar::adopt);
        Validator validator = new Validator(
                clusterFile(peer.shard()), peer, identity, keys.share(peer.validator()), honest ? host : liar);
        if (!honest) {
            liars.put(machine, liar);
            liar.join(cabal, validator::onMessage);
        }
        validator.results().subscribe(auction -> witness.published(machine, validator, auction));
        return new Machine.Program(validator, (from, at, message) -> {
            witness.heard(machine, message);
            if (!honest) {
                liar.hear(from, message);
            }
            accomplices.deliver(validator, from, at, message);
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
        if (rivals.contains(machine) && validator.superseded() && told.add(validator)) {
            validator.self().store().afterSync(() -> rivals.remove(machine));
        }
        Optional<Validator> refilled = Optional.of(validator);
        if (!unrefilled.isEmpty()
                && validator.self().active()
                && rivals.stream().noneMatch(rival -> rival.peer().equals(machine.peer()))
                && !validator.refilling()
                && !refilled.equals(unrefilled.getOrDefault(machine, refilled))) {
            unrefilled.put(machine, refilled);
            validator.self().store().afterSync(() -> {
                agenda.tell(() -> machine + " has refilled its disk");
                unrefilled.remove(machine);
                moving.remove(machine);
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
