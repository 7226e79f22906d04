package gavel.core.lane;

import gavel.core.Self;
import gavel.core.Threshold;
import gavel.protocol.close.Cut;
import gavel.protocol.lane.CertificateBundle;
import gavel.protocol.lane.Claim;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Promise;
import gavel.protocol.quorum.Checks;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** What a process takes over from its peers after a start, as if it were its own, and whether it holds all that yet. */
public final class Inheritance {
    /** All that one process may have voted for or acked in one auction's lanes. */
    public record Memory(CertificateBundle certificates, List<Claim> claims, List<Promise> promises, long ackedNs) {}

    /** So many take no more bytes than it may. */
    private static final int PROMISES_PER_CERTIFICATE = 32;

    private final Self self;
    private final Replica replica;
    private final Repair repair;
    private final Map<LaneId, Integer> owed = new TreeMap<>();
    private final Map<LaneId, Integer> owedInFlight = new TreeMap<>();
    private boolean overflowed;

    Inheritance(Self self, Replica replica, Repair repair) {
        this.self = self;
        this.replica = replica;
        this.repair = repair;
    }

    /** What this process hands to a peer that has started, of the lanes of these owners. */
    public Memory memory(int firstOwner, int lastOwner) {
        List<Lane> lanes = IntStream.rangeClosed(firstOwner, lastOwner)
                .boxed()
                .flatMap(owner -> replica.lanesOf(owner).stream())
                .toList();
        return new Memory(
                replica.bundle(lanes.stream()
                        .flatMap(lane -> lane.certificatesReliedOn().stream())
                        .toList()),
                lanes.stream().flatMap(lane -> lane.claims().stream()).toList(),
                lanes.stream().flatMap(lane -> lane.promises().stream()).toList(),
                replica.ackedNs());
    }

    /**
     * The last owner that one message can tell of, if it begins with this one. {@link Limits} keep one owner's lanes to
     * a few megabytes, but liars can swell several together past a message.
     */
    public int lastOwnerInOneMessage(int firstOwner) {
        int left = PROMISES_PER_CERTIFICATE * self.host().threshold(Threshold.CERTIFICATES_IN_A_MESSAGE);
        for (int owner = firstOwner; owner <= self.cluster().size(); owner++) {
            for (Lane lane : replica.lanesOf(owner)) {
                left -= PROMISES_PER_CERTIFICATE * lane.certificatesReliedOn().size()
                        + lane.promises().size();
            }
            if (left < 0) {
                return Math.max(firstOwner, owner - 1);
            }
        }
        return self.cluster().size();
    }

    /** Takes and stores the peers' memories, and comes to owe the batches that they name. */
    public void inherit(Map<Integer, Memory> memories) {
        memories.values().forEach(memory -> replica.absorb(memory.certificates()));
        memories.values().forEach(memory -> memory.claims().forEach(this::inherit));
        memories.forEach((peer, memory) -> inherit(peer, memory.promises()));
        long latestAimNs = replica.votes().floorNs() + Limits.AIM_PAST_FLOOR_NS;
        memories.values().forEach(memory -> replica.acked(Math.min(memory.ackedNs(), latestAimNs)));
        for (Lane lane : replica.lanes()) {
            owed.put(lane.id(), lane.height());
            lane.promises()
                    .forEach(promise ->
                            owedInFlight.merge(lane.id(), promise.batch().number(), Math::max));
        }
        replica.save();
        repair.fetchAll();
    }

    /** Whether every batch under the inherited tips is held, or is past the cut. */
    public boolean isRefilled() {
        return replica.lanes().stream()
                .allMatch(lane -> lane.held() >= Math.min(owed.getOrDefault(lane.id(), 0), lane.goal()));
    }

    /**
     * The same for the inherited votes in flight, whose certificates liars may be holding back. A liar can promise a
     * batch that nobody has, or more than the limits allow, and so keep this false until the cut: no progress may
     * depend on it.
     */
    public boolean holdsVotesInFlight() {
        boolean holdsTheCut = replica.isCut() && replica.lanes().stream().allMatch(lane -> lane.held() >= lane.goal());
        return (!overflowed || holdsTheCut)
                && owedInFlight.entrySet().stream()
                        .allMatch(debt -> replica.lane(debt.getKey()).holdsAllThatMayCount(debt.getValue()));
    }

    /** Takes the promises that their owners have signed. The peer that named them is asked first for their batches. */
    void inherit(int peer, List<Promise> offered) {
        List<Promise> news = offered.stream()
                .limit(Cut.MAX_POINTS)
                .filter(promise -> replica.find(promise.batch().lane())
                        .filter(lane -> lane.promised(promise.batch()))
                        .isEmpty())
                .toList();
        Checks checks = new Checks(self.cluster());
        List<BooleanSupplier> verdicts = news.stream()
                .map(promise -> promise.check(replica.auction(), self.shard(), checks))
                .toList();
        for (int i = 0; i < news.size(); i++) {
            Promise promise = news.get(i);
            if (!verdicts.get(i).getAsBoolean()) {
                continue;
            }
            if (replica.mayOpen(promise.batch().lane())) {
                replica.promise(promise);
                repair.offer(promise.batch(), peer);
            } else {
                overflowed |= !self.active();
            }
        }
    }

    private void inherit(Claim claim) {
        if (replica.backs(claim)) {
            if (replica.claimsOn(claim.lane().owner()) < Limits.INHERITED_CLAIMS_PER_OWNER) {
                replica.claim(claim);
            } else {
                overflowed = true;
            }
        }
    }
}
