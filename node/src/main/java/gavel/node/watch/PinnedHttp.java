package gavel.node.watch;

import gavel.client.net.Addresses;
import gavel.client.net.HttpProxy;
import gavel.core.message.Message;
import gavel.protocol.Roster;
import gavel.protocol.api.Pass;
import gavel.protocol.api.Urls;
import gavel.protocol.file.Json;
import gavel.protocol.file.PinnedTrust;
import gavel.wire.Wire;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.Authenticator;
import java.net.InetSocketAddress;
import java.net.PasswordAuthentication;
import java.net.Proxy;
import java.net.URI;
import java.net.URISyntaxException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/** Blocking requests to one process, at an address that has shown its pinned key. */
public record PinnedHttp(SSLSocketFactory sockets, String host, int port, Optional<HttpProxy> proxy) {
    static final Duration TIMEOUT = Duration.ofSeconds(5);

    private static final int MAX_REPLY_BYTES = 1 << 20;
    private static final Addresses ADDRESSES = new Addresses();
    private static final Executor DIALLING =
            Executors.newSingleThreadExecutor(Thread.ofVirtual().factory());

    static {
        // Otherwise the JDK gives a proxy no password for a tunnel.
        System.setProperty("jdk.http.auth.tunneling.disabledSchemes", "");
    }

    public static PinnedHttp reach(Roster.Member member, Roster.Endpoint endpoint) throws IOException {
        SSLSocketFactory sockets = sockets(member);
        Optional<HttpProxy> proxy = HttpProxy.to(endpoint.host(), endpoint.apiPort(), System.getenv());
        if (proxy.isPresent()) {
            return new PinnedHttp(sockets, endpoint.host(), endpoint.apiPort(), proxy);
        }
        try {
            return ADDRESSES
                    .connect(
                            endpoint.host(),
                            DIALLING,
                            address -> CompletableFuture.supplyAsync(
                                    new PinnedHttp(sockets, address.getHostAddress(), endpoint.apiPort(), proxy)::tried,
                                    Thread::startVirtualThread),
                            _ -> {})
                    .join();
        } catch (CompletionException e) {
            throw switch (e.getCause()) {
                case UncheckedIOException failed -> new IOException(failed.getMessage(), e);
                case IOException unknownName -> unknownName;
                case null, default -> throw e;
            };
        }
    }

    public <T> T get(String path, Class<T> type) throws IOException {
        return Json.decodeKnown(type, request("GET", path, Map.of(), MAX_REPLY_BYTES));
    }

    /** For a reply that may be as large as a block of the log. */
    public <T> T getWire(String pathAndQuery, Pass pass, Class<T> type) throws IOException {
        Map<String, String> headers = Map.of("Accept", Urls.WIRE_TYPE, "Authorization", pass.header());
        return Wire.decode(type, request("GET", pathAndQuery, headers, Message.MAX_BYTES));
    }

    /** Posts nothing but the pass, and says whether the answer was a success. */
    public boolean accepts(String path, Pass pass) {
        try {
            request("POST", path, Map.of("Authorization", pass.header()), MAX_REPLY_BYTES);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private PinnedHttp tried() {
        try {
            request("GET", "/health", Map.of(), MAX_REPLY_BYTES);
            return this;
        } catch (IOException e) {
            throw new UncheckedIOException(String.valueOf(e.getMessage()), e);
        }
    }

    private byte[] request(String method, String pathAndQuery, Map<String, String> headers, int mostBytes)
            throws IOException {
        HttpsURLConnection connection;
        try {
            connection = (HttpsURLConnection) new URI("https", null, host, port, null, null, null)
                    .resolve(pathAndQuery)
                    .toURL()
                    .openConnection(proxy.map(PinnedHttp::route).orElse(Proxy.NO_PROXY));
        } catch (URISyntaxException e) {
            throw new IOException(e);
        }
        proxy.flatMap(HttpProxy::login).map(PinnedHttp::forProxy).ifPresent(connection::setAuthenticator);
        connection.setRequestMethod(method);
        headers.forEach(connection::setRequestProperty);
        connection.setSSLSocketFactory(sockets);
        connection.setHostnameVerifier((_, _) -> true); // The pin has already said who it is.
        connection.setInstanceFollowRedirects(false);
        connection.setConnectTimeout((int) TIMEOUT.toMillis());
        connection.setReadTimeout((int) TIMEOUT.toMillis());
        try (InputStream body = connection.getInputStream()) {
            return body.readNBytes(mostBytes);
        }
    }

    private static Proxy route(HttpProxy proxy) {
        return new Proxy(Proxy.Type.HTTP, InetSocketAddress.createUnresolved(proxy.host(), proxy.port()));
    }

    private static Authenticator forProxy(PasswordAuthentication login) {
        return new Authenticator() {
            @Override
            protected @Nullable PasswordAuthentication getPasswordAuthentication() {
                // A dishonest validator could ask for it too, from inside the tunnel.
                return getRequestorType() == RequestorType.PROXY ? login : null;
            }
        };
    }

    private static SSLSocketFactory sockets(Roster.Member member) {
        try {
            SSLContext tls = SSLContext.getInstance("TLSv1.3");
            tls.init(null, new TrustManager[] {PinnedTrust.of(member)}, null);
            return tls.getSocketFactory();
        } catch (GeneralSecurityException e) {
            throw new AssertionError("every JDK has TLS 1.3", e);
        }
    }
}
