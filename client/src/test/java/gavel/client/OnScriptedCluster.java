package gavel.client;

import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Gives each test a {@link ScriptedCluster} of its own, and a client's network to it. */
abstract class OnScriptedCluster {
    ScriptedCluster servers;
    Network network;

    @BeforeEach
    void start() throws Exception {
        servers = new ScriptedCluster();
        network = new Network(servers.cluster);
    }

    @AfterEach
    void stop() {
        network.close();
        servers.close();
    }
}
