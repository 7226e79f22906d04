package gavel.cli;

import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Network;
import gavel.client.Successors;
import gavel.protocol.Cluster;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;

/**
 * A command that talks to the cluster. If it is refused by one that has handed over, and which therefore took nothing from
 * it, it runs again at the successor. So a command that succeeds pays nothing for following handovers.
 */
public abstract class ClusterAction extends Action {
    @Mixin
    private ClusterOption cluster;

    private @Nullable Successors successors;

    protected abstract Exit run(Client client) throws Exception;

    /** False for a command that is about the very cluster that the file names. */
    protected boolean followsHandovers() {
        return true;
    }

    @Override
    protected Exit run() throws Exception {
        if (!followsHandovers()) {
            return runAtLatest(List.of(cluster.read()));
        }
        successors = cluster.successors(this::note);
        while (true) {
            List<Cluster> known = successors.known();
            try (Network network = new Network(known.getLast())) {
                Client client = network.client();
                try {
                    return run(client);
                } catch (Failure | ClusterException e) {
                    if (!isRefusal(e) || !advance(client)) {
                        return runAtEarlier(known, e);
                    }
                }
            }
        }
    }

    /** Whether the client's cluster has proved a handover, so that a refusal now leads on to its successor. */
    protected final boolean advance(Client client) {
        return successors != null && successors.advance(client);
    }

    private Exit runAtLatest(List<Cluster> known) throws Exception {
        try (Network network = new Network(known.getLast())) {
            return run(network.client());
        } catch (Failure e) {
            return runAtEarlier(known, e);
        }
    }

    /** An auction stays with the cluster that held it. */
    private Exit runAtEarlier(List<Cluster> known, RuntimeException failure) throws Exception {
        if (!(failure instanceof Failure.EarlierAuction) || known.size() == 1) {
            throw failure;
        }
        List<Cluster> earlier = known.subList(0, known.size() - 1);
        note("Looking for the auction in cluster " + earlier.getLast().id() + ", which may have been stopped.");
        return runAtLatest(earlier);
    }

    private static boolean isRefusal(RuntimeException e) {
        return e instanceof Failure failure
                ? failure.exit() == Exit.FAILED
                : e instanceof ClusterException refusal && refusal.isRefusal();
    }

    /** A cluster that has handed over still answers reads. A command that shows the present calls this before it prints. */
    protected static void requireCurrent(Optional<Digest> successor) {
        successor.ifPresent(heir -> {
            throw new Failure(
                    Exit.FAILED, "this cluster has handed over to cluster " + heir + ", and takes nothing more");
        });
    }

    /** Ends a command that has shown the ledger's present state, which only a quorum can vouch for. */
    protected final Exit unlessOutOfDate(Client client) {
        if (client.answersWithoutQuorum() == 0) {
            return Exit.OK;
        }
        note("This may be out of date: it is the word of validators that hear no quorum.");
        return Exit.UNAVAILABLE;
    }
}
