package gavel.sim.world;

import gavel.core.host.Host;
import gavel.core.host.Mark;
import gavel.core.host.Peer;
import gavel.core.host.Store;
import gavel.core.host.Threshold;
import gavel.core.message.Message;
import gavel.protocol.Address;
import gavel.protocol.Edition;
import gavel.sim.world.Machine.Program;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One life of a process, as its host. Its timers, jobs and syncs end with it, and wait while it is paused or its core
 * is busy. An event keeps the core busy for longer with each message, write and look at the clock that it makes.
 */
final class Boot implements Host, Store {
    /** So many of those take as long as the least event. */
    private static final int STEPS_PER_EVENT = 4;

    private static final int MOST_STEPS = 16 * STEPS_PER_EVENT;

    private final Machine machine;
    private final Agenda agenda;
    private final Disk disk;
    private final Dice secrets;
    private final int workers;
    private final long monotonicOriginNs;
    private final Deque<Runnable> backlog = new ArrayDeque<>();
    private final Map<Peer, Address> routes = new HashMap<>();
    private List<Runnable> awaitingSync = new ArrayList<>();
    private long busyUntilNs;
    private int steps;
    private long decidedAtNs;
    private boolean draining;
    private boolean syncing;
    private boolean paused;
    private boolean ended;
    private @Nullable Program program;

    Boot(Machine machine) {
        this.machine = machine;
        this.agenda = machine.agenda;
        routes.put(machine.peer(), machine.address());
        this.disk = machine.disk();
        this.secrets = machine.dice.fork();
        this.workers = machine.dice.between(1, 4);
        // Only differences of a monotonic clock mean anything, so it may well start below zero.
        this.monotonicOriginNs = machine.dice.nextLong(-1L << 50, 1L << 50);
    }

    Optional<Program> program() {
        return Optional.ofNullable(program);
    }

    void begin() {
        run(() -> {
            program = machine.operator.load(machine, this);
            program.validator().start();
        });
    }

    void end() {
        ended = true;
        backlog.clear();
    }

    void pause() {
        paused = true;
    }

    void resume() {
        paused = false;
        drainSoon();
    }

    void receive(Machine from, Message message) {
        run(() -> program().ifPresent(running -> running.inbox().accept(from.peer(), from.address(), message)));
    }

    /** Runs one event on the core's thread. */
    void run(Runnable event) {
        if (ended) {
            return;
        }
        if (paused || draining || agenda.nowNs() < busyUntilNs) {
            backlog.add(event);
            drainSoon();
        } else {
            execute(event);
        }
    }

    /** When the running event was decided: now, unless it had to wait for a sync. */
    long decidedAtNs() {
        return decidedAtNs;
    }

    private void drainSoon() {
        if (!draining && !paused && !backlog.isEmpty()) {
            draining = true;
            agenda.at(busyUntilNs, () -> {
                draining = false;
                if (!paused && !backlog.isEmpty()) {
                    execute(backlog.remove());
                    drainSoon();
                }
            });
        }
    }

    private void spend(int more) {
        if (steps < MOST_STEPS) {
            steps += more;
            busyUntilNs += more * machine.network.weather().eventNs() / STEPS_PER_EVENT;
        }
    }

    private void execute(Runnable event) {
        decidedAtNs = agenda.nowNs();
        busyUntilNs = agenda.nowNs();
        steps = 0;
        spend(STEPS_PER_EVENT);
        try {
            event.run();
        } catch (RuntimeException thrown) {
            machine.crash();
            machine.operator.threw(machine, thrown);
            return;
        }
        if (program != null) {
            machine.operator.inspect(machine, program.validator());
        }
    }

    @Override
    public long wallNs() {
        return machine.wallNs();
    }

    @Override
    public long monotonicNs() {
        spend(1);
        return monotonicOriginNs + Math.max(busyUntilNs, agenda.nowNs());
    }

    @Override
    public void after(Duration delay, Runnable action) {
        agenda.at(Math.max(busyUntilNs, agenda.nowNs()) + delay.toNanos(), () -> run(action));
    }

    @Override
    public void send(List<Peer> to, Message message) {
        spend(1);
        machine.send(to, peer -> routes.getOrDefault(peer, Address.LISTED), message);
    }

    @Override
    public void sendAt(Peer peer, Address address, Message message) {
        spend(1);
        machine.send(List.of(peer), _ -> address, message);
    }

    @Override
    public Address address() {
        return machine.address();
    }

    @Override
    public void route(Peer peer, Address address) {
        routes.put(peer, address);
    }

    @Override
    public boolean acceptsSuccessor(Digest placement) {
        return machine.operator.consents(machine, placement);
    }

    @Override
    public Edition newestRules() {
        return machine.release();
    }

    @Override
    public Store store() {
        return this;
    }

    /** The job runs some time after it is given and some time before its result is taken, as on a real worker. */
    @Override
    public <T> void work(Priority priority, Supplier<T> job, Consumer<T> then) {
        afterJobTime(() -> {
            T result = job.get();
            afterJobTime(() -> then.accept(result));
        });
    }

    @Override
    public int workers() {
        return workers;
    }

    @Override
    public RandomGenerator random() {
        return secrets;
    }

    /** A machine with one core is full for every other half second. */
    @Override
    public int spareWorkers() {
        return workers == 1 && monotonicNs() / 500_000_000 % 2 == 0 ? 0 : workers;
    }

    @Override
    public int threshold(Threshold threshold) {
        return machine.operator.scale().of(threshold);
    }

    @Override
    public void mark(Mark mark) {
        machine.operator.scale().mark(mark);
    }

    @Override
    public void put(byte[] key, byte[] value) {
        spend(1);
        disk.put(key, value);
    }

    @Override
    public void delete(byte[] prefix) {
        disk.delete(prefix);
    }

    @Override
    public Optional<byte[]> get(byte[] key) {
        return disk.get(key);
    }

    @Override
    public void scan(byte[] prefix, BiConsumer<byte[], byte[]> visitor) {
        disk.scan(prefix, visitor);
    }

    @Override
    public void afterSync(Runnable action) {
        long askedAtNs = agenda.nowNs();
        awaitingSync.add(() -> {
            decidedAtNs = askedAtNs;
            action.run();
        });
        if (!syncing) {
            sync();
        }
    }

    /** One sync at a time, of all that was written when it began. */
    private void sync() {
        syncing = true;
        long written = disk.written();
        List<Runnable> actions = awaitingSync;
        awaitingSync = new ArrayList<>();
        Weather weather = machine.network.weather();
        agenda.after(weather.vary(weather.syncNs(), machine.dice) + machine.extraSyncNs(), () -> {
            if (ended || machine.diskFull()) {
                return;
            }
            disk.sync(written);
            actions.forEach(this::run);
            if (machine.extraSyncNs() == 0) {
                syncWhatWaits();
            } else {
                // As the real store does after a slow sync, so that the next tick's is in the group.
                agenda.after(machine.extraSyncNs() / 20, this::syncWhatWaits);
            }
        });
    }

    private void syncWhatWaits() {
        syncing = false;
        if (!awaitingSync.isEmpty()) {
            sync();
        }
    }

    private void afterJobTime(Runnable action) {
        Weather weather = machine.network.weather();
        agenda.after(weather.vary(weather.jobNs(), machine.dice) / 2, () -> run(action));
    }
}
