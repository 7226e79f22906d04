package gavel.client.net;

import io.netty.channel.Channel;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.UncheckedIOException;
import java.util.Objects;
import javax.net.ssl.SSLException;

/** How both ends of a connection to the API set up TLS, and how any connection is given up. */
public final class Tls {
    private Tls() {}

    /** BoringSSL wherever it loads, for the sake of its handshakes. Release the context with Netty's ReferenceCountUtil. */
    public static SslContext context(SslContextBuilder builder, String... protocols) {
        try {
            return builder.sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL_REFCNT : SslProvider.JDK)
                    // Both defaults add to every handshake: a turn through Java for each step, and zlib for 400 bytes.
                    .option(OpenSslContextOption.USE_TASKS, false)
                    .option(
                            OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
                            OpenSslCertificateCompressionConfig.newBuilder().build())
                    .protocols("TLSv1.3")
                    .applicationProtocolConfig(new ApplicationProtocolConfig(
                            ApplicationProtocolConfig.Protocol.ALPN,
                            ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                            ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                            protocols))
                    .build();
        } catch (SSLException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Closes beneath TLS, whose orderly close would wait for a peer that may never read its farewell. */
    public static void drop(Channel channel) {
        var _ = Objects.requireNonNullElse(channel.pipeline().context(SslHandler.class), channel)
                .close();
    }
}
