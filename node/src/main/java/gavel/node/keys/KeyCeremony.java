package gavel.node.keys;

import gavel.core.host.Peer;
import gavel.crypto.dkg.Ceremony;
import gavel.crypto.dkg.Outcome;
import gavel.crypto.dkg.Signed;
import gavel.crypto.dkg.Transcript;
import gavel.node.Node;
import gavel.node.NodeConfig;
import gavel.node.net.Site;
import gavel.node.peer.Network;
import gavel.node.store.DataFolder;
import gavel.protocol.Cluster;
import gavel.protocol.Roster;
import gavel.protocol.file.ClusterFile;
import gavel.protocol.file.Drafts;
import gavel.protocol.file.FileFormat;
import gavel.protocol.file.Presence;
import gavel.protocol.file.Vault;
import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.Tag;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Runs one validator's side of a key ceremony, on its first shard's peer port. It waits for late starters for as long
 * as it takes. Run again after a crash it goes on where it was, and run again after it has finished it gives the
 * transcript to any validator that missed the end.
 */
public final class KeyCeremony {
    static final Domain CONTEXT = new Domain("ceremony-context");
    static final FileFormat<Saved> SNAPSHOT = new FileFormat<>("ceremony", 1, Saved.class, true);
    private static final Duration REPEAT = Duration.ofSeconds(1);
    /** How long it stays, once it has nothing more to learn, for those who may not have heard. */
    private static final Duration LINGER = Duration.ofSeconds(20);

    private static final Duration AFTER_ABORT = Duration.ofSeconds(10);
    private static final Duration LAST_WORDS = Duration.ofMillis(200);
    private static final int MAX_STATEMENTS = 4;

    record Saved(Ceremony.Snapshot snapshot) {}

    public sealed interface Note {}

    @Tag(1)
    public record Said(List<Signed> statements) implements Note {}

    @Tag(2)
    public record Finished(Transcript transcript) implements Note {}

    /** A validator broke the rules. The message names it. */
    public static final class AbortedException extends IOException {
        private static final long serialVersionUID = 1;

        AbortedException(String message) {
            super(message);
        }
    }

    private final KeyFolder keys;
    private final Roster roster;
    private final Digest context;
    private final Path snapshotFile;
    private final Consumer<String> progress;
    private final List<Peer> others;
    /** Bounded by the inboxes, each of which queues one turn at a time. */
    private final BlockingQueue<Runnable> turns = new LinkedBlockingQueue<>();

    private final Set<Peer> finished = new HashSet<>();
    private final Network<Note> network;
    private Consumer<Signed> listener = _ -> {};
    private boolean unsaved;

    private KeyCeremony(NodeConfig config, Roster roster, int attempt, Consumer<String> progress) {
        this.keys = KeyFolder.open(config.keys());
        this.roster = roster;
        this.context = CONTEXT.hash(roster.id(), attempt);
        this.snapshotFile = keys.path().resolve("ceremony-" + context.toString().substring(0, 12) + ".json");
        this.progress = progress;
        Peer self = new Peer(keys.validatorIn(roster), 0);
        this.others = IntStream.rangeClosed(1, roster.members().size())
                .mapToObj(validator -> new Peer(validator, 0))
                .filter(peer -> !peer.equals(self))
                .toList();
        this.network = new Network<>(
                Note.class, new Site(roster, self, keys.tls(), context, config.listen()), turns::add, this::hear);
    }

    public static Cluster run(NodeConfig config, Roster roster, Consumer<String> progress)
            throws IOException, InterruptedException {
        return run(config, roster, 1, progress);
    }

    /**
     * Blocks until this validator has its share, the cluster file and its genesis.
     *
     * @param attempt the same for all validators, and one higher after an abort
     */
    public static Cluster run(NodeConfig config, Roster roster, int attempt, Consumer<String> progress)
            throws IOException, InterruptedException {
        if (config.shard() != 0) {
            throw new IllegalArgumentException("the ceremony runs with the config of shard 0, not " + config.shard());
        }
        KeyCeremony ceremony = new KeyCeremony(config, roster, attempt, progress);
        try (Network<Note> network = ceremony.network) {
            network.listen();
            Drafts.removeAbandoned(config.keys());
            Optional<KeyFolder.Share> earlier = ceremony.keys.shares().stream()
                    .filter(share -> share.transcript().roster().context().equals(ceremony.context))
                    .findFirst();
            ceremony.requireOwnFolder(
                    config.cluster(), earlier.map(share -> share.cluster().cluster()));
            KeyFolder.Share share = earlier.isPresent() ? earlier.get() : ceremony.makeShare();
            Files.deleteIfExists(ceremony.snapshotFile);
            Cluster cluster = new Cluster(roster, share.transcript().key());
            if (roster.epoch() > 1) {
                ceremony.keys.acceptSuccessor(roster.epoch(), cluster.id());
            }
            // One that is there may have addresses that were edited since the roster was made.
            if (!Presence.exists(config.cluster())) {
                ClusterFile.write(config.cluster(), cluster);
            }
            try {
                if (earlier.isPresent()) {
                    Node.genesisIfAllAgree(config, false);
                } else {
                    new DataFolder(config.data()).keepApart(cluster);
                    Node.genesis(config);
                }
            } finally {
                // The others may need its transcript, whatever is wrong with its disk.
                ceremony.linger(new Finished(share.transcript()));
            }
            return cluster;
        }
    }

    /** @param earlier the cluster that this very ceremony has made, if this validator has finished it before */
    private void requireOwnFolder(Path clusterFile, Optional<Cluster> earlier) {
        if (Presence.exists(clusterFile)) {
            if (!earlier.map(Cluster::id)
                    .equals(Optional.of(ClusterFile.read(clusterFile).id()))) {
                throw new IllegalArgumentException(clusterFile
                        + " is another ceremony's cluster file, or its key share is lost."
                        + " A new cluster needs a folder of its own, from 'gavel validator init'");
            }
        } else if (earlier.isPresent() && keys.hadGenesis(earlier.get(), 0)) {
            // The genesis follows the cluster file, so this is no repeat after a crash. Going on would pass the old key
            // off as a new one.
            throw new IllegalArgumentException(("this roster has already made cluster %s. For a new key, assemble the"
                            + " roster with --after, or give the next --attempt. To keep that cluster, copy its file to %s")
                    .formatted(earlier.get().id(), clusterFile));
        }
    }

    private KeyFolder.Share makeShare() throws IOException, InterruptedException {
        Ceremony ceremony = startOrResume();
        listener = statement -> unsaved |= ceremony.receive(statement);
        unsaved = true;
        int said = 0;
        long repeatAtNs = System.nanoTime() + REPEAT.toNanos();
        String reported = "";
        while (true) {
            Outcome outcome = ceremony.outcome();
            if (outcome instanceof Outcome.Done(Transcript transcript, var secret)) {
                var share =
                        new KeyFolder.Share(ClusterFile.of(new Cluster(roster, transcript.key())), transcript, secret);
                keys.add(share);
                listener = _ -> {};
                return share;
            }
            boolean overdue = System.nanoTime() - repeatAtNs >= 0;
            if (ceremony.outbox().size() > said || overdue) {
                // Saying something and then forgetting it would look like saying two things.
                if (unsaved) {
                    Vault.replace(SNAPSHOT, snapshotFile, new Saved(ceremony.snapshot()));
                    unsaved = false;
                }
                said = ceremony.outbox().size();
                repeatAtNs = System.nanoTime() + REPEAT.toNanos();
                tell(new Said(ceremony.outbox()));
            }
            if (outcome instanceof Outcome.Aborted aborted) {
                announceAbort(ceremony);
                if (ceremony.outcome() instanceof Outcome.Done) {
                    continue;
                }
                throw abort(aborted);
            }
            if (overdue && outcome instanceof Outcome.Waiting(List<Integer> missing)) {
                String waiting =
                        "waiting for " + missing.stream().map(this::describe).collect(Collectors.joining(", "));
                if (!waiting.equals(reported)) {
                    progress.accept(waiting);
                }
                reported = waiting;
            }
            listenUntil(repeatAtNs);
        }
    }

    private Ceremony startOrResume() {
        if (Presence.exists(snapshotFile)) {
            return Ceremony.resume(Vault.read(SNAPSHOT, snapshotFile).snapshot(), keys.signingKey());
        }
        var identities = roster.members().stream().map(Roster.Member::identity).toList();
        return Ceremony.start(
                new gavel.crypto.dkg.Roster(context, roster.threshold(), identities),
                keys.signingKey(),
                new SecureRandom());
    }

    /** It listens meanwhile: if anyone has finished, the key is in use, and this validator must keep its share. */
    private void announceAbort(Ceremony ceremony) throws InterruptedException {
        repeatUntil(new Said(ceremony.outbox()), AFTER_ABORT, () -> ceremony.outcome() instanceof Outcome.Done);
    }

    private AbortedException abort(Outcome.Aborted aborted) {
        String culprit =
                aborted.culprit() >= 1 && aborted.culprit() <= roster.members().size()
                        ? " (the accused is " + roster.member(aborted.culprit()).name() + ")"
                        : "";
        return new AbortedException("the ceremony is aborted: " + aborted.describe() + culprit
                + ". Once the cause is dealt with, all must start again with the next --attempt");
    }

    private void linger(Finished note) throws InterruptedException {
        repeatUntil(note, LINGER, () -> finished.containsAll(others));
        tell(note);
        Thread.sleep(LAST_WORDS);
        others.stream()
                .filter(peer -> !finished.contains(peer))
                .forEach(peer -> progress.accept(roster.member(peer.validator()).name()
                        + " has not said that it has finished. If it is still waiting, run this again"));
    }

    private void repeatUntil(Note note, Duration atMost, BooleanSupplier enough) throws InterruptedException {
        long endNs = System.nanoTime() + atMost.toNanos();
        long repeatAtNs = System.nanoTime();
        while (!enough.getAsBoolean() && System.nanoTime() - endNs < 0) {
            if (System.nanoTime() - repeatAtNs >= 0) {
                tell(note);
                repeatAtNs = System.nanoTime() + REPEAT.toNanos();
            }
            listenUntil(repeatAtNs);
        }
    }

    private void tell(Note note) {
        network.send(others, note, false);
        network.flush();
    }

    private void listenUntil(long deadlineNs) throws InterruptedException {
        Runnable turn = turns.poll(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS);
        if (turn != null) {
            turn.run();
        }
    }

    private void hear(Peer from, Note note) {
        switch (note) {
            case Said(List<Signed> statements) ->
                statements.stream().limit(MAX_STATEMENTS).forEach(listener);
            case Finished(Transcript transcript) -> {
                finished.add(from);
                int count = Math.min(
                        transcript.signatures().size(), roster.members().size());
                for (int validator = 1; validator <= count; validator++) {
                    listener.accept(new Signed(
                            validator,
                            transcript.confirmed(),
                            transcript.signatures().get(validator - 1)));
                }
            }
        }
    }

    private String describe(int validator) {
        return roster.member(validator).name()
                + network.problem(new Peer(validator, 0))
                        .map(problem -> " (" + problem + ")")
                        .orElse("");
    }
}
