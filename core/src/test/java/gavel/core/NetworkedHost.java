package gavel.core;

import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.message.Message;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One boot of a process that shares its {@link Agenda} with its peers. Its jobs take a random time. */
public final class NetworkedHost extends VirtualHost {
    public int jobsRun;

    /** Its timers and jobs, which keep in memory what they refer to. */
    public final Set<Runnable> waiting = new HashSet<>();

    private final BiConsumer<Peer, Message> network;
    private int slowdown = 1;
    private boolean full;
    private boolean hung;
    private boolean stalled;
    private boolean crashed;

    public NetworkedHost(
            Agenda agenda, Random random, NavigableMap<byte[], byte[]> disk, BiConsumer<Peer, Message> network) {
        super(agenda, random, disk);
        this.network = network;
    }

    /** Tells {@code self} that another validator is alive and voting. */
    public static void heartbeat(Self self, int from) {
        heartbeat(self, from, 0);
    }

    public static void heartbeat(Self self, int from, long backlogNs) {
        heartbeat(self, from, backlogNs, self.host().wallNs());
    }

    public static void heartbeat(Self self, int from, long backlogNs, long wallNs) {
        self.liveness().heard(from);
        self.liveness()
                .heartbeat(
                        from,
                        new Message.Heartbeat(
                                wallNs,
                                true,
                                backlogNs,
                                false,
                                Integer.MAX_VALUE,
                                self.host().headsPerSecond()));
    }

    /** Makes every job take so many times as long. */
    public void starve(int times) {
        slowdown = times;
    }

    /** From now on receipts take all of its time. */
    public void fill() {
        full = true;
    }

    @Override
    public int spareWorkers() {
        return full ? 0 : workers();
    }

    /** No sync ends from now on, and after a while the store says so. */
    public void hangDisk(Duration untilItShows) {
        hung = true;
        after(untilItShows, () -> stalled = true);
    }

    @Override
    public boolean isStalled() {
        return stalled;
    }

    public void crash() {
        crashed = true;
    }

    public boolean crashed() {
        return crashed;
    }

    @Override
    public void after(Duration delay, Runnable action) {
        waiting.add(action);
        agenda.after(delay, () -> {
            waiting.remove(action);
            if (!crashed) {
                action.run();
            }
        });
    }

    @Override
    public void send(List<Peer> to, Message message) {
        to.forEach(peer -> network.accept(peer, message));
    }

    @Override
    public void afterSync(Runnable action) {
        if (!hung) {
            after(Duration.ofMillis(1), action);
        }
    }

    @Override
    public <T> void work(Priority priority, Supplier<T> job, Consumer<T> then) {
        jobsRun++;
        after(Duration.ofMillis(1 + random().nextInt(5)).multipliedBy(slowdown), () -> then.accept(job.get()));
    }
}
