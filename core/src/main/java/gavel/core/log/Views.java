package gavel.core.log;

import gavel.core.host.Backoff;
import gavel.core.host.Repeat;
import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.message.LogMessage;
import gavel.protocol.Cluster;
import gavel.protocol.log.ViewProof;
import gavel.protocol.log.ViewProof.Wish;
import gavel.protocol.quorum.Checks;
import java.time.Duration;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Decides when to leave a view, and for which. A process wishes for the next view whose leader it can hear, so a run
 * of dead leaders costs one change. Wishing does not stop it voting, so a wish that others do not share costs nothing.
 */
final class Views {
    private final Self self;
    private final Proofs proofs;
    private final Links links;
    private final Pool pool;
    private final Patience patience;
    private final NavigableMap<Integer, Wish> wishes = new TreeMap<>();
    private final Backoff resend;
    private long wished;
    private long enteredNs;
    private long unlockedNs;

    Views(Self self, Proofs proofs, Links links, Pool pool, Patience patience) {
        this.self = self;
        this.proofs = proofs;
        this.links = links;
        this.pool = pool;
        this.patience = patience;
        this.resend = new Backoff(self, Repeat.WISH);
        this.enteredNs = self.host().monotonicNs();
        this.unlockedNs = enteredNs;
    }

    static int leader(Cluster cluster, long view) {
        return Math.floorMod(view, cluster.size()) + 1;
    }

    int leader() {
        return leader(self.cluster(), proofs.view());
    }

    /** Whether a new leader has heard its peers' locks and has their bodies, or has waited long enough for them. */
    boolean locksAreIn(boolean hasBodies) {
        return nowNs() - enteredNs >= patience.forLocksNs() || (hasBodies && links.allInView(patience::isLate));
    }

    /** Runs {@code afterGrace} when this process, if it leads, need wait for locks no longer. */
    void onEntered(Runnable afterGrace) {
        enteredNs = nowNs();
        patience.onEntered(proofs.view(), waitNs().isPresent());
        if (leader() == self.validator()) {
            self.host().after(Duration.ofNanos(patience.forLocksNs()), afterGrace);
        }
    }

    /** Call it before the pool drops the block's commands. */
    void onBlock() {
        patience.onBlock(proofs.view(), waitNs().orElse(0));
        unlockedNs = nowNs();
    }

    void onWish(int sender, Wish wish) {
        Wish earlier = wishes.get(sender);
        if (wish.view() <= Math.max(proofs.view(), earlier == null ? 0 : earlier.view())
                || wish.vote().validator() != sender
                || !wish.check(new Checks(self.cluster())).getAsBoolean()) {
            return;
        }
        wishes.put(sender, wish);
        if (wishes.size() >= self.cluster().quorum()) {
            proofs.learn(new ViewProof(wishes.values().stream()
                    .sorted(Comparator.comparingLong(Wish::view).reversed())
                    .limit(self.cluster().quorum())
                    .toList()));
        }
    }

    void tick() {
        if (proofs.lock().isEmpty()) {
            unlockedNs = nowNs();
        }
        if (!self.active()) {
            return;
        }
        long next = proofs.view() + 1;
        if (!stuck() || voters(next) < self.cluster().quorum()) {
            return;
        }
        while (!mayLead(next)) {
            next++;
        }
        if (next > wished) {
            wished = next;
            resend.restart();
        } else if (!resend.isDue(Timer.LOG_RESEND.ns())) {
            return;
        }
        self.broadcast(new LogMessage.Wished(new Wish(wished, self.vote(Wish.statement(wished)))));
    }

    /**
     * A returning process asks for a later view by showing its abstention, and gets one only if it leads or a quorum needs
     * it. So a liar that keeps asking changes nothing while a quorum is honest.
     */
    private boolean stuck() {
        return !mayLead(proofs.view())
                || voters(proofs.view()) < self.cluster().quorum()
                || waitNs().orElse(0) > patience.forBlockNs();
    }

    private boolean mayLead(long view) {
        int leader = leader(self.cluster(), view);
        return links.mayVote(leader, view) && !patience.isLate(leader);
    }

    private int voters(long view) {
        int voters = 0;
        for (int validator = 1; validator <= self.cluster().size(); validator++) {
            voters += links.mayVote(validator, view) ? 1 : 0;
        }
        return voters;
    }

    /** How long this view's leader has left something uncommitted, if anything waits. */
    private OptionalLong waitNs() {
        LongStream lock = proofs.lock().isPresent() ? LongStream.of(nowNs() - unlockedNs) : LongStream.empty();
        return LongStream.concat(lock, pool.longestWaitNs().stream())
                .map(waitNs -> Math.min(waitNs, nowNs() - enteredNs))
                .max();
    }

    private long nowNs() {
        return self.host().monotonicNs();
    }
}
