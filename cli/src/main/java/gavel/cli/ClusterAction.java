package gavel.cli;

import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.client.Network;
import java.util.Optional;
import picocli.CommandLine.Mixin;

/** A command that talks to the cluster. */
public abstract class ClusterAction extends Action {
    @Mixin
    private ClusterOption cluster;

    protected abstract Exit run(Client client) throws Exception;

    @Override
    protected final Exit run() throws Exception {
        try (Network network = new Network(cluster.read())) {
            return run(network.client());
        }
    }

    /** What to tell a trader whose cluster file is the old one. A cluster that cannot say is taken to be current. */
    protected static Optional<String> handedOver(Client client) {
        try {
            return Futures.await(client.reader().successor())
                    .map(heir -> "This cluster has handed over to cluster " + heir
                            + ", so later auctions need that one's cluster file.");
        } catch (ClusterException _) {
            return Optional.empty();
        }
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
