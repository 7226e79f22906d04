package gavel.node.api;

import gavel.client.Client;
import gavel.client.Exchange;
import gavel.client.Network;
import gavel.crypto.sign.SigningKey;
import gavel.node.LocalRoster;
import gavel.node.Node;
import gavel.protocol.Cluster;
import gavel.protocol.ledger.Instruction;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each class four real processes, at which Anna is enrolled. */
abstract class OnFourNodes {
    static final SecureRandom RANDOM = new SecureRandom();
    static final SigningKey ANNA = SigningKey.generate(RANDOM);
    static final List<Node> nodes = new ArrayList<>();

    /** These validators and the others do not hear each other. */
    static final Set<Integer> cutOff = ConcurrentHashMap.newKeySet();

    static Cluster cluster;
    static Network network;
    static Client client;
    static Exchange exchange;

    @BeforeAll
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    static void start(@TempDir Path folder) throws Exception {
        LocalRoster roster = LocalRoster.create(folder, 4, 3, 1);
        cluster = roster.holdCeremony();
        for (int validator = 1; validator <= cluster.size(); validator++) {
            int own = validator;
            nodes.add(Node.start(
                    roster.config(own),
                    UnaryOperator.identity(),
                    (from, _) -> cutOff.contains(own) == cutOff.contains(from.validator())));
        }
        network = new Network(cluster);
        client = network.client();
        exchange = client.exchange(LocalRoster.EXCHANGE);
        enrol("anna", ANNA);
        LocalRoster.await(
                "all have logged it",
                () -> nodes.stream().allMatch(node -> node.health().logHeight() > 0));
    }

    @AfterAll
    static void stop() {
        network.close();
        nodes.forEach(Node::close);
        nodes.clear();
        cutOff.clear();
    }

    static void enrol(String account, SigningKey key) {
        exchange.order(new Instruction.Enrol(
                        List.of(new Instruction.Enrolment(account, key.verifyingKey(), Optional.empty()))))
                .join();
    }
}
