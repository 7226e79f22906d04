package gavel.sim;

import gavel.client.Fate;
import gavel.client.policy.Delivery;
import gavel.client.policy.DialBudget;
import gavel.client.policy.Errands;
import gavel.client.policy.Parcel;
import gavel.client.policy.Routes;
import gavel.client.policy.Timer;
import gavel.client.policy.Transport;
import gavel.client.policy.Upkeep;
import gavel.core.Validator;
import gavel.core.receipt.ClientRequest;
import gavel.core.receipt.Sender;
import gavel.protocol.Cluster;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Outlook;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Scrutiny;
import gavel.protocol.lane.CertifiedHeader;
import gavel.sim.cast.Sale;
import gavel.sim.world.Agenda;
import gavel.sim.world.Dice;
import gavel.sim.world.Machine;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The real client's policy, for one auction and shard, on simulated connections. A process that is down says nothing. */
final class SimulatedClient implements Transport, Errands {
    static final int STANDING = 2;
    private static final long DIAL_TIMEOUT_NS = 5 * Agenda.SECOND;

    /** What a client asks of a process. */
    enum Job {
        HANDSHAKE,
        PING,
        REQUEST,
        STANDBY
    }

    /** What lies between the clients and the validators' cores. */
    interface Front {
        /** How long a packet takes this time, one way. */
        long delayNs();

        /** Runs {@code action} when the process gets to it, if it ever does. */
        void serve(Machine door, Job job, Consumer<Validator> action);

        /** Gives entries to the process that has been served them, with {@link Errands#submit}'s condition. */
        void submit(Machine door, Entries entries, long withinNs, Sender sender, Consumer<Answers> reply);

        /** How much longer a packet takes this time, as when it is lost and sent again. Later ones wait behind it. */
        default long setbackNs(boolean toClient) {
            return 0;
        }

        /** Whether its machine is up and the process is not. */
        default boolean refusesDials(Machine door) {
            return false;
        }

        /** The process sends a client a notice or an answer. */
        default void onReply(Machine door) {}

        /** What its notice says of a request that will wait at least so long. */
        Outlook outlook(Machine door, long leastWaitNs);

        boolean isValid(CertifiedHeader certificate);
    }

    private final class Connection {
        final Machine door;
        final List<Runnable> waiting = new ArrayList<>();
        final List<Runnable> failures = new ArrayList<>();

        /** The life of the process that accepted it. A later one resets it. */
        @Nullable
        Validator peer;

        boolean forgotten;

        /** The replies that wait at the process for its next packet. */
        final List<Runnable> lazyReplies = new ArrayList<>();

        long askedUntilNs;
        long toldUntilNs;

        Connection(Machine door) {
            this.door = door;
        }

        void ask(Job job, Consumer<Validator> action) {
            if (peer == null) {
                waiting.add(() -> ask(job, action));
            } else if (!forgotten) {
                askedUntilNs = Math.max(askedUntilNs + 1, agenda.nowNs() + front.delayNs() + front.setbackNs(false));
                agenda.at(
                        askedUntilNs,
                        () -> front.serve(door, job, validator -> {
                            if (validator.equals(peer)) {
                                action.accept(validator);
                            } else {
                                tell(this::reset);
                            }
                        }));
            }
        }

        void tell(Runnable action) {
            List<Runnable> riders = List.copyOf(lazyReplies);
            lazyReplies.clear();
            front.onReply(door);
            toldUntilNs = Math.max(toldUntilNs + 1, agenda.nowNs() + front.delayNs() + front.setbackNs(true));
            agenda.at(toldUntilNs, () -> {
                if (!forgotten && equals(connections.get(door.peer().validator()))) {
                    riders.forEach(Runnable::run);
                    action.run();
                }
            });
        }

        /** Gives a process the entries that it has been served, and the listener all that comes back. */
        void submit(byte[] entries, long withinNs, int keep, Listener listener, Runnable failure) {
            AtomicBoolean answered = new AtomicBoolean();
            long arrivedNs = agenda.nowNs();
            Runnable notice = () -> {
                Outlook outlook = front.outlook(door, ClientRequest.toldOfNs(agenda.nowNs() - arrivedNs));
                tell(() -> {
                    if (!answered.get()) {
                        listener.onOutlook(outlook);
                        listener.onNotice();
                    }
                });
            };
            front.submit(
                    door,
                    new Entries(entries),
                    withinNs,
                    new Sender(connectionId, true, notice, 0, keep),
                    answers -> tell(() -> {
                        failures.remove(failure);
                        answered.set(true);
                        listener.onAnswers(answers);
                    }));
        }

        /** Returns what tells the listener if the connection ends before the reply. */
        Runnable expectReply(Listener listener) {
            failures.add(() -> listener.onFailure(peer != null));
            return failures.getLast();
        }

        void reset() {
            hangUp(door.peer().validator());
            routes.onEnded(door.peer().validator());
        }
    }

    private final Cluster cluster;
    private final Sale sale;
    private final List<Machine> doors;
    private final Front front;
    private final Agenda agenda;
    private final Dice dice;
    private final long connectionId;
    private final Routes routes;
    private final Map<Integer, Connection> connections = new TreeMap<>();

    /** It starts to open its connections at once. {@code doors} are the machines of one shard. */
    SimulatedClient(Cluster cluster, Sale sale, List<Machine> doors, Front front, Agenda agenda, Dice dice) {
        this(cluster, sale, doors, front, agenda, dice, STANDING);
    }

    SimulatedClient(
            Cluster cluster, Sale sale, List<Machine> doors, Front front, Agenda agenda, Dice dice, int standing) {
        this.cluster = cluster;
        this.sale = sale;
        this.doors = doors;
        this.front = front;
        this.agenda = agenda;
        this.dice = dice;
        this.connectionId = dice.nextLong(Long.MAX_VALUE);
        this.routes = new Routes(cluster, this);
        new Upkeep(routes, standing).expect(closeNs());
    }

    /** Sends the entries in one request. */
    List<CompletableFuture<Fate>> send(Entries entries) {
        List<Parcel> parcels = IntStream.range(0, entries.count())
                .mapToObj(i -> new Parcel(entries, i))
                .toList();
        Delivery.start(routes, this, parcels);
        return parcels.stream().map(Parcel::fate).toList();
    }

    /** As a NAT does: the connections stay open and carry nothing, and new ones work. */
    void forgetConnections() {
        connections.values().forEach(connection -> connection.forgotten = true);
    }

    /** As the machine of a killed process does. */
    void resetBy(Machine door) {
        Connection connection = connections.get(door.peer().validator());
        if (connection != null && connection.peer != null) {
            connection.tell(connection::reset);
        }
    }

    @Override
    public long monotonicNs() {
        return agenda.nowNs();
    }

    @Override
    public long wallNs() {
        return Agenda.EPOCH_NS + agenda.nowNs();
    }

    @Override
    public RandomGenerator random() {
        return dice;
    }

    @Override
    public Timer after(long delayNs, Runnable action) {
        AtomicBoolean cancelled = new AtomicBoolean();
        agenda.after(delayNs, () -> {
            if (!cancelled.get()) {
                action.run();
            }
        });
        return () -> cancelled.set(true);
    }

    @Override
    public boolean isClosed() {
        return false;
    }

    /** TCP takes one round trip, and TLS another. */
    @Override
    public void dial(int validator) {
        Connection connection = new Connection(dice.pick(doors.stream()
                .filter(door -> door.peer().validator() == validator)
                .toList()));
        if (front.refusesDials(connection.door)) {
            connections.put(validator, connection);
            agenda.after(front.delayNs(), () -> connection.tell(connection::reset));
            return;
        }
        connections.put(validator, connection);
        routes.dials().request(validator, dial -> shakeHands(connection, dial), () -> {
            if (connection.equals(connections.get(validator))) {
                connection.reset();
            }
        });
    }

    private void shakeHands(Connection connection, DialBudget.Dial dial) {
        int validator = connection.door.peer().validator();
        agenda.after(DIAL_TIMEOUT_NS, () -> dial.ended(false));
        agenda.after(
                front.delayNs() + front.delayNs() + front.delayNs(),
                () -> front.serve(
                        connection.door,
                        Job.HANDSHAKE,
                        peer -> connection.tell(() -> {
                            connection.peer = peer;
                            dial.ended(true);
                            routes.onOpened(validator);
                            connection.waiting.forEach(Runnable::run);
                        })));
    }

    @Override
    public void ping(int validator) {
        Connection connection = to(validator);
        connection.ask(Job.PING, _ -> connection.tell(() -> routes.onPong(validator)));
    }

    @Override
    public void hangUp(int validator) {
        Objects.requireNonNull(connections.remove(validator)).failures.forEach(failure -> agenda.after(0, failure));
    }

    @Override
    public Digest auction() {
        return sale.id();
    }

    @Override
    public int shard() {
        return doors.getFirst().peer().shard();
    }

    @Override
    public long closeNs() {
        return sale.listing().closeNs();
    }

    @Override
    public void submit(int validator, byte[] entries, long withinNs, int keep, Listener listener) {
        Connection connection = to(validator);
        Runnable failure = connection.expectReply(listener);
        connection.ask(Job.REQUEST, _ -> connection.submit(entries, withinNs, keep, listener, failure));
    }

    @Override
    public void standBy(int validator, int owner, byte[] entries, Listener listener) {
        Connection connection = to(validator);
        Runnable failure = connection.expectReply(listener);
        connection.ask(
                Job.STANDBY,
                process -> process.standBy(auction(), owner, entries.length / Entries.SIZE, takes -> {
                    if (takes) {
                        connection.submit(entries, 0, 0, listener, failure);
                    } else {
                        connection.lazyReplies.add(() -> {
                            connection.failures.remove(failure);
                            listener.onFailure(false);
                        });
                    }
                }));
    }

    @Override
    public void verify(List<CertifiedHeader> certificates, Consumer<Boolean> then) {
        then.accept(certificates.stream().allMatch(front::isValid));
    }

    @Override
    public void examine(Entries entries, Consumer<List<Optional<Reason>>> then) {
        agenda.after(
                0,
                () -> then.accept(new Scrutiny(cluster.key(), auction(), shard())
                        .of(entries).stream().map(Scrutiny.Finding::flaw).toList()));
    }

    private Connection to(int validator) {
        return Objects.requireNonNull(connections.get(validator));
    }
}
