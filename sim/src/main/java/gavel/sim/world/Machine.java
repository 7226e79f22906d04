package gavel.sim.world;

import gavel.core.Validator;
import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.message.Message;
import gavel.protocol.Address;
import gavel.protocol.Edition;
import gavel.protocol.Roster;
import gavel.wire.Digest;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One process's disk and clock, and the process itself while it runs. Every fault is safe to apply in any state. */
public final class Machine {
    /** The way in for peers' messages. */
    public interface Inbox {
        void accept(Peer from, Address at, Message message);
    }

    /** A validator that has been loaded. */
    public record Program(Validator validator, Inbox inbox) {}

    /** What runs on the machines, and who watches them. */
    public interface Operator {
        Program load(Machine machine, Host host);

        Scale scale();

        /** Whether the machine's administrator agrees to a placement. */
        default boolean consents(Machine machine, Digest placement) {
            return false;
        }

        /** Called after each event that ran on the machine. */
        void inspect(Machine machine, Validator validator);

        /** The process threw, and has been stopped as a real one would be. */
        void threw(Machine machine, RuntimeException thrown);
    }

    final Agenda agenda;
    final Network network;
    final Dice dice;
    final Operator operator;
    private final Peer peer;
    private final Address address;
    private final String name;
    private Disk disk;
    private final NavigableMap<Long, Long> clockAheadNsFrom = new TreeMap<>(Map.of(0L, 0L));
    private Edition release = Edition.NEWEST;
    private boolean scrapped;
    private boolean diskFull;
    private long extraSyncNs;
    private long startedAtNs;
    private long leastBacklogNs;
    private @Nullable Boot boot;

    public Machine(Peer peer, String name, Disk disk, Agenda agenda, Network network, Operator operator, Dice dice) {
        this(peer, Address.LISTED, name, disk, agenda, network, operator, dice);
    }

    private Machine(
            Peer peer,
            Address address,
            String name,
            Disk disk,
            Agenda agenda,
            Network network,
            Operator operator,
            Dice dice) {
        this.address = address;
        this.peer = peer;
        this.name = name;
        this.disk = disk;
        this.agenda = agenda;
        this.network = network;
        this.operator = operator;
        this.dice = dice;
        network.attach(this);
    }

    public Peer peer() {
        return peer;
    }

    public Address address() {
        return address;
    }

    /** Another machine for this one's process, with an empty disk, at an address of its own or at this one's. */
    public Machine spare(String host, boolean sameAddress) {
        Address at = sameAddress ? address : Address.of(new Roster.Endpoint(host, 1, 2));
        Machine spare = new Machine(peer, at, peer + "@" + host, disk.blank(), agenda, network, operator, dice.fork());
        spare.release = release;
        return spare;
    }

    public Disk disk() {
        return disk;
    }

    public long wallNs() {
        return wallNsAt(agenda.nowNs());
    }

    /** When the process decided on what it is sending. That may have waited for a sync since. */
    public long decidedAtNs() {
        return boot == null ? agenda.nowNs() : boot.decidedAtNs();
    }

    public long startedAtNs() {
        return startedAtNs;
    }

    public long decidedWallNs() {
        return wallNsAt(decidedAtNs());
    }

    /** The highest reading that the clock has ever had. */
    public long latestWallNs() {
        return latestWallNsAt(agenda.nowNs());
    }

    public long latestWallNsAt(long timeNs) {
        return clockAheadNsFrom.subMap(0L, false, timeNs, true).keySet().stream()
                .mapToLong(setAtNs -> wallNsAt(setAtNs - 1))
                .reduce(wallNsAt(timeNs), Math::max);
    }

    /** The running validator, for looking at. To make it do something, use {@link #call}. */
    public Optional<Validator> validator() {
        return Optional.ofNullable(boot).flatMap(Boot::program).map(Program::validator);
    }

    /** Runs {@code action} on the core's thread, unless the process is down or dies first. */
    public void call(Consumer<Validator> action) {
        Boot called = boot;
        if (called != null) {
            called.run(() -> called.program().map(Program::validator).ifPresent(action));
        }
    }

    public void start() {
        if (boot == null && !scrapped) {
            startedAtNs = agenda.nowNs();
            boot = new Boot(this);
            boot.begin();
        }
    }

    /** Loses power: the process ends, and so may any write that was not synced. */
    public void crash() {
        if (boot != null) {
            boot.end();
            boot = null;
            disk.losePower(dice);
        }
    }

    /** Crashes, and never starts again. */
    public void scrap() {
        crash();
        scrapped = true;
    }

    public void pause() {
        if (boot != null) {
            boot.pause();
        }
    }

    public void resume() {
        if (boot != null) {
            boot.resume();
        }
    }

    /** It takes effect a nanosecond later, so that each instant has one reading. */
    public void setClock(long aheadNs) {
        clockAheadNsFrom.put(agenda.nowNs() + 1, aheadNs);
    }

    /** Crashes, and takes this disk for the next start. */
    public void swapDisk(Disk replacement) {
        crash();
        disk = replacement;
    }

    /** The newest rules that it claims to know. It runs today's core whatever they are. */
    public Edition release() {
        return release;
    }

    /** Crashes, and takes this release for the next start. */
    public void install(Edition next) {
        crash();
        release = next;
    }

    /** As if it had other work all day, which is not simulated: its heartbeats report at least this backlog. */
    public void burden(long backlogNs) {
        leastBacklogNs = backlogNs;
    }

    /** From now on each sync takes so much longer. */
    public void slowDisk(long extraNs) {
        extraSyncNs = extraNs;
    }

    /** From now on no sync ends. */
    public void fillDisk() {
        diskFull = true;
    }

    /** A write that failed cannot be made good, so making room takes a restart. */
    public void makeRoom() {
        if (diskFull) {
            diskFull = false;
            crash();
            start();
        }
    }

    @Override
    public String toString() {
        return name;
    }

    private long wallNsAt(long timeNs) {
        return Agenda.EPOCH_NS + timeNs + clockAheadNsFrom.floorEntry(timeNs).getValue();
    }

    long extraSyncNs() {
        return extraSyncNs;
    }

    boolean diskFull() {
        return diskFull;
    }

    void send(List<Peer> to, Function<Peer, Address> at, Message message) {
        network.send(
                this,
                to,
                at,
                message instanceof Message.Heartbeat beat && beat.backlogNs() < leastBacklogNs
                        ? new Message.Heartbeat(
                                beat.wallNs(),
                                beat.active(),
                                leastBacklogNs,
                                beat.resting(),
                                beat.lotsThatFit(),
                                beat.headsPerSecond())
                        : message);
    }

    void receive(Machine from, Message message) {
        if (boot != null) {
            boot.receive(from, message);
        }
    }

    /** A process's message to itself never meets the network, and dies with the process. */
    void receiveOwn(Message message) {
        Boot sender = boot;
        if (sender != null) {
            agenda.after(0, () -> sender.receive(this, message));
        }
    }
}
