package gavel.client.read;

import gavel.client.Client;
import gavel.client.Credential;
import gavel.client.Futures;
import gavel.client.Reader;
import gavel.client.ask.Inquiry;
import gavel.client.net.Call;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.api.Replies;
import gavel.protocol.api.Urls;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.StoredBatch;
import gavel.protocol.ledger.CertifiedCheckpoint;
import gavel.protocol.ledger.Checkpoint;
import gavel.protocol.ledger.Ended;
import gavel.protocol.log.Block;
import gavel.protocol.opening.ChunkId;
import gavel.protocol.opening.OpenedChunk;
import gavel.protocol.tally.ProvedPage;
import gavel.protocol.tally.Summary;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Reads what an audit needs of a settled auction. Every piece is checked as it arrives, and asked of another validator
 * if it fails, so no one validator can spoil an export.
 */
public final class AuditReader {
    private final Client client;
    private final Cluster cluster;

    public AuditReader(Client client) {
        this.client = client;
        this.cluster = client.cluster();
    }

    /** Where in the log the auction ended, by the word of 2q - n validators. It may lack curtailments. */
    public CompletableFuture<Ended> ended(Digest auction) {
        return askForEnd(auction).lasting(_ -> true).agreed();
    }

    /** The same, with every curtailment that has been confirmed. */
    public CompletableFuture<Ended> endedAndCurtailed(Digest auction) {
        return Endings.agreed(
                client,
                askForEnd(auction),
                _ -> true,
                ended -> Optional.of(auction).filter(_ -> ended.cancelled().isEmpty()),
                () -> askForEnd(auction));
    }

    private Inquiry<Ended> askForEnd(Digest auction) {
        return new Inquiry<>(client, 0, Call.get(Urls.end(auction)), reply -> reply.as(Ended.class));
    }

    /** {@code credential} is the exchange's, here and in every other method. */
    public CompletableFuture<CertifiedCheckpoint> checkpoint(long height, Credential credential) {
        return fetch(
                0,
                Call.get(Urls.checkpoint(height)),
                credential,
                CertifiedCheckpoint.class,
                found -> found.checkpoint().height() == height && found.verify(cluster));
    }

    /** One page of a verified checkpoint's snapshot. */
    public CompletableFuture<byte[]> page(Checkpoint checkpoint, int page, Credential credential) {
        Call call = Call.get(Urls.withEdition(Urls.snapshotPage(checkpoint.height(), page)));
        return Futures.map(
                fetch(
                        0,
                        call,
                        credential,
                        Replies.SnapshotPage.class,
                        found -> checkpoint.hasPage(page, found.bytes())),
                Replies.SnapshotPage::bytes);
    }

    /** One or more blocks from a height on. */
    public CompletableFuture<List<Block>> blocks(long from, long to, Credential credential) {
        Call call = Call.get(Urls.withEdition(Urls.BLOCKS + "?from=" + from + "&to=" + to));
        return Futures.map(
                fetch(0, call, credential, Replies.Blocks.class, run -> follow(run.blocks(), from, to)),
                Replies.Blocks::blocks);
    }

    /** The batch with this number and header digest, and some of those below it, highest first. */
    public CompletableFuture<List<StoredBatch>> batches(Digest auction, int shard, BatchId top, Credential credential) {
        Call call = Call.get(Urls.batches(auction, top.lane()) + "&number=" + top.number() + "&digest=" + top.digest());
        return Futures.map(
                fetch(shard, call, credential, Replies.Batches.class, run -> descend(run.batches(), top.digest())),
                Replies.Batches::batches);
    }

    /** The opening of a chunk whose ciphertexts the caller has. */
    public CompletableFuture<OpenedChunk> opening(
            Digest auction, int shard, ChunkId id, Credential credential, Predicate<OpenedChunk> isTrue) {
        return fetch(
                shard,
                Call.get(Urls.opening(auction, id)),
                credential,
                OpenedChunk.class,
                found -> found.id().equals(id) && isTrue.test(found));
    }

    /** Gives {@code sink} all of one shard's pages in order, bulletins included, a run at a time. */
    public CompletableFuture<Void> pages(
            Summary trusted, int shard, Listing listing, Credential credential, Consumer<List<ProvedPage>> sink) {
        int lots = listing.lots().size() * (shard == 0 && listing.isConfidential() ? 2 : 1);
        return new Revealed(client, trusted, credential).pages(shard, 0, lots - 1, sink);
    }

    private boolean follow(List<Block> blocks, long from, long to) {
        return !blocks.isEmpty()
                && blocks.getLast().height() <= to
                && IntStream.range(0, blocks.size())
                        .allMatch(i -> blocks.get(i).height() == from + i
                                && blocks.get(i).verify(cluster));
    }

    private boolean descend(List<StoredBatch> batches, Digest highest) {
        Digest due = highest;
        for (StoredBatch batch : batches) {
            if (!due.equals(batch.id().digest())
                    || !batch.matchesHeader(cluster, batch.entries().tree().root())) {
                return false;
            }
            due = batch.header().parent();
        }
        return !batches.isEmpty();
    }

    private <T> CompletableFuture<T> fetch(
            int shard, Call call, Credential credential, Class<T> type, Predicate<T> sound) {
        return credential.show(
                client,
                call,
                shown -> new Inquiry<>(client, shard, shown, reply -> {
                            T answer = reply.as(type);
                            return Reader.verified(answer, sound.test(answer));
                        })
                        .proven());
    }
}
