package gavel.rehearsal.lies;

import gavel.core.host.Host;
import gavel.core.host.Meter;
import gavel.core.host.Peer;
import gavel.core.host.Store;
import gavel.core.host.Threshold;
import gavel.core.message.Message;
import gavel.protocol.Address;
import gavel.protocol.Edition;
import gavel.protocol.Roster;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** A host with a clock and a way of sending of its own. For timers, storage and work it is the host that it wraps. */
public abstract class ForwardingHost implements Host {
    protected final Host host;

    protected ForwardingHost(Host host) {
        this.host = host;
    }

    @Override
    public long monotonicNs() {
        return host.monotonicNs();
    }

    @Override
    public void after(Duration delay, Runnable action) {
        host.after(delay, action);
    }

    @Override
    public void afterAbout(Duration delay, Runnable action) {
        host.afterAbout(delay, action);
    }

    @Override
    public Address address() {
        return host.address();
    }

    @Override
    public void route(Peer peer, Address address) {
        host.route(peer, address);
    }

    @Override
    public void sendAt(Peer peer, Address address, Message message) {
        host.sendAt(peer, address, message);
    }

    @Override
    public Meter meter() {
        return host.meter();
    }

    @Override
    public Edition newestRules() {
        return host.newestRules();
    }

    @Override
    public void place(Roster addresses) {
        host.place(addresses);
    }

    @Override
    public boolean acceptsSuccessor(Digest cluster) {
        return host.acceptsSuccessor(cluster);
    }

    @Override
    public Store store() {
        return host.store();
    }

    @Override
    public <T> void work(Priority priority, Supplier<T> job, Consumer<T> then) {
        host.work(priority, job, then);
    }

    @Override
    public long heapBytes() {
        return host.heapBytes();
    }

    @Override
    public long oldHeapBytes() {
        return host.oldHeapBytes();
    }

    @Override
    public void doze(int arrivals, Duration longest) {
        host.doze(arrivals, longest);
    }

    @Override
    public long cpuNs() {
        return host.cpuNs();
    }

    @Override
    public int headsPerSecond() {
        return host.headsPerSecond();
    }

    @Override
    public int spareWorkers() {
        return host.spareWorkers();
    }

    @Override
    public int workers() {
        return host.workers();
    }

    @Override
    public RandomGenerator random() {
        return host.random();
    }

    @Override
    public int threshold(Threshold threshold) {
        return host.threshold(threshold);
    }
}
