package gavel.protocol.opening;

import gavel.crypto.tdh2.Ciphertext;
import gavel.crypto.tdh2.ThresholdKey;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.CheckedBatch;
import gavel.wire.Digest;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;

/** A chunk's entries or reserves where they lie, unchecked. Any method may read the disk. Safe for any thread. */
public final class Run {
    private final Digest auction;
    private final int size;
    private final IntFunction<Optional<Envelope>> sealed;

    Run(Digest auction, int size, IntFunction<Optional<Envelope>> sealed) {
        this.auction = auction;
        this.size = size;
        this.sealed = sealed;
    }

    /** Given every lot's reserve. */
    public static Run ofReserves(Digest auction, ChunkId id, List<Ciphertext> reserves) {
        return new Run(
                auction,
                Math.min(id.end(), reserves.size()) - id.start(),
                position -> Envelope.reserve(auction, id.start() + position, reserves.get(id.start() + position)));
    }

    /** As much of the chunk as is among the lane's first {@code length} entries, which these batches have. */
    public static Run ofBids(Digest auction, ChunkId id, List<CheckedBatch> lane, int length) {
        int end = Math.min(id.end(), length);
        List<CheckedBatch> batches =
                lane.subList(indexHolding(lane, id.start()), indexHolding(lane, end - 1) + 1);
        List<CheckedBatch> filled = batches.stream().filter(checked -> checked.batch().header().count() > 0).toList();
int[] firsts = filled.stream().mapToInt(checked -> checked.batch().header().first()).toArray();
return new Run(auction, end - id.start(), position -> {
int found = Arrays.binarySearch(firsts, id.start() + position);
CheckedBatch checked = filled.get(found >= 0 ? found : -found - 2);
            BatchHeader header = checked.batch().header();
            int index = id.start() + position - header.first();
            return Envelope.bid(
                    auction,
                    header.shard(),
                    checked.batch().body().only(index),
                    0,
                    checked.wellSigned().get(index, index + 1));
        });
    }

    /** The one of these consecutive batches that has the entry at this place in the lane. */
    public static CheckedBatch holding(List<CheckedBatch> batches, int place) {
        return batches.get(indexHolding(batches, place));
    }

    public int size() {
        return size;
    }

    /** Checks the proofs at these positions. */
    public Chunk check(ThresholdKey key, int[] positions) {
        return Chunk.check(
                key, auction, Arrays.stream(positions).mapToObj(sealed).toList());
    }

    /** Empty where there is no ciphertext, or one with a bad signature. */
    Optional<Envelope> at(int position) {
        return sealed.apply(position);
    }

    private static int indexHolding(List<CheckedBatch> batches, int place) {
        int low = 0;
        for (int high = batches.size() - 1; low < high; ) {
            int middle = (low + high) >>> 1;
            if (batches.get(middle).batch().header().end() > place) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
