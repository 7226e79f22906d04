package gavel.client.net;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.ScriptedCluster;
import org.junit.jupiter.api.Test;

class DialerTest {
    @Test
    void aConnectionTakesMegabytesInOneRoundTrip() throws Exception {
        try (ScriptedCluster servers = new ScriptedCluster();
                Dialer dialer = new Dialer(servers.cluster, 1)) {
            assertThat(dialer.dial(1, 0).await().getWindowSize()).isGreaterThan(2 << 20);
        }
    }
}
