package gavel.core.lane;

import gavel.core.Store;
import gavel.core.Table;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.SignedHeader;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** One auction's lanes on disk. A stored batch is also the record of a vote for it. Reads are safe from any thread. */
public record LaneStore(Store store, Digest auction) {
    public static final Table<Batch> BATCHES = new Table<>("batch", Batch.class);

    /** Certificates and votes in flight that recovery took from other validators. */
    public static final Table<CertifiedHeader> TIPS = new Table<>("tip", CertifiedHeader.class);

    public static final Table<SignedHeader> PROMISES = new Table<>("promise", SignedHeader.class);

    /** Roughly what a batch's header and certificate take. */
    private static final int BATCH_OVERHEAD_BYTES = 2048;

    public Optional<Batch> batch(LaneId lane, int number, Digest digest) {
        return BATCHES.get(store, auction, lane, number, digest);
    }

    /** The named batch and those below it, highest first, until {@code lowest}, a gap or about {@code maxBytes}. */
    public List<Batch> descend(LaneId lane, int number, Digest digest, int lowest, int maxBytes) {
        List<Batch> batches = new ArrayList<>();
        Optional<Batch> next = batch(lane, number, digest);
        for (long bytes = 0; next.isPresent(); ) {
            Batch batch = next.get();
            batches.add(batch);
            bytes += batch.entries().bytes().length + BATCH_OVERHEAD_BYTES;
            if (batch.header().number() <= lowest || bytes >= maxBytes) {
                break;
            }
            next = batch.previous()
                    .map(CertifiedHeader::header)
                    .flatMap(below -> batch(lane, below.number(), below.digest()));
        }
        return batches;
    }

    void put(Batch batch, Digest digest) {
        BatchHeader header = batch.header();
        BATCHES.put(store, batch, auction, header.lane(), header.number(), digest);
    }

    void put(CertifiedHeader tip) {
        TIPS.put(store, tip, auction, tip.header().lane());
    }

    void put(SignedHeader promise) {
        PROMISES.put(store, promise, auction, promise.header().digest());
    }

    /** Visits each lane's batches in order of number, then the tips, then the promises. */
    void load(Consumer<Batch> batches, Consumer<CertifiedHeader> tips, Consumer<SignedHeader> promises) {
        BATCHES.scan(store, batches, auction);
        TIPS.scan(store, tips, auction);
        PROMISES.scan(store, promises, auction);
    }
}
