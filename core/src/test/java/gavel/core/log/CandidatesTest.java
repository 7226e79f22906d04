package gavel.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.core.TestCluster;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Order;
import gavel.protocol.log.Body;
import java.util.List;
import org.junit.jupiter.api.Test;

class CandidatesTest {
    private static final TestCluster ALL = TestCluster.of(4, 3, 1);

    private static Body signedBy(SigningKey key) {
        return new Body(List.of(Order.sign(ALL.cluster(), key, 1, new Instruction.Suspend("a", true))));
    }

    @Test
    void anEmptyDiskStoresItsPeersValidBodiesAndHandsThemOnAfterACrash() {
        ManualHost host = new ManualHost();
        Body valid = signedBy(ALL.exchange());
        new Candidates(ALL.self(1, host), 8).inherit(List.of(signedBy(ALL.identity(2)), valid));
        host.runMs(0);
        assertThat(new Candidates(ALL.self(1, host.afterCrash()), 8).handOn())
                .extracting(Body::digest)
                .containsExactly(valid.digest());
    }
}
