package gavel.client.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.client.ScriptedCluster;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DialerTest {
    @Test
    void theNextAddressOfANameIsTriedWhenOneRefusesOrHangs() throws Exception {
        InetAddress refusing = InetAddress.ofLiteral("127.0.0.2");
        InetAddress hanging = InetAddress.ofLiteral("127.0.0.3");
        Addresses three = new Addresses(_ -> List.of(refusing, hanging, InetAddress.ofLiteral("::1")));
        try (ScriptedCluster servers = new ScriptedCluster("gavel_1.example", "::1");
                Dialer dialer = new Dialer(servers.cluster, 1, three, Map.of());
                ServerSocket mute = new ServerSocket(port(servers, 1), 8, hanging)) {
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
                Dialer dialer = new Dialer(servers.cluster, 1, addresses, Map.of())) {
            assertThatThrownBy(() -> dial(dialer)).cause().hasMessageStartingWith("Connection refused");
        }
    }

    @Test
    void aProxyIsGivenTheNameAndThePasswordAndThePinnedKeyIsCheckedInside() throws Exception {
        try (ScriptedCluster servers = new ScriptedCluster("gavel.example", "127.0.0.1");
                ServerSocket proxy = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
                Dialer dialer = new Dialer(
                        servers.cluster,
                        1,
                        new Addresses(_ -> {
                            throw new UnknownHostException();
                        }),
                        Map.of("HTTPS_PROXY", "http://anna:p%40ss@127.0.0.1:" + proxy.getLocalPort()))) {
            CompletableFuture<String> asked = tunnel(proxy, port(servers, 1), "200 OK");
            dial(dialer);
            assertThat(asked.join())
                    .startsWith("CONNECT gavel.example:" + port(servers, 1))
                    .contains("Basic " + Base64.getEncoder().encodeToString("anna:p@ss".getBytes(UTF_8)));

            var _ = tunnel(proxy, port(servers, 2), "200 OK");
            assertThatThrownBy(() -> dial(dialer)).hasMessageContaining("another validator answered");

            var _ = tunnel(proxy, port(servers, 1), "407 Who");
            assertThatThrownBy(() -> dial(dialer)).hasMessageContaining("407 Who");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "a.grid.example, false",
        "GRID.example, false",
        "offgrid.example, true",
        "localhost, false",
        "::1, false",
        "192.0.2.1, true",
        "a.one.example, false",
        "two.example, true",
        "198.51.100.7, false",
        "2001:db8::1, false",
        "2001:db8::2, true",
        "fd12::3, false"
    })
    void thisMachineAndTheExceptionsAreReachedDirectly(String host, boolean proxied) throws IOException {
        String exceptions = "other, .grid.example,a/b,10.0.0.0/99,one.example:7443,two.example:80,198.51.100.0/24,"
                + "[2001:db8::1]:7443,fd00::/8,192.0/16";
        assertThat(HttpProxy.to(host, 7443, Map.of("https_proxy", "proxy.example:3128", "NO_PROXY", exceptions))
                        .isPresent())
                .isEqualTo(proxied);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "socks5://anna:secret@proxy.example",
                "http://anna:secret word@proxy.example",
                "proxy.example:99999"
            })
    void aProxyThatCannotBeUsedIsRefusedWithoutItsPassword(String setting) {
        assertThatThrownBy(() -> HttpProxy.to("gavel.example", 7443, Map.of("HTTPS_PROXY", setting)))
                .hasMessageStartingWith("HTTPS_PROXY must")
                .hasMessageNotContaining("secret");
    }

    private static int port(ScriptedCluster servers, int validator) {
        return servers.cluster.roster().member(validator).endpoints().getFirst().apiPort();
    }

    /** Answers the next CONNECT, and joins it to this port whatever it asked for. It gives the request. */
    private static CompletableFuture<String> tunnel(ServerSocket proxy, int port, String status) {
        CompletableFuture<String> asked = new CompletableFuture<>();
        Thread.startVirtualThread(new FutureTask<>(() -> {
            try (Socket client = proxy.accept();
                    Socket server = new Socket(proxy.getInetAddress(), port)) {
                StringBuilder request = new StringBuilder();
                while (request.indexOf("\r\n\r\n") < 0) {
                    request.appendCodePoint(client.getInputStream().read());
                }
                asked.complete(request.toString());
                client.getOutputStream()
                        .write(("HTTP/1.1 " + status + "\r\ncontent-length: 0\r\n\r\n").getBytes(UTF_8));
                Thread.startVirtualThread(
                        new FutureTask<>(() -> server.getInputStream().transferTo(client.getOutputStream())));
                return client.getInputStream().transferTo(server.getOutputStream());
            }
        }));
        return asked;
    }

    private static Channel dial(Dialer dialer) {
        Loop loop = dialer.nextLoop();
        return CompletableFuture.completedFuture(loop)
                .thenComposeAsync(own -> dialer.dial(1, 0, own), loop)
                .join();
    }
}
