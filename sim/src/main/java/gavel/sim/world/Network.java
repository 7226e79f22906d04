package gavel.sim.world;

import gavel.core.host.Peer;
import gavel.core.message.Message;
import gavel.protocol.Address;
import gavel.sim.world.Agenda.Detail;
import gavel.wire.Wire;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** Carries messages between machines as bytes. It loses, delays, repeats and reorders them, but forges no sender. */
public final class Network {
    private static final int TRACED_CHARACTERS = 300;
    private static final int PACKET_BYTES = 1_400;
    private static final long RESEND_TIMER_NS = 200 * Agenda.MS;

    /** Sees each message as it is sent, whether or not it will arrive. */
    public interface Tap {
        void sent(Machine from, List<Peer> to, Message message, byte[] bytes);
    }

    /** Says which messages an obstacle stops. */
    public interface Stops {
        boolean test(Machine from, Machine to, Message message);
    }

    /** A partition or a broken link. What it stops is lost, or else kept until it is removed. */
    public final class Obstacle {
        private final Stops stops;
        private final boolean keeps;
        private final List<Runnable> kept = new ArrayList<>();

        private Obstacle(Stops stops, boolean keeps) {
            this.stops = stops;
            this.keeps = keeps;
        }

        public void remove() {
            if (obstacles.remove(this)) {
                kept.forEach(Runnable::run);
            }
        }
    }

    private record Loss(Stops on, double chance) {}

    private record Link(Machine from, Machine to) {}

    private final Agenda agenda;
    private final Dice dice;
    private final Map<Peer, List<Machine>> machines = new HashMap<>();
    private final List<Obstacle> obstacles = new ArrayList<>();
    private final List<Loss> losses = new ArrayList<>();
    private final Map<Link, Long> heldUntilNs = new HashMap<>();
    private final List<Tap> taps = new ArrayList<>();
    private Weather weather;
    private ToLongFunction<Machine> backlogNs = _ -> 0;
    private long fingerprint;

    public Network(Agenda agenda, Weather weather, Dice dice) {
        this.agenda = agenda;
        this.weather = weather;
        this.dice = dice;
    }

    public Weather weather() {
        return weather;
    }

    public void change(Weather next) {
        weather = next;
    }

    /** From now on each message also waits so long at its sender and at its receiver. */
    public void queueBehind(ToLongFunction<Machine> otherTrafficNs) {
        backlogNs = otherTrafficNs;
    }

    public void tap(Tap tap) {
        taps.add(tap);
    }

    public Obstacle obstruct(Stops stops, boolean keeps) {
        Obstacle obstacle = new Obstacle(stops, keeps);
        obstacles.add(obstacle);
        return obstacle;
    }

    /**
     * Loses packets beneath TCP: the message comes late, and holds up those behind it on its link. Returns what ends that.
     *
     * @param chance for each packet
     */
    public Runnable losePackets(Stops on, double chance) {
        Loss loss = new Loss(on, chance);
        losses.add(loss);
        return () -> losses.remove(loss);
    }

    public void clear() {
        losses.clear();
        List.copyOf(obstacles).forEach(Obstacle::remove);
    }

    /** A hash of every byte sent so far, and of when. Two runs of one seed must agree on it. */
    public long fingerprint() {
        return fingerprint;
    }

    /** Twins attach under one address, and both get what is sent there. */
    void attach(Machine machine) {
        machines.computeIfAbsent(machine.peer(), _ -> new ArrayList<>()).add(machine);
    }

    void send(Machine from, List<Peer> to, Function<Peer, Address> at, Message sent) {
        byte[] bytes = Wire.encode(Message.class, sent);
        if (bytes.length > Message.MAX_BYTES) {
            throw new IllegalArgumentException("a message of " + bytes.length + " bytes");
        }
        Message message = Wire.decode(Message.class, bytes);
        fingerprint = 31 * fingerprint + agenda.nowNs() + Arrays.hashCode(bytes);
        if (!(message instanceof Message.Heartbeat)) {
            agenda.tell(
                    Detail.MESSAGES,
                    () -> from + " -> " + (to.size() > 3 ? to.size() + " peers" : to) + " " + brief(message));
        }
        taps.forEach(tap -> tap.sent(from, to, message, bytes));
        for (Peer peer : to) {
            Address address = at.apply(peer);
            if (peer.equals(from.peer()) && address.equals(from.address())) {
                from.receiveOwn(message);
            } else if (!machines.containsKey(peer)) {
                throw new IllegalArgumentException("a message for " + peer + ", who is not in the cluster");
            } else {
                machines.get(peer).stream()
                        .filter(machine -> machine.address().equals(address))
                        .forEach(machine -> carry(from, machine, message, bytes.length));
            }
        }
    }

    private void carry(Machine from, Machine to, Message message, int bytes) {
        for (Obstacle obstacle : obstacles) {
            if (obstacle.stops.test(from, to, message)) {
                if (obstacle.keeps) {
                    obstacle.kept.add(() -> carry(from, to, message, bytes));
                }
                return;
            }
        }
        long heldNs = losses.isEmpty() ? 0 : holdUp(new Link(from, to), message, bytes);
        int copies = dice.chance(weather.loss()) ? 0 : dice.chance(weather.repeat()) ? 2 : 1;
        for (int copy = 0; copy < copies; copy++) {
            agenda.after(
                    heldNs
                            + backlogNs.applyAsLong(from)
                            + backlogNs.applyAsLong(to)
                            + weather.vary(weather.messageNs(), dice),
                    () -> to.receive(from, message));
        }
    }

    /** A later packet shows most losses within a few trips. The last of a burst waits for the sender's timer. */
    private long holdUp(Link link, Message message, int bytes) {
        for (Loss loss : losses) {
            if (loss.on().test(link.from(), link.to(), message)
                    && !dice.chance(StrictMath.pow(1 - loss.chance(), Math.ceilDiv(bytes, PACKET_BYTES)))) {
                long resentNs = 2 * weather.messageNs() + (dice.chance(0.25) ? RESEND_TIMER_NS : weather.messageNs());
                heldUntilNs.merge(link, agenda.nowNs() + resentNs, Math::max);
            }
        }
        return Math.max(0, heldUntilNs.getOrDefault(link, 0L) - agenda.nowNs());
    }

    private static String brief(Message message) {
        String text = message.toString()
                .replaceAll("([0-9a-f]{6})[0-9a-f]{58,}", "$1")
                // An array prints its address, which would make two replays of one seed differ.
                .replaceAll("\\[B@[0-9a-f]+", "bytes")
                .replaceAll("Certificate\\[cohorts=.*?]]]]]", "certificate");
        return text.length() > TRACED_CHARACTERS ? text.substring(0, TRACED_CHARACTERS) + "..." : text;
    }
}
