package gavel.core.lane;

import gavel.protocol.close.Cut;
import gavel.protocol.lane.BatchCertificate;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.Claim;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Promise;
import gavel.protocol.lane.Stamp;
import gavel.protocol.lane.Stamped;
import gavel.protocol.lane.StampedBatch;
import gavel.protocol.lane.Stamps;
import gavel.protocol.lane.Tip;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one process knows of one lane: its certificates, the batches that it holds, and what it may have voted for above
 * them. Everything given to it has been verified.
 *
 * <p>A batch is first <i>loose</i>. It is <i>certified</i> once a certificate, the cut or a certified batch above it
 * names its digest, and joins the <i>chain</i> when all below it have. It is <i>firm</i>, or certain to be in the cut,
 * once a certified header records it or the cut has it.
 */
public final class Lane {
    /** How far above its tip a lane may have batches and votes. */
    public static final int WINDOW = 64;

    /** Two rivals rule out a vote in their place, so a third need not be kept. */
    private static final int RIVALS = 2;

    private final LaneId id;
    private final Consumer<Held> onDiscard;
    private final List<Held> chain = new ArrayList<>();
    private final NavigableMap<Integer, Held> certifiedAboveChain = new TreeMap<>();
    private final NavigableMap<Integer, Digest> missing = new TreeMap<>();
    private final NavigableMap<Integer, List<Held>> loose = new TreeMap<>();
    private final NavigableMap<Integer, List<Promise>> promises = new TreeMap<>();
    private final Stamps<BatchCertificate> certificates = new Stamps<>();
    private final Stamps<Stamp> recorded = new Stamps<>();
    private final Stamps<Claim> claims = new Stamps<>();
    private final BitSet restamped = new BitSet();
    private int certifiedEntries;
    private int recordsWeight;
    private int looseWeight;
    private int discardedWeight;
    private int bids;
    private int withdrawals;
    private @Nullable Cut cut;
    private int cutHeight;
    private int firmBeforeCut;

    /** @param onDiscard gets each loose batch that turns out to be a rival of the certified one */
    Lane(LaneId id, Consumer<Held> onDiscard) {
        this.id = id;
        this.onDiscard = onDiscard;
    }

    public LaneId id() {
        return id;
    }

    /** The highest certificate held. */
    public Optional<BatchCertificate> tip() {
        return certificates.of(height());
    }

    /** The number of the tip, or 0. */
    public int height() {
        return certificates.height();
    }

    public Stamps<BatchCertificate> certificates() {
        return certificates;
    }

    /** The records in certified headers. From the cut on, those of the headers in it, and its own points. */
    public Stamps<Stamp> recorded() {
        return recorded;
    }

    /** The stamps that this process may have acked, and that no certified header records yet. */
    public Collection<Claim> claims() {
        return claims.all();
    }

    /** The tip, and the certificate behind each claim. */
    public List<BatchCertificate> certificatesReliedOn() {
        return Stream.concat(
                        claims.all().stream().flatMap(claim -> certificates.of(claim.number()).stream()),
                        tip().stream())
                .toList();
    }

    boolean holds(BatchCertificate certificate) {
        return certificates
                .of(certificate.number())
                .filter(held -> held.number() == certificate.number() && held.stampNs() == certificate.stampNs())
                .isPresent();
    }

    /** Whether a certificate that it {@link #holds} is among {@link #certificatesReliedOn}. */
    public boolean reliesOn(BatchCertificate certificate) {
        return certificate.number() == height() || isClaimed(certificate);
    }

    /** Whether a certificate as high and as early is held, or was shown to the voters of a certified header. */
    boolean backs(Stamped stamp) {
        return certificates.reaches(stamp) || recorded.reaches(stamp);
    }

    /** Says whether the certificate was news. */
    boolean certify(BatchCertificate certificate) {
        if (!certificates.add(certificate)) {
            return false;
        }
        promises.headMap(height(), true).clear();
        link(certificate.number(), certificate.batch().digest());
        return true;
    }

    /** Whether a record or another claim already promises as much. */
    boolean covers(Claim claim) {
        return recorded.reaches(claim) || claims.reaches(claim);
    }

    /** Keeps a claim that this lane {@link #backs}, and says whether it was needed. */
    boolean claim(Claim claim) {
        return !recorded.reaches(claim) && claims.add(claim);
    }

    /**
     * Forgets the claims that are recorded, and the certificates that nothing rests on any more.
     *
     * @param depth how far below the tip a certificate is kept for its record
     * @param spare how far below it one is kept in any case
     */
    void prune(int depth, int spare) {
        claims.removeIf(recorded::reaches);
        int height = height();
        int spent = Math.min(height - spare, Math.max(recorded.height(), height - depth));
        certificates.removeIf(old -> old.number() <= spent && !reliesOn(old));
    }

    /** Ends the lane where the logged cut does. */
    void cut(Cut logged) {
        cut = logged;
        firmBeforeCut = recorded.height();
        Optional<Tip> last = logged.tip(id);
        cutHeight = last.map(Tip::number).orElse(0);
        if (chain.size() > cutHeight || certifiedAboveChain.higherKey(cutHeight) != null) {
            forgetRecordsAboveCut();
        }
        logged.points().stream()
                .filter(point -> point.lane().equals(id))
                .forEach(point -> record(new Stamp(point.number(), point.stampNs())));
        last.ifPresent(tip -> link(tip.number(), tip.digest()));
    }

    /** Records what this process, in this boot or an earlier one, may have voted for. Says whether that was news. */
    boolean promise(Promise promise) {
        BatchId batch = promise.batch();
        if (batch.number() <= height() || batch.number() > height() + WINDOW || promised(batch)) {
            return false;
        }
        List<Promise> rivals = promises.computeIfAbsent(batch.number(), _ -> new ArrayList<>(1));
        return rivals.size() < RIVALS && rivals.add(promise);
    }

    public boolean promised(BatchId batch) {
        for (Promise promise : promises.getOrDefault(batch.number(), List.of())) { if (promise.batch().equals(batch)) { return true; } }
return false;
    }

    /** Lowest first. */
    public List<Promise> promises() {
        return promises.values().stream().flatMap(List::stream).toList();
    }

    /** The only batch in this place that may have had this process's vote, if it is held. */
    Optional<Held> candidate(int number) {
        List<Promise> rivals = promises.getOrDefault(number, List.of());
        return rivals.size() == 1 ? loose(rivals.getFirst().batch()) : Optional.empty();
    }

    /** Whether a batch that its owner has just proposed has a place here. */
    boolean wants(BatchId batch) {
        int number = batch.number();
        if (misses(batch)) {
            return true;
        }
        if (number > height() + WINDOW || loose.containsKey(number) || digest(number) != null) {
            return false;
        }
        return !promises.containsKey(number) || promised(batch);
    }

    /** Whether this batch is certified or promised, and not yet held. */
    public boolean misses(BatchId batch) {
        return batch.digest().equals(missing.get(batch.number()))
                || (cut == null && promised(batch) && loose(batch).isEmpty());
    }

    void hold(Held batch) {
        loose.computeIfAbsent(batch.number(), _ -> new ArrayList<>(1)).add(batch);
        looseWeight += batch.weight();
        bids += batch.bids();
        withdrawals += batch.withdrawals();
        Digest certified = digest(batch.number());
        if (certified != null) {
            link(batch.number(), certified);
        }
    }

    /** The tops of the runs of certified batches that are not held, then the promised batches that are not. */
    List<BatchId> wanted() {
        List<BatchId> wanted = new ArrayList<>();
        if (chain.size() < goal()) {
            missing.forEach((number, digest) -> wanted.add(new BatchId(id, number, digest)));
        }
        for (List<Promise> rivals : promises.values()) { for (Promise promise : rivals) { if (misses(promise.batch())) { wanted.add(promise.batch()); } } }
        return wanted;
    }

    /** The lowest number of the run of batches that are not held, from this one down. */
    public int lowestMissingWith(int number) {
        Integer below = certifiedAboveChain.lowerKey(number);
        return number > Math.max(height(), cutHeight) ? number : (below == null ? chain.size() : below) + 1;
    }

    /** The last batch that this process should come to hold. */
    public int goal() {
        return cut == null ? height() : cutHeight;
    }

    /** How many batches from the first on are held. */
    public int held() {
        return chain.size();
    }

    /** The certified batch with this number, if it is held. */
    public Optional<Held> certified(int number) {
        return Optional.ofNullable(
                number >= 1 && number <= chain.size() ? chain.get(number - 1) : certifiedAboveChain.get(number));
    }

    public boolean isCertified(BatchId batch) {
        return batch.digest().equals(digest(batch.number()));
    }

    /** The highest batch that is certain to be in the cut. */
    public int firmHeight() {
        return cut == null ? recorded.height() : cutHeight;
    }

    /** What that was when the cut came. The quorum that voted for those records acked them too. */
    int firmBeforeCut() {
        return firmBeforeCut;
    }

    public boolean isFirm(BatchId batch) {
        return batch.number() <= firmHeight() && isCertified(batch);
    }

    /** The batch, if it is firm and the lane is held up to it. Its stamp is final only once the cut is held. */
    Optional<StampedBatch> firm(int number) {
        if (number > Math.min(chain.size(), firmHeight())) {
            return Optional.empty();
        }
        Held batch = chain.get(number - 1);
        long stampNs = recorded.of(number).orElseThrow().stampNs();
        return Optional.of(new StampedBatch(batch.header(), stampNs, batch.body()));
    }

    /** The stamp of a batch in the cut, once the lane is held up to the cut. */
    OptionalLong finalStampNs(int number) {
        return cut == null || chain.size() < cutHeight || number > cutHeight
                ? OptionalLong.empty()
                : OptionalLong.of(recorded.of(number).orElseThrow().stampNs());
    }

    /** The batches whose stamps have changed since they became firm. Few do, so the close need not look at the rest. */
    IntStream restamped() {
        return restamped.stream().filter(number -> number <= goal());
    }

    /** What the lane takes of its owner's room. Discarded rivals stay on disk, so they count too. */
    int weight() {
        return certifiedEntries
                + ShardLimits.ENTRIES_PER_BATCH * height()
                + recordsWeight
                + looseWeight
                + discardedWeight;
    }

    /** What it takes up to the highest certified batch that is held, once all below are held too. */
    int certifiedWeight() {
        return certifiedEntries
                + recordsWeight
                + ShardLimits.ENTRIES_PER_BATCH
                        * (certifiedAboveChain.isEmpty() ? chain.size() : certifiedAboveChain.lastKey());
    }

    /** Up to the highest certified batch that is held. */
    int certifiedEntries() {
        return certifiedEntries;
    }

    /** In all the batches that it has held, as is the next. */
    int bids() {
        return bids;
    }

    int withdrawals() {
        return withdrawals;
    }

    public int looseWeight() {
        return looseWeight;
    }

    private boolean isClaimed(BatchCertificate certificate) {
        int below = certificates.below(certificate.number());
        return claims.of(below + 1)
                .filter(claim -> claim.number() <= certificate.number())
                .isPresent();
    }

    private void record(Stamp stamp) {
        int firm = Math.min(chain.size(), recorded.height());
        boolean onlyExtends = stamp.number() > recorded.height()
                && recorded.of(recorded.height())
                        .filter(top -> top.stampNs() > stamp.stampNs())
                        .isEmpty();
        if (recorded.add(stamp) && !onlyExtends && recorded.below(stamp.number()) < firm) {
            restamped.set(recorded.below(stamp.number()) + 1, Math.min(stamp.number(), firm) + 1);
        }
    }

    /** A header can be certified too late for the cut, and its records then do not count. */
    private void forgetRecordsAboveCut() {
        restamped.set(1, cutHeight + 1);
        recorded.removeIf(_ -> true);
        Stream.concat(chain.stream(), certifiedAboveChain.values().stream())
                .filter(batch -> batch.number() <= cutHeight)
                .forEach(batch -> batch.header().records().forEach(recorded::add));
    }

    private Optional<Held> loose(BatchId batch) {
        for (Held held : loose.getOrDefault(batch.number(), List.of())) { if (held.id().equals(batch)) { return Optional.of(held); } }
return Optional.empty();
    }

    /** The certified digest in this place, if it is known. */
    private @Nullable Digest digest(int number) {
        return certified(number).map(held -> held.id().digest()).orElse(missing.get(number));
    }

    /** Marks the batch with this number and digest as certified, and with it every loose batch that it leads down to. */
    private void link(int top, Digest topDigest) {
        Digest digest = topDigest;
        for (int number = top; number >= 1; number--) {
            boolean known = certified(number).isPresent();
            Held found = takeLoose(number, known ? Digest.ZERO : digest);
            if (found == null) {
                if (!known) {
                    missing.put(number, digest);
                }
                break;
            }
            missing.remove(number);
            certifiedAboveChain.put(number, found);
            recordsWeight += found.recordsWeight();
            certifiedEntries = Math.max(certifiedEntries, found.header().end());
            if (cut == null || number <= cutHeight) {
                found.header().records().forEach(this::record);
            }
            digest = found.header().parent();
        }
        while (certifiedAboveChain.containsKey(chain.size() + 1)) {
            chain.add(certifiedAboveChain.pollFirstEntry().getValue());
        }
    }

    /** Takes all loose batches out of a place, and discards all but the one with this digest. */
    private @Nullable Held takeLoose(int number, Digest digest) {
        Held found = null;
        for (Held batch : Objects.requireNonNullElse(loose.remove(number), List.<Held>of())) {
            looseWeight -= batch.weight();
            if (found == null && batch.id().digest().equals(digest)) {
                found = batch;
            } else {
                discardedWeight += batch.weight();
                onDiscard.accept(batch);
            }
        }
        return found;
    }
}
