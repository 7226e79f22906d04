package gavel.core.opening;

import gavel.core.host.Self;
import gavel.core.lane.LaneStore;
import gavel.core.tally.Results;
import gavel.crypto.tdh2.Ciphertext;
import gavel.crypto.tdh2.KeyShare;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Rank;
import gavel.protocol.lane.StoredBatch;
import gavel.protocol.opening.ChunkId;
import gavel.protocol.opening.LotShares;
import gavel.protocol.opening.OpenedChunk;
import gavel.protocol.tally.Page;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * What anyone may fetch of an auction that this process has opened in full. It reads the store and does arithmetic, and
 * is safe from any thread.
 */
public final class Shares {
    private final Self self;
    private final KeyShare key;
    private final Results results;

    public Shares(Self self, KeyShare key, Results results) {
        this.self = self;
        this.key = key;
        this.results = results;
    }

    /** The proof of one chunk's opening, for an audit. */
    public Optional<OpenedChunk> evidence(Digest auction, ChunkId chunk) {
        return Tables.evidence(self.store(), auction, chunk);
    }

    /**
     * This validator's shares of one page of a lot's revealed set. The first page in shard 0 has the reserve too. Only
     * a revealed row leads to a ciphertext, so a refused bid gets no share here either. Nor does a barred one.
     */
    public Optional<LotShares> lot(Digest auction, int lot, int page) {
        return Tables.FINISHED
                .get(self.store(), auction)
                .flatMap(finished -> Gate.afterOpening(self, key, auction, finished))
                .flatMap(permit -> results.pages(auction, lot, page, lot, 1)
                        .flatMap(pages -> pages.stream().findFirst())
                        .flatMap(proved -> sealed(auction, proved.page()))
                        .map(asked -> new LotShares(asked, permit.provedShares(asked.check(self.cluster())))));
    }

    private Optional<LotShares.Sealed> sealed(Digest auction, Page page) {
        List<Entries> entries = new ArrayList<>();
        for (Page.Row row : page.rows()) {
            if (row.standing().counts()) {
                Optional<Entries> entry = entry(auction, row);
                if (entry.isEmpty()) {
                    return Optional.empty();
                }
                entries.add(entry.get());
            }
        }
        Optional<Ciphertext> reserve =
                page.number() == 0 ? Tables.reserve(self.store(), auction, page.lot()) : Optional.empty();
        return Optional.of(new LotShares.Sealed(auction, self.shard(), page.lot(), Entries.concat(entries), reserve));
    }

    /** A dishonest owner may have left several batches under one number, so the slot decides. */
    private Optional<Entries> entry(Digest auction, Page.Row row) {
        Rank rank = row.rank();
        return new LaneStore(self.store(), auction)
                .batches(rank.lane(), rank.batch()).stream()
                        .map(StoredBatch::entries)
                        .filter(entries -> rank.index() < entries.count()
                                && entries.slot(auction, self.shard(), rank.index())
                                        .equals(row.slot()))
                        .map(entries -> entries.only(rank.index()))
                        .findFirst();
    }
}
