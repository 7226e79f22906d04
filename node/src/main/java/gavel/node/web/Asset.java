package gavel.node.web;

import gavel.node.port.Unread;
import gavel.wire.Domain;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.RoutingContext;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.zip.GZIPOutputStream;

/** One file of a page, compressed once and served from memory. */
final class Asset {
    /** Nothing from another host, no inline code, no markup made from text, and no framing. */
    private static final String POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; img-src data:; "
            + "connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
            + "require-trusted-types-for 'script'; trusted-types 'none'";

    private static final Domain TAG = new Domain("asset");

    private final String type;
    private final Buffer plain;
    private final Buffer compressed;
    private final String tag;

    Asset(String type, byte[] content) {
        this.type = type + "; charset=utf-8";
        this.plain = Buffer.buffer(content);
        this.compressed = Buffer.buffer(gzip(content));
        this.tag = "W/\"" + TAG.hashRaw(content, 0, content.length) + "\"";
    }

    void serve(RoutingContext http) {
        HttpServerResponse response = http.response()
                .putHeader(HttpHeaders.CONTENT_TYPE, type)
                .putHeader(HttpHeaders.CACHE_CONTROL, "no-cache")
                .putHeader(HttpHeaders.ETAG, tag)
                .putHeader(HttpHeaders.VARY, HttpHeaders.ACCEPT_ENCODING)
                .putHeader("content-security-policy", POLICY)
                .putHeader("cross-origin-opener-policy", "same-origin")
                .putHeader("cross-origin-resource-policy", "same-origin")
                .putHeader("x-content-type-options", "nosniff");
        String encodings = Objects.requireNonNullElse(http.request().getHeader(HttpHeaders.ACCEPT_ENCODING), "");
        if (tag.equals(http.request().getHeader(HttpHeaders.IF_NONE_MATCH))) {
            response.setStatusCode(304);
            Unread.end(http);
        } else if (encodings.contains("gzip")) {
            response.putHeader(HttpHeaders.CONTENT_ENCODING, "gzip");
            Unread.endShared(http, compressed);
        } else {
            Unread.endShared(http, plain);
        }
    }

    private static byte[] gzip(byte[] content) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(bytes)) {
            out.write(content);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }
}
