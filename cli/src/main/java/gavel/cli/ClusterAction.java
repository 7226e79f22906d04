package gavel.cli;

import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Doubt;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.Successors;
import gavel.client.trader.NothingSent;
import gavel.protocol.Cluster;
import gavel.wire.Digest;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;

/**
 * A command that talks to the cluster. If it fails at one that has handed over, and which therefore took nothing from
 * it, it runs again at the successor. So a command that succeeds pays nothing for following handovers.
 *
 * <p>Its reads fail without a quorum, unless they are given its {@link #doubt}. Once that is raised it cannot succeed.
 */
public abstract class ClusterAction extends Action {
    private static final String OUT_OF_DATE = "This may be out of date: no quorum has confirmed what it rests on.";

    @Mixin
    private ClusterOption cluster;

    private @Nullable Successors successors;
    private Doubt doubt = new Doubt();
    private boolean refusalIsInDoubt;
    private Optional<BooleanSupplier> choiceHolds = Optional.empty();

    protected abstract Exit run(Client client) throws Exception;

    /** False for a command that is about the very cluster that the file names. */
    protected boolean followsHandovers() {
        return true;
    }

    /** The client for this command. */
    protected Client client(Network network) {
        return network.client();
    }

    @Override
    protected Exit run() throws Exception {
        if (!followsHandovers()) {
            return runAtLatest(List.of(cluster.read()));
        }
        successors = cluster.successors(this::note);
        while (true) {
            List<Cluster> known = successors.known();
            Client client = client(untilTheEnd(new Network(known.getLast())));
            try {
                return runOnce(client);
            } catch (Failure | ClusterException | IllegalArgumentException e) {
                if (!mayComeFromHandover(e) || !advance(client)) {
                    return runAtEarlier(known, e);
                }
            }
            // A server may still be answering a request with it.
            var _ = CompletableFuture.runAsync(
                    client::close, CompletableFuture.delayedExecutor(Futures.PATIENCE.toSeconds(), TimeUnit.SECONDS));
        }
    }

    protected final Path clusterFile() {
        return cluster.file();
    }

    /** For the reads whose answer is worth having even if it may be out of date. */
    protected final Doubt doubt() {
        return doubt;
    }

    /** For a command that no longer relies on what it has read so far. */
    protected final void dropDoubt() {
        doubt = new Doubt();
    }

    /** For a command that chose its auction without a quorum, and may last until one can confirm the choice. */
    final void confirmAtEnd(BooleanSupplier choiceHolds) {
        this.choiceHolds = Optional.of(choiceHolds);
    }

    private Exit runOnce(Client client) throws Exception {
        dropDoubt();
        choiceHolds = Optional.empty();
        Exit exit;
        try {
            exit = run(client);
        } catch (Failure | ClusterException | IllegalArgumentException e) {
            refusalIsInDoubt = switch (Errors.explain(e).exit()) {
                case FAILED -> doubt.isRaised() || !confirmsChoice();
                // It may be a mere typing mistake, which must not wait for a quorum.
                case BAD_INPUT -> doubt.isRaised() || choiceHolds.isPresent();
                default -> false;
            };
            throw e;
        }
        if (!doubt.isRaised() && (exit != Exit.OK || confirmsChoice())) {
            return exit;
        }
        note(OUT_OF_DATE);
        return exit == Exit.OK ? Exit.UNAVAILABLE : exit;
    }

    private boolean confirmsChoice() {
        return choiceHolds.map(BooleanSupplier::getAsBoolean).orElse(true);
    }

    /** For a command that serves until it is stopped. It asks now and then whether the cluster has handed over, and then runs again at the successor. */
    protected final Exit serveUntilHandover(Client client, Shifts<?> shifts) throws InterruptedException {
        while (!advance(client)) {
            shifts.awaitDoubt();
        }
        throw new Failure(Exit.FAILED, "this cluster has handed over");
    }

    /** The clusters from the file's up to the one before the present one. */
    protected final List<Cluster> earlierClusters() {
        List<Cluster> known = Objects.requireNonNull(successors).known();
        return known.subList(0, known.size() - 1);
    }

    private boolean advance(Client client) {
        return successors != null && successors.advance(client);
    }

    /** A mistake in a bid cannot, since it takes an open auction. */
    private static boolean mayComeFromHandover(RuntimeException e) {
        return !(e instanceof NothingSent) && Errors.explain(e).exit() != Exit.UNAVAILABLE;
    }

    private Exit runAtLatest(List<Cluster> known) throws Exception {
        try (Network network = new Network(known.getLast())) {
            return runOnce(network.client());
        } catch (Failure | ClusterException e) {
            return runAtEarlier(known, e);
        }
    }

    /** An auction stays with the cluster that held it. */
    private Exit runAtEarlier(List<Cluster> known, RuntimeException failure) throws Exception {
        if (!(failure instanceof Failure.EarlierAuction) || known.size() == 1) {
            if (refusalIsInDoubt) {
                note(OUT_OF_DATE);
                // To a trader, 3 would say that a command with a mistake may yet count.
                if (Errors.explain(failure).exit() != Exit.BAD_INPUT) {
                    throw new Failure(Exit.UNAVAILABLE, String.valueOf(failure.getMessage()));
                }
            }
            throw failure;
        }
        List<Cluster> earlier = known.subList(0, known.size() - 1);
        note("Looking for the auction in cluster " + earlier.getLast().id() + ", which may have been stopped.");
        return runAtLatest(earlier);
    }

    /** A cluster that has handed over still answers reads. A command that shows the present calls this before it prints. */
    protected static void requireCurrent(Optional<Digest> successor) {
        successor.ifPresent(heir -> {
            throw new Failure(
                    Exit.FAILED, "this cluster has handed over to cluster " + heir + ", and takes nothing more");
        });
    }
}
