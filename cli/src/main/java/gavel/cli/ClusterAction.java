package gavel.cli;

import gavel.client.Client;
import gavel.client.Network;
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
}
