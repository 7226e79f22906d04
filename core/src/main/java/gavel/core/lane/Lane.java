package gavel.core.lane;

import gavel.protocol.Cluster;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.SignedHeader;
import gavel.protocol.lane.StampedBatch;
import gavel.protocol.lane.Tip;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one process knows of one lane: its highest certificate, the batches it holds, and what it may have voted for
 * above them. Everything given to it has been verified.
 *
 * <p>A batch is first <i>loose</i>. It is <i>certified</i> once a certificate, the cut or a certified batch above it
 * names its digest, and joins the <i>chain</i> when all below it have.
 */
final class Lane {
    /** A batch in memory. Its certificate, the larger part of a small batch, stays on disk. */
    record Held(BatchHeader header, Digest digest, Digest below, Entries entries) {}

    /** A run of certified batches that are not held: from {@code number}, whose digest is known, down. */
    record Gap(int number, Digest digest, int lowest) {}

    private final Cluster cluster;
    private final LaneId id;
    private final List<Held> chain = new ArrayList<>();
    private final TreeMap<Integer, Held> certifiedAboveChain = new TreeMap<>();
    private final TreeMap<Integer, Digest> missing = new TreeMap<>();
    private final Map<Digest, Held> loose = new LinkedHashMap<>();
    private final Map<Digest, SignedHeader> promises = new LinkedHashMap<>();
    private @Nullable CertifiedHeader best;
    private boolean promisesOverflowed;
    private int height;
    private long bestStampNs;
    private boolean cut;
    private int cutHeight;
    private long cutStampNs;

    Lane(Cluster cluster, LaneId id) {
        this.cluster = cluster;
        this.id = id;
    }

    LaneId id() {
        return id;
    }

    Optional<CertifiedHeader> best() {
        return Optional.ofNullable(best);
    }

    /** The number of the highest certificate held, or 0. */
    int height() {
        return height;
    }

    /** How many entries are certified. */
    int entries() {
        return best == null ? 0 : best.header().end();
    }

    /** Whether a certificate is higher than the best, or as high and earlier. It need not be verified. */
    boolean improvedBy(CertifiedHeader offered) {
        int number = offered.header().number();
        return number > height || (number == height && offered.certificate().stampNs(cluster) < bestStampNs);
    }

    void certify(CertifiedHeader certified) {
        if (improvedBy(certified)) {
            Tip tip = certified.tip(cluster);
            best = certified;
            promisesOverflowed &= tip.number() == height;
            height = tip.number();
            bestStampNs = tip.stampNs();
            promises.values().removeIf(promise -> promise.header().number() <= height);
            link(height, tip.digest());
        }
    }

    /** Ends the lane where the logged cut does. */
    void cut(Optional<Tip> tip) {
        cut = true;
        tip.ifPresent(last -> {
            cutHeight = last.number();
            cutStampNs = last.stampNs();
            link(last.number(), last.digest());
        });
    }

    /** Whether this is the next batch, and no other may have had this process's vote in its place. */
    boolean mayVote(int number, Digest digest) {
        return number == height + 1 && promises.keySet().stream().allMatch(digest::equals);
    }

    /** Records what this process, in this boot or an earlier one, may have voted for. Two rule out any further vote. */
    boolean promise(SignedHeader signed) {
        Digest digest = signed.header().digest();
        if (signed.header().number() != height + 1 || promised(digest)) {
            return false;
        }
        if (promises.size() == 2) {
            promisesOverflowed = true;
            return false;
        }
        promises.put(digest, signed);
        return true;
    }

    /** The promised batches that are not held, unless the cut has made them moot. */
    List<BatchHeader> unheldPromises() {
        return promises.entrySet().stream()
                .filter(promise -> !cut && !holdsLoose(promise.getKey()))
                .map(promise -> promise.getValue().header())
                .toList();
    }

    /** Whether every batch up to this number that the cut could name is held, be its certificate known here or not. */
    boolean holdsAllThatMayCount(int number) {
        return held() >= Math.min(number, goal())
                && (cut
                        || number <= height
                        || (!promisesOverflowed && unheldPromises().isEmpty()));
    }

    Collection<SignedHeader> promises() {
        return promises.values();
    }

    boolean promised(Digest digest) {
        return promises.containsKey(digest);
    }

    boolean holdsLoose(Digest digest) {
        return loose.containsKey(digest);
    }

    /** Whether this batch is certified and not yet held. */
    boolean misses(int number, Digest digest) {
        return digest.equals(missing.get(number));
    }

    void hold(Batch batch, Digest digest) {
        int number = batch.header().number();
        Digest below = batch.previous().map(before -> before.header().digest()).orElse(Digest.ZERO);
        loose.put(digest, new Held(batch.header(), digest, below, batch.entries()));
        if (misses(number, digest)) {
            link(number, digest);
        }
    }

    /** The lowest gap below the end of the lane. */
    Optional<Gap> gap() {
        return Optional.ofNullable(missing.firstEntry())
                .filter(first -> chain.size() < goal())
                .map(first -> new Gap(first.getKey(), first.getValue(), chain.size() + 1));
    }

    /** The last batch that this process should come to hold. */
    int goal() {
        return cut ? cutHeight : height;
    }

    /** How many batches from the first on are held. */
    int held() {
        return chain.size();
    }

    Held batch(int number) {
        return chain.get(number - 1);
    }

    /** The header of a certified batch, if the batch is held. */
    Optional<BatchHeader> header(int number, Digest digest) {
        return Optional.ofNullable(number <= chain.size() ? batch(number) : certifiedAboveChain.get(number))
                .filter(held -> held.digest().equals(digest))
                .map(Held::header);
    }

    /** The batch, if it is held and certain to be in the cut. */
    Optional<StampedBatch> firm(int number) {
        OptionalLong stampNs = number <= chain.size() ? firmStampNs(number) : OptionalLong.empty();
        return stampNs.isEmpty()
                ? Optional.empty()
                : Optional.of(new StampedBatch(
                        batch(number).header(),
                        stampNs.getAsLong(),
                        batch(number).entries()));
    }

    /** The highest certified batch, if it is held. The cut may leave it out, or give it an earlier stamp. */
    Optional<StampedBatch> tip() {
        return height == 0 || chain.size() < height
                ? Optional.empty()
                : Optional.of(new StampedBatch(
                        batch(height).header(), bestStampNs, batch(height).entries()));
    }

    private OptionalLong firmStampNs(int number) {
        if (cut && number >= cutHeight) {
            return number == cutHeight ? OptionalLong.of(cutStampNs) : OptionalLong.empty();
        }
        if (number < chain.size()) {
            return OptionalLong.of(batch(number + 1).header().previous().stampNs());
        }
        return best != null && height == number + 1
                ? OptionalLong.of(best.header().previous().stampNs())
                : OptionalLong.empty();
    }

    /** Marks the batch with this number and digest as certified, and with it every loose batch that it leads down to. */
    private void link(int top, Digest topDigest) {
        Digest digest = topDigest;
        for (int number = top; number > chain.size() && !certifiedAboveChain.containsKey(number); number--) {
            Held held = loose.remove(digest);
            if (held == null) {
                missing.put(number, digest);
                break;
            }
            missing.remove(number);
            certifiedAboveChain.put(number, held);
            digest = held.below();
        }
        while (certifiedAboveChain.containsKey(chain.size() + 1)) {
            chain.add(certifiedAboveChain.pollFirstEntry().getValue());
        }
        loose.values().removeIf(held -> held.header().number() <= chain.size());
    }
}
