package gavel.core.lane;

import gavel.core.host.Self;
import gavel.core.host.Threshold;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.close.Cut;
import gavel.protocol.lane.BatchCertificate;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.CertificateBundle;
import gavel.protocol.lane.Claim;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Promise;
import gavel.protocol.lane.StoredBatch;
import gavel.wire.Digest;
import gavel.wire.MerkleTree;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** This process's copy of all the lanes of one auction, in memory and on disk. */
public final class Replica {
    /** A peer's cut may end this far below a tip here, and asking for its certificates would take a round. */
    private static final int SPARE_FOR_THE_CLOSE = 4;

    private final Self self;
    private final Digest auction;
    private final SharedHeap heap;
    private final LaneStore disk;
    private final SpareBatches spares;
    private final HeaderIndex headers;
    private final VoteCollector votes;
    private final PagedRows.Overflow space;
    private final LeafIndex leaves;
    /** In order of their ids. */
    private final List<Lane> lanes = new ArrayList<>();

    private final Map<Integer, List<Lane>> byOwner = new HashMap<>();
    private final List<BatchCertificate> unsaved = new ArrayList<>();
    private Map<Integer, Integer> sharedByOwner = Map.of();
    private @Nullable Cut cut;
    private long leftToLoad;
    private long nextPage;
    private long ackedNs;
    private boolean changed;
    private boolean closing;
    private boolean ended;

    public Replica(Self self, Digest auction, SharedHeap heap) {
        this.self = self;
        this.heap = heap;
        this.auction = auction;
        this.disk = new LaneStore(self.store(), auction);
        this.headers = new HeaderIndex(self, disk);
        this.spares = new SpareBatches(self, disk);
        this.votes = new VoteCollector(self.cluster());
        this.space = self.heapSpace().of(auction);
        this.leaves = new LeafIndex(self.host().random().nextLong(), space);
        this.leftToLoad = heap.mostToLoad();
        load();
    }

    public Digest auction() {
        return auction;
    }

    public VoteCollector votes() {
        return votes;
    }

    public SpareBatches spares() {
        return spares;
    }

    public LeafIndex leaves() {
        return leaves;
    }

    public Collection<Lane> lanes() {
        return lanes;
    }

    public Collection<Lane> lanesOf(int owner) {
        return byOwner.getOrDefault(owner, List.of());
    }

    public Optional<Lane> find(LaneId id) {
        for (Lane lane : lanesOf(id.owner())) {
            if (lane.id().boot() == id.boot()) {
                return Optional.of(lane);
            }
        }
        return Optional.empty();
    }

    public Lane lane(LaneId id) {
        return find(id).orElseGet(() -> open(id));
    }

    public boolean isCut() {
        return cut != null;
    }

    public void cut(Cut logged) {
        cut = logged;
        lanes.forEach(lane -> lane.cut(logged));
        logged.tips().forEach(tip -> lane(tip.lane()));
    }

    /** Whether this lane is known, or its owner may open another. */
    public boolean mayOpen(LaneId id) {
        return find(id).isPresent()
                || (self.cluster().has(id.owner()) && lanesOf(id.owner()).size() < ShardLimits.LANES_PER_OWNER);
    }

    /** How much of its room an owner has left, in entries, with what only withdrawals may take. */
    int roomLeft(int owner) {
        return ShardLimits.entriesPerOwner(self)
                + ShardLimits.withdrawalsPerOwner(self)
                - heap.takenElsewhere(owner)
                - taken(owner);
    }

    /** The entries in the owner's lanes that are no withdrawals. */
    public int bids(int owner) {
        return sumOver(owner, Lane::bids);
    }

    /** How much of it the owner's lanes in this auction take. */
    public int taken(int owner) {
        return sumOver(owner, Lane::weight);
    }

    /** How many of each owner's entries the opening has dealt with, as far as it can before the close. */
    public void setShared(Map<Integer, Integer> byOwner) {
        sharedByOwner = byOwner;
    }

    /** The owner's other entries. Those that it has not recorded are among them, though the opening cannot see them. */
    public int unshared(int owner) {
        return sumOver(owner, lane -> lane.certifiedEntries() + lane.looseWeight())
                - sharedByOwner.getOrDefault(owner, 0);
    }

    /** How many more of those the owner may have, in all auctions together. */
    public int unsharedLeft(int owner) {
        return ShardLimits.unsharedPerOwner(self) - heap.unsharedElsewhere(owner) - unshared(owner);
    }

    /** What the certified batches take of the shard's limit, be they held yet or not. */
    public int certifiedWeight() {
        int most = ShardLimits.withdrawalsPerOwner(self);
        return byOwner.keySet().stream()
                .mapToInt(owner -> Math.max(
                        0, sumOver(owner, Lane::certifiedWeight) - Math.min(most, sumOver(owner, Lane::withdrawals))))
                .sum();
    }

    /** Whether a certified batch can be held, whatever room its owner has left. */
    boolean hasMemory() {
        return !heap.isExhausted();
    }

    /** Whether the owner stays within its limits if this process takes one more of its batches. */
    boolean hasRoom(Held batch) {
        int owner = batch.lane().owner();
        return mayOpen(batch.lane()) && hasRoom(owner, batch.weight(), batch.bids());
    }

    /** The lane's batches that are not held, less those that could be refused on arrival and so be fetched for ever. */
    public List<BatchId> wanted(Lane lane) {
        List<BatchId> wanted = hasMemory() ? lane.wanted() : List.of();
        return wanted.isEmpty()
                        || hasRoom(
                                lane.id().owner(),
                                BatchHeader.MAX_ENTRIES + 2 * ShardLimits.ENTRIES_PER_BATCH,
                                BatchHeader.MAX_ENTRIES)
                ? wanted
                : wanted.stream().filter(lane::isCertified).toList();
    }

    public int claimsOn(int owner) {
        return sumOver(owner, lane -> lane.claims().size());
    }

    public List<Claim> claims() {
        return lanes.stream().flatMap(lane -> lane.claims().stream()).toList();
    }

    public boolean backs(Claim claim) {
        return find(claim.lane()).filter(lane -> lane.backs(claim)).isPresent();
    }

    /** Keeps a claim that is backed. */
    public void claim(Claim claim) {
        changed |= lane(claim.lane()).claim(claim);
    }

    /** The latest stamp that this process has acked. Its votes come after that, even if its clock is set back. */
    public long ackedNs() {
        return ackedNs;
    }

    public void acked(long stampNs) {
        changed |= stampNs > ackedNs;
        ackedNs = Math.max(ackedNs, stampNs);
    }

    /** Takes the certificates that the votes counted so far make. */
    void countVotes() {
        votes.takeCertificates().forEach(this::certify);
    }

    /** Verifies and takes a peer's certificates. It takes none, and says false, if one is forged. */
    public boolean absorb(CertificateBundle bundle) {
        if (!bundle.verify(self.cluster(), auction, self.shard(), votes::remembers)) {
            return false;
        }
        take(bundle);
        return true;
    }

    /** These certificates, with the proof of the vote clock. */
    public CertificateBundle bundle(Collection<BatchCertificate> certificates) {
        return CertificateBundle.of(certificates, votes.floorProof());
    }

    /** The certificates that these give for each lane, with the proof of the vote clock. */
    CertificateBundle bundle(Function<Lane, Collection<BatchCertificate>> ofLane) {
        return bundle(
                lanes.stream().flatMap(lane -> ofLane.apply(lane).stream()).toList());
    }

    /** Takes and stores a promise that its owner has signed. */
    public void promise(Promise promise) {
        if (lane(promise.batch().lane()).promise(promise)) {
            disk.put(promise);
        }
    }

    /** Stores a batch that has been verified, and counts it as one that may have had this process's vote. */
    void keep(StoredBatch stored, Held batch, MerkleTree tree) {
        disk.put(stored, batch.id());
        self.heapSpace().keep(batch.body(), disk.entriesOf(batch.id()), false);
        leaves.add(batch, tree, self.host().monotonicNs(), this::isDependable);
        hold(stored, batch);
    }

    /** Bidding has ended here, so no claim is added. From now on {@link #prune} must be called apart from saving. */
    public void end() {
        ended = true;
        closing = true;
    }

    /** A quorum has reported. */
    public void beginClosing() {
        closing = true;
    }

    /** Whether bidding has ended here, or at a quorum. */
    public boolean isClosing() {
        return closing || isCut();
    }

    /** Writes what has changed. Whatever a message relies on must be saved, and then synced, before it leaves. */
    public void save() {
        if (!ended) {
            prune();
        }
        if (changed) {
            CertificateBundle bundle = LaneStore.Page.isWhole(nextPage)
                    ? bundle(lane -> ended
                            ? lane.certificatesReliedOn()
                            : lane.certificates().all())
                    : bundle(unsaved.stream().filter(this::isWorthSaving).toList());
            disk.put(new LaneStore.Page(nextPage++, bundle, claims(), ackedNs));
            if (!ended && cut == null) {
                lanes.forEach(headers::extend);
            }
            unsaved.clear();
            changed = false;
        }
    }

    private Lane open(LaneId id) {
        Lane lane = new Lane(id, leaves::remove);
        for (List<Lane> list : List.of(lanes, byOwner.computeIfAbsent(id.owner(), _ -> new ArrayList<>()))) {
            list.add(lane);
            list.sort(Comparator.comparing(Lane::id));
        }
        if (cut != null) {
            lane.cut(cut);
        }
        return lane;
    }

    private int sumOver(int owner, ToIntFunction<Lane> each) {
        int sum = 0;
        for (Lane lane : lanesOf(owner)) {
            sum += each.applyAsInt(lane);
        }
        return sum;
    }

    private boolean hasRoom(int owner, int weight, int bids) {
        return weight <= roomLeft(owner)
                && bids + bids(owner) + heap.bidsElsewhere(owner) <= ShardLimits.entriesPerOwner(self)
                && sumOver(owner, Lane::looseWeight) <= ShardLimits.UNCERTIFIED_PER_OWNER;
    }

    /**
     * Forgets old certificates. Only an owner's latest lane goes on, so only there is one of use for a record that is
     * still to come.
     */
    public void prune() {
        int laterOwner = 0;
        for (Lane lane : lanes.reversed()) {
            boolean goesOn = lane.id().owner() != laterOwner;
            lane.prune(goesOn ? Lane.WINDOW : 0, goesOn && closing ? SPARE_FOR_THE_CLOSE : 0);
            laterOwner = lane.id().owner();
        }
    }

    /** A liar can show thousands of old ones at once. */
    private boolean isWorthSaving(BatchCertificate certificate) {
        Lane lane = lane(certificate.batch().lane());
        return lane.holds(certificate) && (!ended || lane.reliesOn(certificate));
    }

    private void take(CertificateBundle verified) {
        verified.votes().forEach(votes::time);
        verified.certificates(self.cluster()).forEach(this::certify);
        changed = true;
    }

    private void certify(BatchCertificate certificate) {
        votes.passStamp(certificate.stampNs());
        if (lane(certificate.batch().lane()).certify(certificate)) {
            unsaved.add(certificate);
            changed = true;
        }
    }

    private void hold(StoredBatch stored, Held batch) {
        Lane lane = lane(batch.lane());
        if (batch.number() > lane.height()) {
            lane.promise(stored.promise());
        }
        lane.hold(batch);
        space.count(ShardLimits.HEAP_BYTES_PER_BATCH);
    }

    /** Whether a batch is firm or in this boot's own lane, so that no other batch is a better place for its entries. */
    public boolean isDependable(Held batch) {
        Lane lane = lane(batch.lane());
        return lane.isFirm(batch.id())
                || batch.lane()
                        .equals(new LaneId(
                                self.validator(), Math.max(1, self.boots().of(self.validator()))));
    }

    private void loadIndexed(Held batch) {
        leftToLoad -= batch.weight() - batch.withdrawals();
        if (leftToLoad >= 0) {
            leaves.addForLater(batch, self.host().monotonicNs());
            lane(batch.lane()).hold(batch);
            space.count(ShardLimits.HEAP_BYTES_PER_BATCH);
        }
    }

    /** One that does not fit stays on disk, unless it tells its lane's size or may be the record of a vote in flight. */
    private void load(StoredBatch stored) {
        stored.carried().certificates(self.cluster()).forEach(this::certify);
        Held batch = new Held(stored, stored.id());
        int aboveTip = batch.number() - lane(batch.lane()).height();
        leftToLoad -= batch.weight() - batch.withdrawals();
        if (leftToLoad >= 0 || (aboveTip >= 0 && aboveTip <= Lane.WINDOW)) {
            self.heapSpace().keep(batch.body(), disk.entriesOf(batch.id()), true);
            long nowNs = self.host().monotonicNs();
            // Hashing would be most of a start. Clients may still wait for the last batches, and seldom send older
            // entries.
            if (aboveTip >= -self.host().threshold(Threshold.BATCHES_IN_FLIGHT)) {
                leaves.add(batch, stored.entries().tree(), nowNs, this::isDependable);
            } else {
                leaves.addForLater(batch, nowNs);
            }
            hold(stored, batch);
        }
    }

    private void load() {
        List<LaneStore.Page> pages = disk.pages();
        pages.forEach(page -> take(page.certificates()));
        // Before the batches: one that was fetched may have another signature than its promise.
        disk.scanPromises(promise -> lane(promise.batch().lane()).promise(promise));
        disk.v1().tips(self.cluster()).forEach(this::certify);
        IntStream.rangeClosed(1, self.cluster().size()).filter(heap::loads).forEach(owner -> {
            if (heap.readsEveryBatch()) {
                disk.scanBatchesAbove(owner, Map.of(), this::load);
            } else {
                headers.load(owner, this::loadIndexed, this::load);
            }
        });
        disk.v1().scanPromises(promise -> lane(promise.batch().lane()).promise(promise));
        if (!pages.isEmpty()) {
            pages.getLast().claims().forEach(this::claim);
            ackedNs = pages.getLast().ackedNs();
            // Some of these certificates may be only in pages that are about to be overwritten.
            nextPage = LaneStore.Page.wholeAfter(pages.getLast().sequence());
        }
        prune();
        unsaved.clear();
        changed = false;
    }
}
