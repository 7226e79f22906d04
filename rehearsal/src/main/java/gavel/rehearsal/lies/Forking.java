package gavel.rehearsal.lies;

import gavel.core.host.Peer;
import gavel.core.message.LaneMessage;
import gavel.core.message.Message;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchCertificate;
import gavel.protocol.lane.CertificateBundle;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Stamp;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * Grows a tree where a lane should be, out of the entries that it overhears. It does not wait for certificates. Each
 * batch, vote and certificate is shown to some only, and often late, and aims and records are true or false by turns.
 */
final class Forking implements Deceit {
    private static final int MOST_BATCHES = 24;

    /** One auction's tree. */
    private final class Tree {
        final LaneId lane = new LaneId(forger.peer().validator(), Integer.MAX_VALUE - 8);
        final List<Batch> batches = new ArrayList<>();
        final VoteCounter votes = new VoteCounter(forger);
        final List<BatchCertificate> certificates = new ArrayList<>();
        final int forkPercent = List.of(0, 10, 40).get(random.nextInt(3));
        final int falsePercent = random.nextBoolean() ? 0 : 25;
        final int sharedPercent = random.nextInt(30, 100);

        /** If there are any, just enough voters for a certificate with this liar's vote. Only they see a batch at first. */
        final List<Peer> insiders = forger.shard().stream()
                .filter(peer -> !peer.equals(forger.peer()))
                .limit(random.nextBoolean() ? forger.cluster().quorum() - 1 : 0)
                .toList();

        /** At times so long that one can lose its disk, and recover from the rest, before the next has seen the batch. */
        final Duration betweenInsiders = Duration.ofMillis(random.nextBoolean() ? 0 : random.nextInt(100, 500));

        boolean growing;
    }

    private final Forger forger;
    private final RandomGenerator random;
    private final Map<Digest, Tree> trees = new HashMap<>();

    Forking(Forger forger) {
        this.forger = forger;
        this.random = forger.random();
    }

    @Override
    public void hear(Peer from, Message message) {
        if (!(message instanceof LaneMessage.Tick tick)
                || from.shard() != forger.peer().shard()) {
            return;
        }
        Tree tree = trees.computeIfAbsent(tick.auction(), _ -> new Tree());
        for (BatchCertificate certificate : tree.votes.count(tick, tree.lane::equals)) {
            tree.certificates.add(certificate);
            Message shown = new LaneMessage.Certified(
                    tick.auction(), CertificateBundle.of(List.of(certificate), List.of()), false);
            later(tree.insiders.isEmpty() && chance(70) ? 10 : 3000, () -> show(tree, shown));
        }
        tick.batch()
                .filter(batch -> !tree.growing
                        && batch.header().count() > 0
                        && batch.header().lane().boot() != tree.lane.boot())
                .filter(batch -> batch.matchesHeader(
                        forger.cluster(), batch.entries().tree().root()))
                .ifPresent(batch -> {
                    tree.growing = true;
                    grow(tree, tick.auction(), batch.entries().only(0), random.nextInt(1, 6));
                });
    }

    private void grow(Tree tree, Digest auction, Entries entry, int times) {
        if (times == 0 || tree.batches.size() == MOST_BATCHES) {
            tree.growing = times > 0;
            return;
        }
        int parent = tree.batches.size() - 1 - (chance(tree.forkPercent) ? random.nextInt(1, 4) : 0);
        Optional<Batch> below = parent < 0 ? Optional.empty() : Optional.of(tree.batches.get(parent));
        long aimNs = forger.host().wallNs()
                + Duration.ofMillis(random.nextInt(-50, 250)).toNanos();
        Batch batch = forger.extend(auction, tree.lane, below, entry, aimNs, records(tree, below));
        tree.batches.add(batch);
        later(120, () -> grow(tree, auction, entry, times - 1));
        if (tree.insiders.isEmpty()) {
            scatter(tree, batch);
        } else {
            for (int i = 0; i < tree.insiders.size(); i++) {
                List<Peer> insider = tree.insiders.subList(i, i + 1);
                forger.host()
                        .after(
                                tree.betweenInsiders.multipliedBy(i),
                                () -> forger.host().send(insider, forger.propose(batch)));
            }
            if (times == 1) {
                betray(tree, batch);
            }
        }
    }

    /** Offers everyone a rival of the top batch, and what lies below it, once the insiders may have forgotten. */
    private void betray(Tree tree, Batch top) {
        List<Batch> below = List.copyOf(tree.batches.subList(0, tree.batches.size() - 1));
        forger.keepOffering(forger.propose(forger.rival(top)));
        later(2000, () -> below.forEach(batch -> forger.broadcast(forger.propose(batch))));
    }

    private void scatter(Tree tree, Batch batch) {
        show(tree, forger.propose(batch));
        if (chance(tree.sharedPercent)) {
            show(tree, forger.voteFor(batch));
        }
        // In the hope of voters that have forgotten their votes by then.
        later(2000, () -> forger.broadcast(forger.propose(batch)));
        if (chance(30)) {
            later(1000, () -> show(tree, new LaneMessage.AskVotes(batch.header().auction(), List.of(batch.promise()))));
        }
    }

    private List<Stamp> records(Tree tree, Optional<Batch> below) {
        int highest = below.map(batch -> batch.header().number()).orElse(0);
        return tree.certificates.reversed().stream()
                .filter(certificate -> certificate.number() <= highest && chance(50))
                .limit(random.nextInt(3))
                .map(certificate -> new Stamp(
                        chance(tree.falsePercent) ? highest : certificate.number(),
                        certificate.stampNs()
                                + Duration.ofMillis(
                                                chance(tree.falsePercent)
                                                        ? random.nextInt(-3000, 3000)
                                                        : chance(50) ? 0 : random.nextInt(20))
                                        .toNanos()))
                .toList();
    }

    private void show(Tree tree, Message message) {
        List<Peer> peers = forger.shard();
        forger.host()
                .send(chance(tree.sharedPercent) ? peers : peers.subList(0, random.nextInt(1, peers.size())), message);
    }

    private void later(int mostMs, Runnable action) {
        forger.host().after(Duration.ofMillis(random.nextInt(mostMs)), action);
    }

    private boolean chance(int percent) {
        return random.nextInt(100) < percent;
    }
}
