package gavel.client.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.client.ScriptedCluster;
import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DialerTest {
    @Test
    void theNextAddressOfANameIsTriedWhenOneRefusesOrHangs() throws Exception {
        InetAddress refusing = InetAddress.ofLiteral("127.0.0.2");
        InetAddress hanging = InetAddress.ofLiteral("127.0.0.3");
        Addresses three = new Addresses(_ -> List.of(refusing, hanging, InetAddress.ofLiteral("::1")));
        try (ScriptedCluster servers = new ScriptedCluster("gavel_1.example", "::1");
                Dialer dialer = new Dialer(servers.cluster.roster(), 1, three);
                ServerSocket mute = new ServerSocket(
                        servers.cluster
                                .roster()
                                .member(1)
                                .endpoints()
                                .getFirst()
                                .apiPort(),
                        8,
                        hanging)) {
            assertThat(((InetSocketAddress) dial(dialer).remoteAddress())
                            .getAddress()
                            .getHostAddress())
                    .isEqualTo("0:0:0:0:0:0:0:1");
            mute.accept().close();

            // The address that worked is now tried first.
            dial(dialer);
            mute.setSoTimeout(50);
            assertThatThrownBy(mute::accept).isInstanceOf(SocketTimeoutException.class);
        }
    }

    @Test
    void aNameWithNoWorkingAddressFails() throws Exception {
        Addresses addresses =
                new Addresses(_ -> List.of(InetAddress.ofLiteral("127.0.0.2"), InetAddress.ofLiteral("127.0.0.3")));
        try (ScriptedCluster servers = new ScriptedCluster("gavel.example", "127.0.0.1");
                Dialer dialer = new Dialer(servers.cluster.roster(), 1, addresses)) {
            assertThatThrownBy(() -> dial(dialer)).cause().hasMessageStartingWith("Connection refused");
        }
    }

    private static Channel dial(Dialer dialer) {
        Loop loop = dialer.nextLoop();
        return CompletableFuture.completedFuture(loop)
                .thenComposeAsync(own -> dialer.dial(1, 0, own), loop)
                .join();
    }
}
