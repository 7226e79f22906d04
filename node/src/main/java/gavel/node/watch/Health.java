package gavel.node.watch;

import gavel.core.Validator;
import gavel.core.host.Liveness;
import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.node.Release;
import gavel.node.peer.Network;
import gavel.node.store.DiskStore;
import gavel.protocol.Address;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * What one process says of itself. It is public, so it says nothing of bids or accounts.
 *
 * @param protocol the version that it speaks with its peers
 * @param active whether it has finished recovery
 * @param superseded whether another machine has taken its process over. It is absent in a release before 6.0.0
 * @param awaitedMachine the one that it takes over from, and cannot do without
 * @param refilling whether it has yet to fetch all that it may once have held, as after every start
 * @param sealedEarly an auction that it has sealed before the close, and can therefore take no bid for
 * @param outgrown whether its peers have taken more entries than its heap holds
 * @param diskStalled whether a write has waited for too long
 * @param unreachedShards those that its shard's cut and tally go to, and in which it does not reach its validator's process
 * @param logConfirmed whether it has lately confirmed that its log is up to date. It is absent in a release before 5.0.0
 * @param voting how many processes of its shard it hears voting, itself included, less those that have sealed early
 * @param clockAheadMs how far its clock is ahead of the median of those that it hears
 */
public record Health(
        String release,
        int protocol,
        Digest cluster,
        int validator,
        int shard,
        boolean active,
        Optional<Boolean> superseded,
        Optional<String> awaitedMachine,
        boolean refilling,
        Optional<String> sealedEarly,
        boolean outgrown,
        boolean diskStalled,
        List<Integer> unreachedShards,
        Optional<Boolean> logConfirmed,
        Warmth warmth,
        Capacity capacity,
        int voting,
        int quorum,
        long logHeight,
        long clockAheadMs,
        List<Neighbour> peers) {
    /** With only a quorum up, the fastest clock ends bidding, and a bid is timely until 250 ms before the close. */
    public static final Duration MAX_SKEW = Duration.ofMillis(100);

    public static final String WITHOUT_LOG = "cut off from the log";
    public static final String SHORT_OF_MEMORY = "short of memory";

    static final String OUTGROWN = "has too small a heap for what its peers have taken, and counts as down until those "
            + "auctions end or it is started with more";

    static final String SUPERSEDED =
            "has been replaced by another machine, and only serves its disk. Stop it once that "
                    + "one has refilled, or take the process back with gavel validator replace. If that one was started "
                    + "with this one's address, stop it and restart this one";

    static final String STALLED = "has waited over %d s for its disk, and counts as down until the disk answers"
            .formatted(DiskStore.STALLED.toSeconds());

    /** Another process of the shard, with the reason if there is no connection to it. */
    public record Neighbour(int validator, boolean alive, boolean voting, Optional<String> problem) {}

    /** Runs on the core thread. */
    static Health of(Validator validator, Network<?> network, Uplinks uplinks, LogCheck log, Warmth warmth) {
        Self self = validator.self();
        Liveness liveness = self.liveness();
        List<Integer> voting = validator.voting();
        List<Neighbour> peers = IntStream.rangeClosed(1, self.cluster().size())
                .filter(other -> other != self.validator())
                .mapToObj(other -> new Neighbour(
                        other,
                        liveness.alive(other),
                        voting.contains(other),
                        network.problem(self.shardPeers().get(other - 1))))
                .toList();
        return new Health(
                Release.VERSION,
                network.protocol(),
                self.cluster().id(),
                self.validator(),
                self.shard(),
                self.active(),
                Optional.of(validator.superseded() || validator.outvoted()),
                validator.awaitedFormer().map(Address::toString),
                validator.refilling(),
                validator.sealedEarly(self.validator()).map(Listing::name),
                validator.outgrown(),
                self.store().isStalled(),
                uplinks.unreachedShards(),
                Optional.of(log.isConfirmed()),
                warmth,
                Capacity.ofThisProcess(),
                voting.size(),
                self.cluster().quorum(),
                validator.log().ledger().height(),
                -Duration.ofNanos(liveness.medianClockAheadNs()).toMillis(),
                peers);
    }

    /** Whether it can give receipts now, and another process may safely be restarted as far as this one goes. */
    public boolean ready() {
        return active
                && !isSuperseded()
                && !refilling
                && sealedEarly.isEmpty()
                && !outgrown
                && !diskStalled
                && voting >= quorum
                && !lacksLog();
    }

    public boolean isOf(Cluster members, Peer peer) {
        return cluster.equals(members.id()) && validator == peer.validator() && shard == peer.shard();
    }

    public boolean isSuperseded() {
        return superseded.orElse(false);
    }

    /** It hears itself. */
    public boolean hears(int other) {
        return other == validator || peers.stream().anyMatch(peer -> peer.validator() == other && peer.alive());
    }

    public boolean hearsVoting(int other) {
        return other == validator
                ? voting > peers.stream().filter(Neighbour::voting).count()
                : peers.stream().anyMatch(peer -> peer.validator() == other && peer.voting());
    }

    /** Whether a process of this release could work with it. */
    public boolean speaksOurProtocol() {
        return protocol == Release.PROTOCOL;
    }

    boolean lacksLog() {
        return !logConfirmed.orElse(true);
    }

    /** "ready", or in a few words the first reason why it is not. */
    public String describe() {
        if (isSuperseded()) {
            return "replaced";
        } else if (!active) {
            return "recovering";
        } else if (sealedEarly.isPresent()) {
            return "sealed early";
        } else if (outgrown) {
            return SHORT_OF_MEMORY;
        } else if (diskStalled) {
            return "waiting for its disk";
        } else if (voting < quorum) {
            return "without a quorum";
        } else if (refilling) {
            return "refilling";
        }
        return lacksLog() ? WITHOUT_LOG : "ready";
    }

    static String explainEarlySeal(String auction) {
        return "sealed auction %s before its close, as a fast clock makes it do, and counts as down until that close"
                .formatted(auction);
    }

    /** A shard that none of these processes of one shard reaches. One that does passes everything on for the rest. */
    public static Optional<Integer> unreachedByAll(List<Health> shard) {
        return shard.stream()
                .flatMap(health -> health.unreachedShards.stream())
                .filter(above -> shard.stream().allMatch(health -> health.unreachedShards.contains(above)))
                .findFirst();
    }

    public boolean skewed() {
        return Math.abs(clockAheadMs) > MAX_SKEW.toMillis();
    }
}
