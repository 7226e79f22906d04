package gavel.core.host;

import gavel.core.message.Message;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Address;
import gavel.protocol.Cluster;
import gavel.protocol.lane.LaneId;
import gavel.protocol.quorum.Boots;
import gavel.protocol.quorum.Vote;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** This process as all of its state machines see it: who it is, whom it hears, and whether it may vote yet. */
public final class Self {
    private static final int GOING_FIRST = 5;

    private final Cluster cluster;
    private final Peer peer;
    private final SigningKey identity;
    private final Host host;
    private final List<Peer> shardPeers;
    private final Liveness liveness;
    private final Strain strain;
    private final Congestion congestion;
    private final CloseTimes closeTimes;
    private final SignatureAllowance signatures = new SignatureAllowance();
    private final HeapSpace heapSpace;
    private Boots boots;
    private long bootsLearnt;
    private boolean active;
    private boolean retired;
    private boolean needsFormer;
    private Optional<Address> former = Optional.empty();

    public Self(Cluster cluster, Peer peer, SigningKey identity, Host host) {
        this.cluster = cluster;
        this.peer = peer;
        this.identity = identity;
        this.host = host;
        this.shardPeers = IntStream.rangeClosed(1, cluster.size())
                .mapToObj(validator -> new Peer(validator, peer.shard()))
                .toList();
        this.liveness = new Liveness(cluster, peer.validator(), host);
        this.strain = new Strain(cluster, liveness, host);
        this.congestion = new Congestion(this);
        this.closeTimes = new CloseTimes(host);
        this.heapSpace = new HeapSpace(host);
        this.boots = Boots.none(cluster.size());
    }

    public SignatureAllowance signatures() {
        return signatures;
    }

    public HeapSpace heapSpace() {
        return heapSpace;
    }

    public Cluster cluster() {
        return cluster;
    }

    public Peer peer() {
        return peer;
    }

    public int validator() {
        return peer.validator();
    }

    public int shard() {
        return peer.shard();
    }

    public SigningKey identity() {
        return identity;
    }

    public Host host() {
        return host;
    }

    public Store store() {
        return host.store();
    }

    public Liveness liveness() {
        return liveness;
    }

    public Strain strain() {
        return strain;
    }

    public Congestion congestion() {
        return congestion;
    }

    public CloseTimes closeTimes() {
        return closeTimes;
    }

    public Boots boots() {
        return boots;
    }

    /**
     * Whether this is one of the handful of validators, evenly spread, that go first with something that every process of
     * {@code shard} could do for it. The quickest of them sets the time, and the rest follow only if that is long.
     */
    public boolean goesFirstFor(int shard) {
        return (validator() + shard) % Math.ceilDiv(cluster.size(), GOING_FIRST) == 0;
    }

    /** False from each start until recovery ends. Until then the process serves its peers and does nothing else. */
    public boolean active() {
        return active;
    }

    /** Grows whenever a peer may have lost what was sent to it. */
    long likelyLosses() {
        return bootsLearnt + liveness.renewedLinks();
    }

    /** Whether this boot has opened the lane. Until recovery has its number, the latest that is known is an earlier boot's. */
    public boolean hasOpened(LaneId lane) {
        return active && lane.owner() == validator() && lane.boot() == boots.of(validator());
    }

    /** For recovery alone. */
    public void learnBoot(int validator, int number) {
        bootsLearnt++;
        boots = boots.with(validator, retired && validator == validator() ? 0 : number);
    }

    /** For recovery alone. */
    public void activate() {
        active = true;
    }

    /** Whether another machine has taken this process over since it started. */
    public boolean retired() {
        return retired;
    }

    /** For recovery alone. Work that is under way may still sign a vote, but as boot 0, which counts with no honest one. */
    public void retire() {
        retired = true;
        active = false;
        learnBoot(validator(), 0);
    }

    public Vote vote(Digest statement) {
        return votes(List.of(statement), host.wallNs()).firstEntry().getValue();
    }

    /**
     * Signs with the boots known now. Call it in the same event as the decision to vote, and hold the vote back until
     * the store has synced: signing later could claim knowledge that the decision did not have.
     */
    public SequencedMap<Digest, Vote> votes(List<Digest> statements, long timeNs) {
        if (!active && !retired) {
            throw new IllegalStateException("a vote before recovery has ended");
        }
        List<Vote> votes = Vote.cast(cluster, shard(), statements, validator(), timeNs, boots, identity);
        SequencedMap<Digest, Vote> byStatement = new LinkedHashMap<>();
        for (int i = 0; i < votes.size(); i++) {
            byStatement.put(statements.get(i), votes.get(i));
        }
        return byStatement;
    }

    /** Sends to a validator's process in this shard. */
    public void send(int validator, Message message) {
        send(shardPeers.get(validator - 1), message);
    }

    public void send(Peer to, Message message) {
        host.send(List.of(to), message);
    }

    /** Sends to every process of this shard, this one included. */
    public void broadcast(Message message) {
        host.send(shardPeers, message);
    }

    /** Every process of this shard, this one included. */
    public List<Peer> shardPeers() {
        return shardPeers;
    }

    /** The other processes of this shard, from the next one on, so that processes do not all ask the same peer. */
    public List<Peer> others() {
        List<Peer> others = new ArrayList<>(shardPeers.subList(validator(), shardPeers.size()));
        others.addAll(shardPeers.subList(0, validator() - 1));
        return others;
    }

    /** Whom to ask for what proves itself. This process stands for the machine that it has taken over from, if that answers. */
    public List<Peer> holders() {
        List<Peer> holders = others();
        former.ifPresent(_ -> holders.addFirst(peer));
        return holders;
    }

    /** Whether it takes over from a machine that still runs, so that no quorum of peers can stand in for that one's word. */
    public boolean needsFormer() {
        return needsFormer;
    }

    public Optional<Address> former() {
        return former;
    }

    /** For recovery alone. */
    public void hearFormer(Address address, boolean isNeeded) {
        needsFormer = isNeeded;
        former = Optional.of(address);
    }

    /** Runs {@code step} once in each {@code period}, for as long as it returns true. */
    public void repeat(Duration period, BooleanSupplier step) {
        host.afterAbout(period, () -> {
            if (step.getAsBoolean()) {
                repeat(period, step);
            }
        });
    }
}
