package gavel.core.host;

import gavel.core.message.Message;
import gavel.protocol.Cluster;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Which processes of this shard were heard from lately. It is a hint for speed: no safety rule may rest on it. */
public final class Liveness {
    /** Heartbeats are most of an idle process's work, so at rest it sends one in so many, and is given as much longer. */
    private static final int REST_BEATS = 4;

    private final Cluster cluster;
    private final int self;
    private final Host host;
    private final long[] heardNs;
    private final PeerClock[] clocks;
    private final long[] backlogNs;
    private final boolean[] active;
    private final boolean[] resting;
    private final int[] lotsThatFit;
    private final int[] headsPerSecond;
    private int quorumHeadsPerSecond;
    private long beats;
    private long renewedLinks;
    private int beatsToLeaveOut;
    private int firstAsked;

    Liveness(Cluster cluster, int self, Host host) {
        this.cluster = cluster;
        this.self = self;
        this.host = host;
        this.heardNs = new long[cluster.size() + 1];
        this.clocks = new PeerClock[cluster.size() + 1];
        this.backlogNs = new long[cluster.size() + 1];
        this.active = new boolean[cluster.size() + 1];
        this.resting = new boolean[cluster.size() + 1];
        this.lotsThatFit = new int[cluster.size() + 1];
        this.headsPerSecond = new int[cluster.size() + 1];
        this.quorumHeadsPerSecond = host.headsPerSecond();
        this.firstAsked = self;
        Arrays.fill(lotsThatFit, Integer.MAX_VALUE);
        Arrays.setAll(clocks, _ -> new PeerClock(host));
        Arrays.fill(heardNs, host.monotonicNs() - Timer.SILENCE.ns());
    }

    public void heard(int validator) {
        heardNs[validator] = host.monotonicNs();
    }

    public void heartbeat(int validator, Message.Heartbeat beat) {
        clocks[validator].read(beat.wallNs(), beats);
        active[validator] = beat.active();
        resting[validator] = beat.resting();
        lotsThatFit[validator] = beat.lotsThatFit();
        headsPerSecond[validator] = beat.headsPerSecond();
        backlogNs[validator] = Math.clamp(beat.backlogNs(), 0, Timer.LONGEST_BACKLOG.ns());
    }

    /** Sends this beat's heartbeat, unless it is left out. A peer that is recovering is owed every one. */
    public void beat(
            boolean isActive,
            long ownBacklogNs,
            boolean mayRest,
            int ownLotsThatFit,
            Consumer<? super Message.Heartbeat> broadcast) {
        beats++;
        int[] rates = living().stream()
                .filter(this::voting)
                .mapToInt(it -> headsPerSecond[it])
                .sorted()
                .toArray();
        if (rates.length >= cluster.quorum()) {
            quorumHeadsPerSecond = rates[rates.length - cluster.quorum()];
        }
        boolean rests = mayRest && living().stream().allMatch(other -> other == self || active[other]);
        if (rests && beatsToLeaveOut > 0) {
            beatsToLeaveOut--;
        } else {
            beatsToLeaveOut = rests ? REST_BEATS - 1 : 0;
            broadcast.accept(new Message.Heartbeat(
                    host.wallNs(), isActive, ownBacklogNs, rests, ownLotsThatFit, host.headsPerSecond()));
        }
    }

    /** For a peer's link that is new or has dropped messages: the next heartbeat is not left out, even at rest. */
    public void sendNextBeat() {
        beatsToLeaveOut = 0;
        renewedLinks++;
    }

    long renewedLinks() {
        return renewedLinks;
    }

    public boolean alive(int validator) {
        return aliveAt(validator, host.monotonicNs());
    }

    /** Whether it is alive and last said that it has finished recovery. */
    public boolean voting(int validator) {
        return alive(validator) && active[validator];
    }

    /** How far its clock was ahead of this one at its last heartbeat, less the time that the quickest of late took to arrive. */
    public long clockAheadNs(int validator) {
        return clocks[validator].aheadNs();
    }

    /** The median of that among the living, this one included. */
    public long medianClockAheadNs() {
        long[] aheadNs =
                living().stream().mapToLong(this::clockAheadNs).sorted().toArray();
        return aheadNs[aheadNs.length / 2];
    }

    /** How far behind it last said that it is with its share of an opening. */
    public long backlogNs(int validator) {
        return backlogNs[validator];
    }

    /** How fast the quickest quorum says that it can open. Liars cannot make that more than an honest validator says. */
    public int quorumHeadsPerSecond() {
        return quorumHeadsPerSecond;
    }

    /** How many of the living peers last said that they have no room for so many lots in all. */
    public int peersWithoutRoomFor(int lots) {
        return (int) living().stream()
                .filter(other -> other != self && lotsThatFit[other] < lots)
                .count();
    }

    /** The validators that are alive, this one included. */
    public List<Integer> living() {
        return IntStream.rangeClosed(1, cluster.size())
                .filter(this::alive)
                .boxed()
                .toList();
    }

    public boolean hasQuorum() {
        long nowNs = host.monotonicNs();
        int living = 0;
        for (int validator = 1; validator <= cluster.size(); validator++) {
            living += aliveAt(validator, nowNs) ? 1 : 0;
        }
        return living >= cluster.quorum();
    }

    /** How many validators were heard from that lately, this one included. */
    public int heardWithin(long windowNs) {
        int heard = 0;
        for (int validator = 1; validator <= cluster.size(); validator++) {
            heard += heardWithin(validator, windowNs) ? 1 : 0;
        }
        return heard;
    }

    public boolean heardWithin(int validator, long windowNs) {
        return validator == self || host.monotonicNs() - heardNs[validator] < windowNs;
    }

    /**
     * Whom to put a question to next, passing over the silent unless all are. Each question goes round from its own last
     * peer: if questions shared their turns, two could fall in step, and one never reach the peer that has its answer.
     *
     * @param asked who had this question last, or 0 if it is new. New questions are spread over the peers
     */
    public int otherAfter(int asked) {
        if (asked == 0) {
            firstAsked = otherAfter(firstAsked);
            return firstAsked;
        }
        int next = asked;
        for (int tried = 0; tried <= cluster.size() || next == self; tried++) {
            next = next % cluster.size() + 1;
            if (next != self && alive(next)) {
                break;
            }
        }
        return next;
    }

    /** Another validator, drawn from the living if there are any, for a question that keeps no record of its last. */
    public int anyOther() {
        List<Integer> others =
                living().stream().filter(validator -> validator != self).toList();
        return others.isEmpty() ? otherAfter(0) : others.get(host.random().nextInt(others.size()));
    }

    private boolean aliveAt(int validator, long nowNs) {
        return validator == self
                || nowNs - heardNs[validator]
                        < (resting[validator] ? REST_BEATS * Timer.SILENCE.ns() : Timer.SILENCE.ns());
    }
}
