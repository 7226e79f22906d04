package gavel.node.host;

import gavel.core.host.Host;
import gavel.core.host.Meter;
import gavel.core.host.Peer;
import gavel.core.host.Store;
import gavel.core.message.LaneMessage;
import gavel.core.message.Message;
import gavel.crypto.field.Fields;
import gavel.node.peer.Network;
import gavel.protocol.Address;
import gavel.protocol.Roster;
import gavel.wire.Digest;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The core's world in a real process. */
public final class ProcessHost implements Host {
    /** With the check of its signature and its traffic, a head takes each of a bare quorum 50 µs. */
    private static final int HEADS_PER_CORE_SECOND = 20_000;

    /** The pools of young objects have no usage threshold. */
    private static final List<MemoryPoolMXBean> OLD_POOLS = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(it -> it.getType() == MemoryType.HEAP && it.isUsageThresholdSupported())
            .toList();

    private final CoreThread core;
    private final Workers pool;
    private final Network<Message> network;
    private final Store store;
    private final Meter meter;
    private final Predicate<Digest> successors;
    private final Riders riders;
    private final RandomGenerator random = new SecureRandom();

    public ProcessHost(
            CoreThread core,
            Workers pool,
            Network<Message> network,
            Store store,
            Meter meter,
            Predicate<Digest> successors) {
        this.core = core;
        this.pool = pool;
        this.network = network;
        this.store = store;
        this.meter = meter;
        this.successors = successors;
        this.riders = new Riders(core, (to, message) -> network.send(to, message, message.bulk()));
    }

    public static long systemWallNs() {
        Instant now = Instant.now();
        return now.getEpochSecond() * 1_000_000_000L + now.getNano();
    }

    @Override
    public long wallNs() {
        return systemWallNs();
    }

    @Override
    public long monotonicNs() {
        return System.nanoTime();
    }

    @Override
    public long cpuNs() {
        return CpuTimes.ownNs();
    }

    @Override
    public void after(Duration delay, Runnable action) {
        core.after(delay, action);
    }

    @Override
    public void afterAbout(Duration delay, Runnable action) {
        core.afterAbout(delay, action);
    }

    @Override
    public boolean acceptsSuccessor(Digest cluster) {
        return successors.test(cluster);
    }

    @Override
    public Store store() {
        return store;
    }

    @Override
    public Meter meter() {
        return meter;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public void send(List<Peer> to, Message message) {
        riders.send(to, message);
        // Every receipt waits for several ticks in a row, so a tick waits for nothing to share its packet.
        if (message instanceof LaneMessage.Tick) {
            network.flush();
        }
    }

    @Override
    public Address address() {
        return network.address();
    }

    @Override
    public void place(Roster addresses) {
        network.place(addresses);
    }

    @Override
    public void route(Peer peer, Address address) {
        network.route(peer, address);
    }

    @Override
    public void sendAt(Peer peer, Address address, Message message) {
        network.sendAt(peer, address, message, message.bulk());
    }

    @Override
    public <T> void work(Priority priority, Supplier<T> job, Consumer<T> then) {
        Runnable letGo = network.holdMessage();
        pool.at(priority).execute(() -> {
            try {
                T result = job.get();
                Executor back = priority == Priority.URGENT ? core::executeFirst : core;
                back.execute(() -> {
                    then.accept(result);
                    letGo.run();
                });
            } catch (RuntimeException | Error failure) {
                core.execute(() -> {
                    throw failure;
                });
            }
        });
    }

    @Override
    public long heapBytes() {
        return Runtime.getRuntime().maxMemory();
    }

    @Override
    public long oldHeapBytes() {
        return OLD_POOLS.stream().mapToLong(old -> old.getUsage().getUsed()).sum();
    }

    @Override
    public void doze(int arrivals, Duration longest) {
        core.doze(arrivals, longest);
    }

    @Override
    public int headsPerSecond() {
        return (int) (HEADS_PER_CORE_SECOND * pool.cores() / Fields.slowness());
    }

    @Override
    public int spareWorkers() {
        return pool.spare();
    }

    @Override
    public int workers() {
        return pool.count();
    }
}
