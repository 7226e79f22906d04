package gavel.core.repair;

import gavel.core.host.Self;
import gavel.core.host.Threshold;
import gavel.core.host.Timer;
import gavel.core.lane.FirmLanes;
import gavel.core.lane.Lane;
import gavel.core.lane.Replica;
import gavel.core.lane.ShardLimits;
import gavel.core.message.LaneMemory;
import gavel.protocol.close.Cut;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.Claim;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Promise;
import gavel.protocol.lane.Stamps;
import gavel.protocol.quorum.Checks;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What a process takes over from its peers after a start, as if it were its own, and whether it holds all that yet. */
public final class Inheritance {

    /** How many owed batches, from the first on, the peers are asked about at a time. */
    public static final int DOUBTS_AT_ONCE = 256;

    /** A batch above the tips that this validator may have voted for. */
    private static final class Debt {
        final Promise promise;

        /** The peers that have said that they lack it. */
        final BitSet lackedBy = new BitSet();

        OptionalLong doubtedNs = OptionalLong.empty();

        Debt(Promise promise) {
            this.promise = promise;
        }
    }

    /** So many take no more bytes than it may. */
    private static final int PROMISES_PER_CERTIFICATE = 32;

    private final Self self;
    private final Replica replica;
    private final Repair repair;
    private final Map<LaneId, Integer> owed = new TreeMap<>();

    private final Map<BatchId, Debt> owedInFlight = new LinkedHashMap<>();

    /** What the machine before this one says that it promised. Those stay owed whatever peers say, so that a move takes no liar's place. */
    private final Set<BatchId> formersOwn = new HashSet<>();

    /** The claims that it had no room for. */
    private final Map<LaneId, Stamps<Claim>> unkept = new TreeMap<>();

    private boolean isFiled;

    public Inheritance(Self self, Replica replica, Repair repair) {
        this.self = self;
        this.replica = replica;
        this.repair = repair;
    }

    /** What this process hands to a peer that has started, of the lanes of these owners. */
    public LaneMemory memory(int firstOwner, int lastOwner) {
        List<Lane> lanes = IntStream.rangeClosed(firstOwner, lastOwner)
                .boxed()
                .flatMap(owner -> replica.lanesOf(owner).stream())
                .toList();
        return new LaneMemory(
                replica.bundle(lanes.stream()
                        .flatMap(lane -> lane.certificatesReliedOn().stream())
                        .toList()),
                lanes.stream().flatMap(lane -> lane.claims().stream()).toList(),
                Stream.concat(
                                lanes.stream().flatMap(lane -> lane.promises().stream()),
                                replica.spares().promises(firstOwner, lastOwner))
                        .toList(),
                replica.ackedNs());
    }

    /**
     * The last owner that one message can tell of, if it begins with this one. {@link ShardLimits} keep one owner's lanes to
     * a few megabytes, but liars can swell several together past a message.
     */
    public int lastOwnerInOneMessage(int firstOwner) {
        int left = PROMISES_PER_CERTIFICATE * self.host().threshold(Threshold.CERTIFICATES_IN_A_MESSAGE);
        for (int owner = firstOwner; owner <= self.cluster().size(); owner++) {
            left -= replica.spares().count(owner);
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
    public void inherit(Map<Integer, LaneMemory> memories) {
        memories.values().forEach(memory -> replica.absorb(memory.certificates()));
        memories.values().forEach(memory -> memory.claims().forEach(this::inherit));
        memories.forEach((peer, memory) -> inherit(peer, memory.promises()).forEach(this::oweInFlight));
        Optional.ofNullable(memories.get(self.validator()))
                .ifPresent(former -> former.promises().forEach(promise -> formersOwn.add(promise.batch())));
        long latestAimNs = replica.votes().floorNs() + Timer.AIM_PAST_FLOOR.ns();
        memories.values().forEach(memory -> replica.acked(Math.min(memory.ackedNs(), latestAimNs)));
        for (Lane lane : replica.lanes()) {
            owed.put(lane.id(), lane.height());
            lane.promises().forEach(this::oweInFlight);
        }
        replica.spares()
                .forget(batch -> replica.find(batch.lane())
                        .filter(lane -> lane.held() >= batch.number())
                        .isPresent());
        replica.save();
        repair.fetchAll();
    }

    /** Whether the running machine before this one has promised this batch, above its tips. */
    public boolean isFormersOwn(BatchId batch) {
        return formersOwn.contains(batch);
    }

    /** Whether every batch under the inherited tips is held, or is past the cut. */
    public boolean isRefilled() {
        return replica.lanes().stream()
                .allMatch(lane -> lane.held() >= Math.min(owed.getOrDefault(lane.id(), 0), lane.goal()));
    }

    /** Whether they are held, so that their records are known, and the firm ones among them have been filed. */
    public boolean isFiledIn(FirmLanes filed) {
        isFiled = isFiled
                || (isRefilled()
                        && replica.lanes().stream()
                                .allMatch(lane -> filed.firm(lane.id()).size()
                                        >= Math.min(owed.getOrDefault(lane.id(), 0), lane.firmHeight())));
        return isFiled;
    }

    /**
     * Whether it holds the inherited votes in flight, whose certificates liars may be holding back. A liar can give honest
     * peers more claims than one process has room for, and so keep this false until the cut: no progress may
     * depend on it.
     */
    public boolean holdsVotesInFlight() {
        boolean holdsTheCut = replica.isCut() && replica.lanes().stream().allMatch(lane -> lane.held() >= lane.goal());
        return (holdsTheCut || areUnkeptClaimsRecorded()) && holdsBatchesInFlight();
    }

    /** Whether it holds every batch that this validator may have voted for before this start, and that may count. */
    public boolean holdsAllVotedFor() {
        return isRefilled() && holdsBatchesInFlight();
    }

    private boolean holdsBatchesInFlight() {
        return owedInFlight.keySet().stream().allMatch(this::holdsAllThatMayCount);
    }

    /** Whether the {@code LeafIndex} has every entry that a quorum could have voted for before this start. */
    public boolean findsEveryEntry() {
        return isRefilled()
                && holdsVotesInFlight()
                && replica.spares().isEmpty()
                && replica.leaves().isWhole()
                && !replica.leaves().hasRemoved();
    }

    /** Keeps as spares the owed batches that the lanes will not fetch. Call it whenever the peers are asked about them. */
    public void fetchWhatStaysOwed() {
        long nowNs = self.host().monotonicNs();
        List<Debt> doubted = owedInFlight.values().stream()
                .filter(debt -> !holdsAllThatMayCount(debt.promise.batch()))
                .limit(DOUBTS_AT_ONCE)
                .toList();
        doubted.forEach(debt -> debt.doubtedNs = OptionalLong.of(debt.doubtedNs.orElse(nowNs)));
        replica.spares()
                .seekOnly(doubted.stream()
                        .filter(debt -> nowNs - debt.doubtedNs.orElseThrow() >= Timer.DOUBT.ns())
                        .map(debt -> debt.promise)
                        .filter(promise -> hasNoPlace(promise.batch()))
                        .toList());
    }

    /** The votes in flight that are still owed, less those whose batches this peer has said that it lacks. */
    public Stream<BatchId> mayBeHeldBy(int peer) {
        return owedInFlight.entrySet().stream()
                .filter(debt -> !debt.getValue().lackedBy.get(peer) && !holdsAllThatMayCount(debt.getKey()))
                .map(Map.Entry::getKey);
    }

    /**
     * A peer lacked these when it knew of this boot. What q-1 lacked is not owed. Its promise stays, so that no rival
     * gets a vote.
     */
    public void notHeldBy(int peer, List<BatchId> batches) {
        for (BatchId batch : batches) {
            Debt debt = owedInFlight.get(batch);
            if (debt != null && peer != self.validator() && !formersOwn.contains(batch)) {
                debt.lackedBy.set(peer);
                if (debt.lackedBy.cardinality() >= self.cluster().quorum() - 1) {
                    owedInFlight.remove(batch);
                }
            }
        }
    }

    /**
     * Takes the promises that their owners have signed, as far as there is room. The peer that named them is asked first
     * for their batches. Returns those that were signed and news.
     */
    public List<Promise> inherit(int peer, List<Promise> offered) {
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
        List<Promise> signed = IntStream.range(0, news.size())
                .filter(i -> verdicts.get(i).getAsBoolean())
                .mapToObj(news::get)
                .toList();
        if (signed.size() < news.size()) {
            self.signatures().forged(peer, self.host().monotonicNs());
        }
        for (Promise promise : signed) {
            if (replica.mayOpen(promise.batch().lane())) {
                replica.promise(promise);
                repair.offer(promise.batch(), peer);
            }
        }
        return signed;
    }

    private void oweInFlight(Promise promise) {
        owedInFlight.computeIfAbsent(promise.batch(), _ -> new Debt(promise));
    }

    /** Whether the batch is held, or else whatever has been certified in its place, or the cut leaves that place out. */
    private boolean holdsAllThatMayCount(BatchId batch) {
        return replica.find(batch.lane())
                .map(lane -> lane.held() >= Math.min(batch.number(), lane.goal())
                        && (replica.isCut()
                                || batch.number() <= lane.height()
                                || isLoose(lane, batch)
                                || replica.spares().has(batch)))
                .orElse(replica.isCut() || replica.spares().has(batch));
    }

    private boolean hasNoPlace(BatchId batch) {
        return !replica.isCut()
                && !replica.spares().has(batch)
                && replica.find(batch.lane())
                        .map(lane -> batch.number() > lane.height()
                                && !isLoose(lane, batch)
                                && !replica.wanted(lane).contains(batch))
                        .orElse(true);
    }

    private static boolean isLoose(Lane lane, BatchId batch) {
        return lane.promised(batch) && !lane.misses(batch);
    }

    private boolean areUnkeptClaimsRecorded() {
        unkept.forEach((lane, claims) -> claims.removeIf(replica.lane(lane).recorded()::reaches));
        return unkept.values().stream().allMatch(claims -> claims.all().isEmpty());
    }

    private void inherit(Claim claim) {
        if (replica.backs(claim)) {
            if (replica.claimsOn(claim.lane().owner()) < ShardLimits.INHERITED_CLAIMS_PER_OWNER) {
                replica.claim(claim);
            } else if (replica.lane(claim.lane()).claims().stream()
                    .noneMatch(kept -> kept.number() >= claim.number() && kept.stampNs() <= claim.stampNs())) {
                unkept.computeIfAbsent(claim.lane(), _ -> new Stamps<>()).add(claim);
            }
        }
    }
}
