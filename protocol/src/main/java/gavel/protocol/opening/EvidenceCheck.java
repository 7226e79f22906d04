package gavel.protocol.opening;

import gavel.crypto.sign.VerifyingKey;
import gavel.crypto.tdh2.Ciphertext;
import gavel.crypto.tdh2.ThresholdKey;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.wire.Digest;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Opens a shard's cut from the validators' evidence, trusting none of it. Lanes may be checked side by side. Each check
 * throws an {@link IllegalArgumentException} that names the first chunk whose evidence is missing or false.
 */
public final class EvidenceCheck {
    private final ThresholdKey key;
    private final Digest auction;
    private final Heads heads;
    private final List<Ciphertext> reserves;
    private final Unwinding unwinding;

    /** It takes every lane's batches, from number 1 to the cut */
    public EvidenceCheck(
            ThresholdKey key,
            Digest auction,
            Collection<List<CheckedBatch>> lanes,
            Predicate<VerifyingKey> isBarred,
            List<Ciphertext> reserves) {
        this.key = key;
        this.auction = auction;
        this.reserves = reserves;
        this.unwinding = new Unwinding(HeadTable.of(lanes, isBarred), reserves.size());
        this.heads = unwinding.heads();
    }

    public void reserves(List<OpenedChunk> evidence) {
        check(
                ChunkId.covering(Optional.empty(), reserves.size()),
                id -> Run.ofReserves(auction, id, reserves),
                evidence);
    }

    public void lane(LaneId lane, List<CheckedBatch> batches, List<OpenedChunk> evidence) {
        int length = heads.length(lane);
        check(ChunkId.covering(Optional.of(lane), length), id -> Run.ofBids(auction, id, batches, length), evidence);
    }

    /** Once every lane has passed. */
    public Opened opened() {
        return unwinding.opened();
    }

    private void check(List<ChunkId> ids, Function<ChunkId, Run> run, List<OpenedChunk> evidence) {
        Map<ChunkId, OpenedChunk> byId =
                evidence.stream().collect(Collectors.toMap(OpenedChunk::id, Function.identity(), (first, _) -> first));
        Set<ChunkId> proved = ConcurrentHashMap.newKeySet();
        ids.parallelStream()
                .forEach(id -> Optional.ofNullable(byId.get(id))
                        .flatMap(chunk -> chunk.open(key, run.apply(id), heads))
                        .ifPresent(opened -> {
                            unwinding.follow(Map.of(id, opened));
                            proved.add(id);
                        }));
        for (ChunkId id : ids) {
            if (!proved.contains(id)) {
                throw new IllegalArgumentException("the opening of " + id + " " + problem(byId.get(id)));
            }
        }
    }

    private String problem(@Nullable OpenedChunk refused) {
        if (refused == null) {
            return "is missing";
        }
        Places skipped = refused.combination().skips();
        if (!heads.needless(refused.id()).hasAll(skipped)) {
            return "leaves a bid sealed that has to be opened";
        }
        return heads.allow(refused.id(), skipped)
                ? "is not proved by its shares"
                : "has shares of a bid that must get none";
    }
}
