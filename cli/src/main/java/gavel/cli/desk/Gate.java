package gavel.cli.desk;

import io.vertx.core.http.HttpHeaders;
import io.vertx.ext.web.RoutingContext;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Keeps other pages and other users of this machine out. The token is in a header and not a cookie, because a browser
 * sends a cookie to every port of a host, whichever page asks.
 */
final class Gate {
    private static final int TOKEN_BYTES = 16;
    private static final String MAC = "HmacSHA256";

    private final String token;
    private final PageCipher page;

    Gate() {
        byte[] secret = new byte[TOKEN_BYTES];
        new SecureRandom().nextBytes(secret);
        token = HexFormat.of().formatHex(secret);
        page = new PageCipher(token);
    }

    /** The token is in the fragment, which a browser never sends. */
    String address(String page) {
        return page + "#" + token;
    }

    /** Shows a program that the desk has this port, before that gives the token or an amount away. */
    void prove(RoutingContext http) {
        try {
            Mac mac = Mac.getInstance(MAC);
            mac.init(new SecretKeySpec(bytes(token), MAC));
            byte[] proof = mac.doFinal(bytes(http.request().getParam("challenge", "")));
            new Answer(200, Map.of("proof", HexFormat.of().formatHex(proof))).send(http);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    void recognisePage(RoutingContext http) {
        if (shows(http, page.pass)) {
            page.useFor(http);
        }
        http.next();
    }

    boolean hasToken(RoutingContext http) {
        return shows(http, token) || PageCipher.of(http).isPresent();
    }

    private static boolean shows(RoutingContext http, String secret) {
        String shown = Objects.requireNonNullElse(http.request().getHeader(HttpHeaders.AUTHORIZATION), "");
        return MessageDigest.isEqual(bytes("Bearer " + secret), bytes(shown));
    }

    void requireToken(RoutingContext http) {
        if (hasToken(http)) {
            http.next();
        } else {
            Answer.problem(401, "Open the whole address that 'gavel desk' printed. It is new at every start.")
                    .send(http);
        }
    }

    private static byte[] bytes(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
