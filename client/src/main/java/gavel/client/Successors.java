package gavel.client;

import gavel.protocol.Cluster;
import gavel.protocol.file.ClusterFile;
import gavel.protocol.file.DurableFiles;
import gavel.protocol.file.Presence;
import gavel.protocol.ledger.HandoverProof;
import gavel.wire.Wire;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * A cluster file's cluster, and those that have taken over from it. Each handover's proof is kept beside the file, so
 * that the cluster which signed it may retire. The file itself never changes, since old receipts verify against it.
 * For one thread at a time. Its methods block.
 */
public final class Successors {
    private static final int PATIENCE_S = 10;
    /** More than the largest roster takes. */
    private static final int MAX_PROOF_BYTES = 1 << 20;

    private final Path file;
    private final Consumer<String> tell;
    private final List<Cluster> known = new ArrayList<>();

    /**
     * Reads the file and checks the proofs beside it, which takes no validator.
     *
     * @param tell gets a sentence for each handover that is followed, and for each proof that cannot be read or kept
     */
    public Successors(Path file, Consumer<String> tell) {
        this.file = file;
        this.tell = tell;
        known.add(ClusterFile.read(file));
        for (Optional<Cluster> next = stored(); next.isPresent(); next = stored()) {
            follow(next.get());
        }
    }

    /** The file's cluster first. */
    public List<Cluster> known() {
        return List.copyOf(known);
    }

    /** Follows every handover, and returns access to the cluster that has the accounts now. */
    public Network connect() {
        while (true) {
            Network network = new Network(known.getLast());
            try (Client client = network.client()) {
                if (!advance(client)) {
                    return network;
                }
            }
            network.close();
        }
    }

    /**
     * Whether the client's cluster has handed over. If so, its successor is known from now on. A cluster that gives no
     * answer in ten seconds is taken to be current.
     */
    public boolean advance(Client client) {
        if (!client.cluster().id().equals(known.getLast().id())) {
            return true;
        }
        Optional<HandoverProof> proof;
        try {
            // Without a quorum it is taken to be current anyway, so there is nothing to wait for.
            proof = Futures.await(
                    client.reader().despite(new Doubt()).handover().orTimeout(PATIENCE_S, TimeUnit.SECONDS));
        } catch (ClusterException _) {
            return false;
        }
        proof.ifPresent(signed -> {
            Cluster next = signed.successor(known.getLast());
            keep(signed);
            follow(next);
        });
        return proof.isPresent();
    }

    private void follow(Cluster next) {
        tell.accept("Following a handover: cluster %s has handed over to cluster %s."
                .formatted(known.getLast().id(), next.id()));
        known.add(next);
    }

    private Optional<Cluster> stored() {
        Path path = proofFile();
        if (!Presence.exists(path)) {
            return Optional.empty();
        }
        try (InputStream in = Files.newInputStream(path)) {
            return Optional.of(Wire.decode(HandoverProof.class, in.readNBytes(MAX_PROOF_BYTES))
                    .successor(known.getLast()));
        } catch (IOException | IllegalArgumentException e) {
            tell.accept("%s proves no handover, and is ignored: %s.".formatted(path, e.getMessage()));
            return Optional.empty();
        }
    }

    private void keep(HandoverProof proof) {
        try {
            DurableFiles.write(proofFile(), Wire.encode(proof));
        } catch (UncheckedIOException | IllegalArgumentException _) {
            tell.accept("%s cannot be written, so get the new cluster file before the old cluster stops."
                    .formatted(proofFile()));
        }
    }

    private Path proofFile() {
        return file.resolveSibling(known.getLast().id() + ".handover");
    }
}
