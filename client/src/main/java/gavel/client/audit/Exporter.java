package gavel.client.audit;

import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Credential;
import gavel.client.Futures;
import gavel.client.Placements;
import gavel.client.read.AuditReader;
import gavel.crypto.tdh2.Ciphertext;
import gavel.protocol.Cluster;
import gavel.protocol.api.Pass;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.BatchV1;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.StampedBatch;
import gavel.protocol.lane.StoredBatch;
import gavel.protocol.lane.Tip;
import gavel.protocol.ledger.CertifiedCheckpoint;
import gavel.protocol.ledger.Ended;
import gavel.protocol.ledger.Snapshot;
import gavel.protocol.log.History;
import gavel.protocol.opening.ChunkId;
import gavel.protocol.opening.HeadTable;
import gavel.protocol.opening.Heads;
import gavel.protocol.opening.OpenedChunk;
import gavel.protocol.opening.Run;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.tally.ProvedPage;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Copies a settled auction from a running cluster into a folder, verifying each piece. */
public final class Exporter {
    private static final Certificate IN_THE_LOG = new Certificate(List.of());

    /** Each works on one reply and then waits for the next, so there are a few more than processors. */
    private static final int THREADS = Runtime.getRuntime().availableProcessors() + 4;

    private final Cluster cluster;
    private final Placements placements;
    private final AuditReader archive;
    private final Credential credential;
    private final Export export;
    private final Progress progress;
    private final Executor threads;

    private Exporter(Client client, Credential credential, Export export, Progress progress, Executor threads) {
        this.cluster = client.cluster();
        this.placements = client.placements();
        this.archive = client.auditReader();
        this.credential = credential;
        this.export = export;
        this.progress = progress;
        this.threads = threads;
    }

    /**
     * Blocks until the export is whole. It throws ClusterException, perhaps as the cause of a CompletionException, if
     * the auction is not settled or no validator gives some piece.
     *
     * @param credential the exchange's. A given pass must be fresh at the start, and then lasts for {@link Pass#EXPORT_LIFE}
     */
    public static Export.Manifest export(
            Client client, Digest auction, Credential credential, Export export, Progress progress) {
        try (ExecutorService threads = Executors.newFixedThreadPool(THREADS)) {
            return new Exporter(client, credential, export, progress, threads).copy(auction);
        } catch (Fault fault) {
            throw new ClusterException(
                    true,
                    "a quorum signed something that is wrong: "
                            + fault.finding().detail());
        }
    }

    private Export.Manifest copy(Digest auction) {
        Ended ended = archive.endedAndCurtailed(auction).join();
        if (ended.cancelled().isPresent()) {
            throw new ClusterException(
                    true,
                    ended.name() + " was cancelled, so its bids stay sealed: "
                            + ended.cancelled().get());
        }
        // The log comes first, since a pass reads it only while it is fresh.
        if (!ended.capacity().curtailedAt().isEmpty()) {
            export.write(
                    Export.CURTAILMENTS,
                    each(
                            ended.capacity().curtailedAt(),
                            height -> archive.blocks(height, height, credential)
                                    .join()
                                    .getFirst()));
        }
        LogReader log = new LogReader(archive, credential);
        History history = log.extend(beforeListing(auction, ended.base(), log), ended.endedAt(), progress);
        Settled day = Settled.replay(cluster, history, auction);
        export.write(Export.LOG, List.of(history));
        List<Ciphertext> reserves = day.auction().reserves();
        export.write(
                Export.RESERVES,
                openings(
                        auction,
                        0,
                        Heads.NONE,
                        ChunkId.covering(Optional.empty(), reserves.size()),
                        id -> Run.ofReserves(auction, id, reserves),
                        Progress.NONE));
        // The log has proved it, and the client may lack its shards' addresses.
        placements.recall(day.cluster().placement());
        for (int shard = 0; shard < day.cluster().shards(); shard++) {
            copyShard(day, shard);
        }
        export.write(Export.BALANCES, balances(day).stream().toList());
        Export.Manifest manifest = new Export.Manifest(
                cluster.id(),
                auction,
                ended.name(),
                day.stretch().ledger().rules().field(),
                Optional.of(ended.capacity().curtailedAt().size()));
        export.write(manifest);
        return manifest;
    }

    /**
     * The checkpoint at this height, or an earlier one if it has the auction already. A checkpoint holds the reserves
     * without the exchange's signature, and any cuts without their reports, so a quorum could put others there.
     */
    private History beforeListing(Digest auction, long height, LogReader log) {
        History start = log.startAt(height);
        if (height == 0) {
            return start;
        }
        Snapshot snapshot = LogReader.snapshot(start.pages());
        return snapshot.open().stream()
                .filter(open -> open.id().equals(auction))
                .findFirst()
                .map(open -> snapshot.ended().stream()
                        .mapToLong(Ended::base)
                        .filter(earlier -> earlier < Math.min(open.listedAt(), height))
                        .max()
                        .orElse(0))
                .map(earlier -> beforeListing(auction, earlier, log))
                .orElse(start);
    }

    /**
     * There is no checkpoint if the settlement let another auction close, and one may never have been signed if the
     * validators stopped just then. The audit says so when it is absent, and can check all else without it. A refused pass
     * says nothing about the checkpoint, so it ends the export.
     */
    private Optional<CertifiedCheckpoint> balances(Settled day) {
        try {
            return day.after().map(due -> Futures.join(archive.checkpoint(due.height(), credential)));
        } catch (ClusterException e) {
            if (e.isAboutPass()) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private void copyShard(Settled day, int shard) {
        progress.begin(
                day.task("batches", shard),
                day.cut(shard).stream().mapToLong(Tip::number).sum());
        List<List<StampedBatch>> lanes = each(day.cut(shard), tip -> copyLane(day, shard, tip));
        progress.begin(
                day.task("shares", shard),
                lanes.stream().mapToLong(lane -> chunks(lane).size()).sum());
        List<List<CheckedBatch>> checked =
                lanes.stream().map(lane -> Lane.check(lane, Progress.NONE)).toList();
        Heads heads = HeadTable.of(checked, day.auction().barredIn(shard)).finalHeads();
        for (List<CheckedBatch> lane : checked) {
            LaneId id = lane.getFirst().batch().header().lane();
            int length = heads.length(id);
            export.write(
                    Export.keys(shard, id),
                    openings(
                            day.id(),
                            shard,
                            heads,
                            ChunkId.covering(Optional.of(id), length),
                            chunk -> Run.ofBids(day.id(), chunk, lane, length),
                            progress));
        }
        int lots = day.result().lots().size();
        progress.begin(day.task("rows", shard), lots);
        List<ProvedPage> pages = new ArrayList<>();
        archive.pages(day.summary(), shard, day.auction().listing(), credential, run -> {
                    pages.addAll(run);
                    progress.step(run.stream()
                            .filter(page -> page.page().endsLot() && page.page().lot() < lots)
                            .count());
                })
                .join();
        export.write(Export.rows(shard), pages);
    }

    private List<StampedBatch> copyLane(Settled day, int shard, Tip tip) {
        List<StoredBatch> downward = new ArrayList<>();
        while (downward.size() < tip.number()) {
            Digest digest = downward.isEmpty()
                    ? tip.digest()
                    : downward.getLast().header().parent();
            List<StoredBatch> run = archive.batches(
                            day.id(),
                            shard,
                            new BatchId(tip.lane(), tip.number() - downward.size(), digest),
                            credential)
                    .join();
            downward.addAll(run);
            progress.step(run.size());
        }
        List<StoredBatch> batches = downward.reversed();
        List<BatchHeader> headers = batches.stream().map(StoredBatch::header).toList();
        if (batches.getLast() instanceof BatchV1 last) {
            List<CertifiedHeader> links = new ArrayList<>();
            batches.forEach(batch -> ((BatchV1) batch).previous().ifPresent(links::add));
            links.add(new CertifiedHeader(last.signed(), IN_THE_LOG));
            export.write(Export.batchesV1(shard, tip.lane()), links);
        } else {
            export.write(Export.headers(shard, tip.lane()), headers);
        }
        export.write(
                Export.entries(shard, tip.lane()),
                Entries.concat(batches.stream().map(StoredBatch::entries).toList())
                        .bytes());
        long[] stampsNs = day.stampsNs(shard, tip.lane(), headers);
        return IntStream.range(0, batches.size())
                .mapToObj(i -> new StampedBatch(
                        headers.get(i), stampsNs[i], batches.get(i).entries()))
                .toList();
    }

    private static List<ChunkId> chunks(List<StampedBatch> lane) {
        BatchHeader last = lane.getLast().header();
        return ChunkId.covering(Optional.of(last.lane()), last.end());
    }

    private List<OpenedChunk> openings(
            Digest auction, int shard, Heads heads, List<ChunkId> ids, Function<ChunkId, Run> run, Progress counted) {
        return each(ids, id -> {
            OpenedChunk opened = archive.opening(
                            auction,
                            shard,
                            id,
                            credential,
                            found -> found.open(cluster.key(), run.apply(id), heads)
                                    .isPresent())
                    .join();
            counted.step(1);
            return opened;
        });
    }

    /** On threads of its own: the common pool verifies the replies that these wait for. */
    private <T, R> List<R> each(List<T> items, Function<T, R> work) {
        return Futures.all(items.stream()
                        .map(item -> CompletableFuture.supplyAsync(() -> work.apply(item), threads))
                        .toList())
                .join();
    }
}
