package gavel.client;

import gavel.crypto.sign.SigningKey;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.wire.Digest;
import java.util.List;
import java.util.Random;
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

    Entries entry(int seed) {
        Random random = new Random(seed);
        Sealer.Bidder bidder = new Sealer.Bidder(SigningKey.generate(random), 0);
        Sealer.Value value =
                Sealer.Value.withdrawal(bidder, 0, Line.FIRST, new Revision(Revision.LEAST), Entries.NO_MARK);
        return new Sealer(servers.cluster, Digest.ZERO).seal(List.of(value), random);
    }
}
