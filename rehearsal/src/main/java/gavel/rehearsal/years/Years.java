package gavel.rehearsal.years;

import gavel.client.Client;
import gavel.client.Credential;
import gavel.client.Network;
import gavel.client.audit.Audit;
import gavel.client.audit.Export;
import gavel.client.audit.Exporter;
import gavel.client.audit.Progress;
import gavel.client.exchange.Handover;
import gavel.core.host.Peer;
import gavel.crypto.sign.SigningKey;
import gavel.node.Maintenance;
import gavel.protocol.api.Balance;
import gavel.protocol.ledger.Ended;
import gavel.rehearsal.cluster.Addresses;
import gavel.rehearsal.cluster.ClusterFolder;
import gavel.rehearsal.cluster.ScratchFolder;
import gavel.rehearsal.cluster.TendedCluster;
import gavel.wire.Digest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A cluster's life in minutes: an auction a day, every disk replaced, the old auctions archived and brought back, and
 * a handover to a cluster with another number of shards. It throws at the first thing that is lost or differs.
 */
public final class Years {
    private static final int DAYS_PER_SAMPLE = 10;

    /** Longer than a settled auction stays in memory. */
    private static final Duration REST = Duration.ofSeconds(11);

    /** Never restarted before the last day, so that its heap shows what the days leave behind. */
    private static final Peer STEADY = new Peer(1, 0);

    private static final Peer RESTARTED = new Peer(2, 0);

    public record Plan(int validators, int threshold, int shards, int nextShards, int days, int bidsPerDay) {
        public Plan {
            if (days < 2 || bidsPerDay < 1 || threshold >= validators) {
                throw new IllegalArgumentException("it takes two days, a bid a day, and a validator to spare");
            }
        }
    }

    public record Sample(int day, long liveHeapBytes, TendedCluster.Start restart) {}

    /**
     * What was measured over the whole run.
     *
     * @param emptyDisks one for each process, in the order replaced
     */
    public record Figures(List<Sample> samples, List<TendedCluster.Start> emptyDisks) {}

    private final Plan plan;
    private final Path dir;
    private final TendedCluster cluster;
    private final Client client;
    private final SigningKey exchange;
    private final Trading trading;
    private final Consumer<String> note;
    private final List<Digest> auctions = new ArrayList<>();

    private Years(Plan plan, Path dir, TendedCluster cluster, Client client, Consumer<String> note) {
        this.plan = plan;
        this.dir = dir;
        this.cluster = cluster;
        this.client = client;
        this.exchange = cluster.folder().exchange();
        this.trading = new Trading(exchange, plan.bidsPerDay());
        this.note = note;
    }

    public static Figures run(Plan plan, Path scratch, Consumer<String> note) throws IOException, InterruptedException {
        try (ScratchFolder work = new ScratchFolder(scratch)) {
            ClusterFolder folder = ClusterFolder.create(
                    work.dir().resolve("first"),
                    plan.validators(),
                    plan.threshold(),
                    plan.shards(),
                    Addresses.loopback());
            try (TendedCluster cluster = new TendedCluster(folder, room(plan));
                    Network network = new Network(folder.cluster())) {
                return new Years(plan, work.dir(), cluster, network.client(), note).live();
            }
        }
    }

    /** The days are so short that several are in memory at once. */
    private static long room(Plan plan) {
        return 4L * plan.bidsPerDay();
    }

    private Figures live() throws IOException, InterruptedException {
        List<Sample> samples = trade();
        List<Reading> firstDay = Reading.ofAllLots(client, auctions.getFirst());
        List<TendedCluster.Start> emptyDisks = new ArrayList<>();
        for (Peer peer : cluster.peers()) {
            emptyDisks.add(replaceDisk(peer));
            note.accept("Replaced the disk of " + peer + ".");
        }
        for (Digest auction : auctions) {
            audit(auction);
        }
        requireSame(firstDay, Reading.ofAllLots(client, auctions.getFirst()), "the first day after the new disks");
        note.accept("Every day was exported from the new disks, and passed its audit.");
        archiveAndBringBack();
        handOver(firstDay);
        return new Figures(samples, emptyDisks);
    }

    private List<Sample> trade() throws IOException, InterruptedException {
        trading.openAccounts(client);
        List<Sample> samples = new ArrayList<>();
        for (int day = 1; day <= plan.days(); day++) {
            auctions.add(trading.holdAuction(client, "day-" + day));
            if (day % DAYS_PER_SAMPLE == 0 || day == plan.days()) {
                Thread.sleep(REST);
                cluster.kill(RESTARTED);
                TendedCluster.Start restart = cluster.start(RESTARTED);
                samples.add(new Sample(day, cluster.liveHeapBytes(STEADY), restart));
                note.accept("Day " + day + " has settled.");
            }
        }
        return samples;
    }

    private TendedCluster.Start replaceDisk(Peer peer) throws IOException, InterruptedException {
        cluster.kill(peer);
        cluster.wipe(peer);
        return cluster.start(peer);
    }

    /** Only the process with a new disk takes its file back, so the export can come from no other. */
    private void archiveAndBringBack() throws IOException, InterruptedException {
        Path shelf = Files.createDirectories(dir.resolve("archive"));
        List<Path> firstDays = new ArrayList<>();
        for (Peer peer : cluster.peers()) {
            cluster.kill(peer);
            try (Maintenance store = cluster.maintain(peer)) {
                List<Ended> all = store.archivable();
                for (Ended old : all.subList(0, all.size() - 1)) {
                    Path file = store.archive(old, shelf);
                    if (peer.validator() == STEADY.validator() && old.id().equals(auctions.getFirst())) {
                        firstDays.add(file);
                    }
                }
            }
            cluster.start(peer);
        }
        for (int shard = 0; shard < plan.shards(); shard++) {
            Peer peer = new Peer(STEADY.validator(), shard);
            replaceDisk(peer);
            cluster.kill(peer);
            try (Maintenance store = cluster.maintain(peer)) {
                store.restore(firstDays.get(shard));
            }
            cluster.start(peer);
        }
        audit(auctions.getFirst());
        note.accept("All days but the last were archived. The first came back to a new disk, and passed its audit.");
    }

    private void handOver(List<Reading> firstDay) throws IOException, InterruptedException {
        ClusterFolder folder = cluster.folder().successor(dir.resolve("next"), plan.nextShards(), Addresses.loopback());
        try (TendedCluster next = new TendedCluster(folder, room(plan));
                Network network = new Network(folder.cluster())) {
            Client heir = network.client();
            List<Balance> before = balances(client, Optional.of(auctions.getLast()));
            cluster.folder().accept(folder.cluster());
            Trading.accept(new Handover(client, exchange, heir, exchange).run());
            Digest empty = new Trading(exchange, 0).holdAuction(heir, "no-bids");
            requireSame(before, balances(heir, Optional.of(empty)), "the balances after the handover");
            Digest auction = trading.holdAuction(heir, "day-1-again");
            next.awaitAll();
            requireSame(firstDay, Reading.ofAllLots(heir, auction), "the same bids in other shards");
            audit(heir, auction);
            tradeOnBareQuorums(next, heir);
            audit(heir, new Postponement(heir, exchange).hold(), Postponement.ROWS);
            note.accept("A key was changed, and an auction cancelled and listed again. It passed its audit.");
            // The old validators ask the new ones whether the exchange's key may still read.
            audit(auctions.getLast());
        }
        note.accept(
                "After the handover the balances and the same bids read the same, and an old day passed its audit.");
    }

    /** Each shard loses all the processes that it can spare, and of other validators than the shard before it. */
    private void tradeOnBareQuorums(TendedCluster next, Client heir) throws IOException, InterruptedException {
        int spare = plan.validators() - plan.threshold();
        for (int dead = 0; dead < spare * plan.nextShards(); dead++) {
            next.kill(new Peer(dead % plan.validators() + 1, dead / spare));
        }
        audit(heir, trading.holdAuction(heir, "bare-quorums"));
        note.accept("With other validators' processes dead in each shard, a day settled and passed its audit.");
    }

    private List<Balance> balances(Client of, Optional<Digest> after) {
        List<Balance> all = of.reader().balances(exchange, after).join();
        requireSame(Trading.ACCOUNTS, all.size(), "the number of balances");
        return all.stream().sorted(Comparator.comparing(Balance::account)).toList();
    }

    private void audit(Digest auction) throws IOException {
        audit(client, auction);
    }

    private void audit(Client of, Digest auction) throws IOException {
        audit(of, auction, plan.bidsPerDay());
    }

    private void audit(Client of, Digest auction, long expectedRows) throws IOException {
        Export export = new Export(Files.createTempDirectory(dir, "export"));
        Exporter.export(of, auction, new Credential.Key(exchange), export, Progress.NONE);
        Audit audit = Audit.of(of.cluster(), export, Progress.NONE);
        requireSame(List.of(), audit.findings(), "the findings of " + audit.name());
        long rows = audit.totals().orElseThrow().rows().values().stream()
                .mapToLong(Long::longValue)
                .sum();
        requireSame(expectedRows, rows, "the rows of " + audit.name());
    }

    static <T> void requireSame(T expected, T found, String what) {
        if (!expected.equals(found)) {
            throw new IllegalStateException("%s: expected %.300s and found %.300s".formatted(what, expected, found));
        }
    }
}
