package gavel.core.log;

import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.host.Table;
import gavel.core.host.Timer;
import gavel.core.message.LogMessage;
import gavel.protocol.Cluster;
import gavel.protocol.Edition;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.quorum.Ballot;
import gavel.protocol.quorum.Vote;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Takes a running cluster to the newest {@link Edition}. In the first shard each validator tells the others once all its
 * processes know that, and votes once all validators have said so. A quorum's votes go into the log.
 *
 * <p>A liar that claims an old release looks just like an honest validator that has one. So as many as may lie are waited
 * for only for {@link Timer#LAST_UPGRADES}. After that they follow the log no further until they upgrade.
 */
final class Adoption {
    /** By edition, the time at which this process first found that only so few were left. */
    private static final Table<Long> FEW_LEFT_SINCE = new Table<>("log-few-left-since", Long.class);

    private final Self self;
    private final Cluster cluster;
    private final Ledger ledger;
    private final Consumer<Command> submit;
    private final Ballot ballot;
    private final Timing.Period resend;
    private final BitSet said = new BitSet();

    Adoption(Self self, Ledger ledger, Consumer<Command> submit) {
        this.self = self;
        this.cluster = self.cluster();
        this.ledger = ledger;
        this.submit = submit;
        this.ballot = new Ballot(cluster, 0, Command.AdoptRules.statement(Edition.NEWEST));
        this.resend = new Timing.Period(self.host(), Timer.ACROSS_SHARDS.ns());
    }

    void tick() {
        if (isOpen() && self.active() && resend.due() && ownProcessesKnow()) {
            Optional<Vote> vote = isTime() ? Optional.of(self.vote(ballot.statement())) : Optional.empty();
            self.host()
                    .send(
                            self.shardPeers().stream().filter(this::knows).toList(),
                            new LogMessage.Knows(Edition.NEWEST, vote));
        }
    }

    void onKnows(Peer from, LogMessage.Knows word) {
        if (isOpen() && from.shard() == 0 && word.edition() == Edition.NEWEST) {
            said.set(from.validator());
            word.vote()
                    .flatMap(vote -> ballot.add(from.validator(), vote))
                    .ifPresent(certificate -> submit.accept(new Command.AdoptRules(Edition.NEWEST, certificate)));
        }
    }

    /**
     * Whether an order that takes this edition to read may go to the log: a quorum can read it, and too few to be believed
     * would call it malformed. So the handover that replaces a lost validator need not wait for that one.
     */
    boolean canRead(Edition edition) {
        if (ledger.rules().has(edition)) {
            return true;
        }
        List<Integer> left = left();
        return cluster.size() - left.size() >= cluster.quorum()
                && left.stream().filter(self.liveness()::alive).count() < cluster.overlap();
    }

    private boolean isOpen() {
        return self.shard() == 0
                && ledger.rules() != Edition.NEWEST
                && ledger.successor().isEmpty();
    }

    private boolean isTime() {
        int left = left().size();
        boolean areFew = left < cluster.overlap() && cluster.size() - left >= cluster.quorum();
        return left == 0 || (areFew && waitedNs() >= Timer.LAST_UPGRADES.ns());
    }

    /** The first call starts the wait, which outlasts restarts. */
    private long waitedNs() {
        long nowNs = self.host().wallNs();
        Optional<Long> sinceNs =
                FEW_LEFT_SINCE.get(self.store(), Edition.NEWEST).filter(since -> since <= nowNs);
        if (sinceNs.isEmpty()) {
            FEW_LEFT_SINCE.put(self.store(), nowNs, Edition.NEWEST);
        }
        return nowNs - sinceNs.orElse(nowNs);
    }

    /** The validators that have yet to upgrade, or have gone back. */
    private List<Integer> left() {
        return self.shardPeers().stream()
                .filter(peer -> !said.get(peer.validator()) || !knows(peer))
                .map(Peer::validator)
                .toList();
    }

    private boolean ownProcessesKnow() {
        return IntStream.range(0, cluster.shards()).allMatch(shard -> knows(new Peer(self.validator(), shard)));
    }

    private boolean knows(Peer peer) {
        return self.host().knows(peer, Edition.NEWEST);
    }
}
