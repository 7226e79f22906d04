package gavel.node.port;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.vertx.core.Vertx;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class FirstConnectionTest {
    @Test
    void aClientThatComesAsThePortOpensWaitsUntilItCanBeServed() throws IOException {
        InetAddress host = InetAddress.getLoopbackAddress();
        ListeningTransport transport = new ListeningTransport();
        Vertx vertx = Vertx.builder().withTransport(transport).build();
        try {
            int port = vertx.createHttpServer()
                    .requestHandler(http -> http.response().end())
                    .listen(0, host.getHostAddress())
                    .await()
                    .actualPort();
            try (Socket socket = new Socket(host, port)) {
                socket.getOutputStream().write("GET / HTTP/1.1\r\nHost: gavel\r\n\r\n".getBytes(US_ASCII));
                var reply = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
                socket.setSoTimeout(500);
                assertThatThrownBy(reply::readLine).isInstanceOf(SocketTimeoutException.class);

                transport.accept();
                socket.setSoTimeout(0);
                assertThat(reply.readLine()).isEqualTo("HTTP/1.1 200 OK");
            }
        } finally {
            vertx.close().await();
        }
    }
}
