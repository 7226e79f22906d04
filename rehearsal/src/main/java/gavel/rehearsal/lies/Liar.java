package gavel.rehearsal.lies;

import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.host.Threshold;
import gavel.core.message.LaneMessage;
import gavel.core.message.Message;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.bid.Entries;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A host that rewrites and adds to what its honest core sends, with that core's key. It starts out honest. */
public final class Liar extends ForwardingHost {
    private final Forger forger;
    private final Map<Lie, Deceit> deceits = new ConcurrentSkipListMap<>();
    private final Map<Digest, SmugglersLane> lanes = new HashMap<>();
    private final List<Deceit> schemes = new ArrayList<>();

    public Liar(Cluster cluster, Peer peer, SigningKey identity, Host honest) {
        super(honest);
        this.forger = new Forger(cluster, peer, identity, honest);
    }

    /** Adds a lie to those that it tells. Safe from any thread. */
    public void adopt(Lie lie) {
        deceits.computeIfAbsent(lie, _ -> lie.toldBy(forger));
    }

    /** Takes part in the cabal's schemes. {@code core} is the way in for the messages that other members pass on. */
    public void join(Cabal cabal, BiConsumer<Peer, Message> core) {
        schemes.addAll(cabal.enlist(forger, core));
    }

    /** Call it on the core's thread with each message, before the core hears it. */
    public void hear(Peer from, Message message) {
        all().forEach(deceit -> deceit.hear(from, message));
        if (message instanceof LaneMessage.Tick tick && lanes.containsKey(tick.auction())) {
            lanes.get(tick.auction()).hear(tick);
        }
    }

    /** Puts entries up for votes in a lane of its own with no check at all, and keeps quiet about the outcome. */
    public void smuggle(Digest auction, Entries entries) {
        lanes.computeIfAbsent(auction, _ -> new SmugglersLane(forger, auction)).add(entries);
    }

    @Override
    public long wallNs() {
        long wallNs = host.wallNs();
        for (Deceit deceit : deceits.values()) {
            wallNs = deceit.wallNs(wallNs);
        }
        return wallNs;
    }

    @Override
    public void send(List<Peer> to, Message message) {
        send(all(), to, message);
    }

    @Override
    public <T> void work(Priority priority, Supplier<T> job, Consumer<T> then) {
        host.work(priority, job, result -> {
            deceits.values().forEach(deceit -> deceit.worked(result));
            then.accept(result);
        });
    }

    @Override
    public int threshold(Threshold threshold) {
        int value = host.threshold(threshold);
        for (Deceit deceit : deceits.values()) {
            value = deceit.threshold(threshold, value);
        }
        return value;
    }

    private List<Deceit> all() {
        List<Deceit> all = new ArrayList<>(deceits.values());
        all.addAll(schemes);
        return all;
    }

    private void send(List<Deceit> left, List<Peer> to, Message message) {
        if (left.isEmpty()) {
            host.send(to, message);
        } else {
            left.getFirst().send(to, message, (peers, changed) -> send(left.subList(1, left.size()), peers, changed));
        }
    }
}
