package gavel.node.watch;

import gavel.core.Liveness;
import gavel.core.Self;
import gavel.core.Validator;
import gavel.node.Release;
import gavel.node.net.Greeting;
import gavel.node.net.Network;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * What one process says of itself. It is public, so it says nothing of bids or accounts.
 *
 * @param active whether it has finished recovery
 * @param refilling whether it has yet to fetch all that it may once have held, as after every start
 * @param voting how many processes of its shard it hears voting, itself included
 * @param clockAheadMs how far its clock is ahead of the median of those that it hears
 */
public record Health(
        String release,
        int protocol,
        Digest cluster,
        int validator,
        int shard,
        boolean active,
        boolean refilling,
        int voting,
        int quorum,
        long logHeight,
        long clockAheadMs,
        List<Neighbour> peers) {
    /** With only a quorum up, the fastest clock ends bidding, and a bid is timely until 250 ms before the close. */
    public static final Duration MAX_SKEW = Duration.ofMillis(100);

    /** Another process of the shard, with the reason if there is no connection to it. */
    public record Neighbour(int validator, boolean alive, boolean voting, Optional<String> problem) {}

    /** Runs on the core thread. */
    static Health of(Validator validator, Network<?> network) {
        Self self = validator.self();
        Liveness liveness = self.liveness();
        List<Neighbour> peers = IntStream.rangeClosed(1, self.cluster().size())
                .filter(other -> other != self.validator())
                .mapToObj(other -> new Neighbour(
                        other,
                        liveness.alive(other),
                        liveness.voting(other),
                        network.problem(self.shardPeers().get(other - 1))))
                .toList();
        long[] aheadNs = liveness.living().stream()
                .mapToLong(other -> other == self.validator() ? 0 : liveness.clockAheadNs(other))
                .sorted()
                .toArray();
        return new Health(
                Release.VERSION,
                Greeting.PROTOCOL_VERSION,
                self.cluster().id(),
                self.validator(),
                self.shard(),
                self.active(),
                validator.refilling(),
                (int) peers.stream().filter(Neighbour::voting).count() + (self.active() ? 1 : 0),
                self.cluster().quorum(),
                validator.log().ledger().height(),
                -Duration.ofNanos(aheadNs[aheadNs.length / 2]).toMillis(),
                peers);
    }

    /** Whether it can give receipts now, and another process may safely be restarted as far as this one goes. */
    public boolean ready() {
        return active && !refilling && voting >= quorum;
    }

    public boolean skewed() {
        return Math.abs(clockAheadMs) > MAX_SKEW.toMillis();
    }
}
