package gavel.core.log;

import gavel.core.Self;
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
    private static final int MAX_SHIFT = 6;

    private final Self self;
    private final Proofs proofs;
    private final Links links;
    private final Pool pool;
    private final Vigil vigil;
    private final NavigableMap<Integer, Wish> wishes = new TreeMap<>();
    private final Timing.Pace resend;
    private long wished;
    private long enteredNs;
    private long unlockedNs;

    /** The view in which the present run of views without a commit began. */
    private long rotationStart;

    /** Waits are doubled this many times. */
    private int shift;

    Views(Self self, Proofs proofs, Links links, Pool pool, Vigil vigil) {
        this.self = self;
        this.proofs = proofs;
        this.links = links;
        this.pool = pool;
        this.vigil = vigil;
        this.resend = new Timing.Pace(self.host(), Timing.RESEND_NS);
        this.enteredNs = self.host().monotonicNs();
        this.unlockedNs = enteredNs;
        this.rotationStart = proofs.view();
    }

    static int leader(Cluster cluster, long view) {
        return Math.floorMod(view, cluster.size()) + 1;
    }

    int leader() {
        return leader(self.cluster(), proofs.view());
    }

    /** Whether a new leader has heard its peers' locks and has their bodies, or has waited long enough for them. */
    boolean locksAreIn(boolean hasBodies) {
        return nowNs() - enteredNs >= Timing.GRACE_NS << shift || (hasBodies && links.allInView(vigil::isLate));
    }

    /** Runs {@code afterGrace} when this process, if it leads, need wait for locks no longer. */
    void onEntered(Runnable afterGrace) {
        enteredNs = nowNs();
        if (waitNs().isEmpty()) {
            rotationStart = proofs.view();
        } else if (proofs.view() - rotationStart >= self.cluster().size()) {
            rotationStart = proofs.view();
            shift = Math.min(shift + 1, MAX_SHIFT);
        }
        if (leader() == self.validator()) {
            self.host().after(Duration.ofNanos(Timing.GRACE_NS << shift), afterGrace);
        }
    }

    /** Call it before the pool drops the block's commands. Waits shrink again once half would have done easily. */
    void onBlock() {
        if (shift > 0 && waitNs().orElse(0) < patienceNs() / 4) {
            shift--;
        }
        rotationStart = proofs.view();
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
        vigil.tick(leader());
        long next = proofs.view() + 1;
        if (!stuck() || voters(next) < self.cluster().quorum()) {
            return;
        }
        while (!mayLead(next)) {
            next++;
        }
        if (resend.due() || next > wished) {
            wished = Math.max(wished, next);
            self.broadcast(new LogMessage.Wished(new Wish(wished, self.vote(Wish.statement(wished)))));
        }
    }

    /**
     * A returning process asks for a later view by showing its bar, and gets one only if it leads or a quorum needs
     * it. So a liar that keeps asking changes nothing while a quorum is honest.
     */
    private boolean stuck() {
        return !mayLead(proofs.view())
                || voters(proofs.view()) < self.cluster().quorum()
                || waitNs().orElse(0) > patienceNs();
    }

    private boolean mayLead(long view) {
        int leader = leader(self.cluster(), view);
        return links.mayVote(leader, view) && !vigil.isLate(leader);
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

    private long patienceNs() {
        return (Timing.PATIENCE_NS + Timing.transferNs(pool.largestBytes())) << shift;
    }

    private long nowNs() {
        return self.host().monotonicNs();
    }
}
