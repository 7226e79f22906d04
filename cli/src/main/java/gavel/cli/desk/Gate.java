package gavel.cli.desk;

import io.vertx.core.http.HttpHeaders;
import io.vertx.ext.web.RoutingContext;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Tells who calls, and keeps other pages and other users of this machine out. The token is in a header and not a cookie, because a
 * browser sends a cookie to every port of a host, whichever page asks. Every token ends with the desk, since whoever takes its port
 * can serve a page that reads the token.
 */
final class Gate {
    private static final int TOKEN_BYTES = 16;
    private static final String MAC = "HmacSHA256";

    /** One user's secrets. The token is in an address's fragment, which a browser never sends. */
    record Badge(Users.Granted granted, String token, PageCipher page) {
        Badge(Users.Granted granted, String token) {
            this(granted, token, new PageCipher(token));
        }

        @Override
        public String toString() {
            return granted.user().name();
        }
    }

    /** A user's token begins with its name and this, so that a program can ask for its proof. */
    private static final String AFTER_NAME = "~";

    private final Users users;
    private final Badge owner;
    private volatile List<Badge> known = List.of();

    Gate(Users users) {
        byte[] secret = new byte[TOKEN_BYTES];
        new SecureRandom().nextBytes(secret);
        this.users = users;
        this.owner = new Badge(new Users.Granted(User.OWNER, ""), HexFormat.of().formatHex(secret));
    }

    Badge owner() {
        return owner;
    }

    /** Those of the users that the folder has now. */
    List<Badge> badges() {
        List<Badge> all = users.all().stream().map(this::badge).toList();
        known = all;
        return all;
    }

    /** Shows a program that the desk has this port, before that gives the token or an amount away. */
    void prove(RoutingContext http) {
        String name = http.request().getParam("user", "");
        String token = users.find(name).map(this::badge).orElse(owner).token();
        new Answer(200, Map.of("proof", mac(token, http.request().getParam("challenge", "")))).send(http);
    }

    /** A call's user as the gate last saw it, and what finds it anew. */
    private record Visit(Badge badge, Gate gate) {}

    void recognise(RoutingContext http) {
        shown(http, Stream.concat(Stream.of(owner), known.stream()))
                .flatMap(this::renewed)
                .or(() -> shown(http, badges().stream()))
                .ifPresent(badge -> {
                    http.put(Visit.class.getName(), new Visit(badge, this));
                    if (shows(http, badge.page().pass)) {
                        badge.page().useFor(http);
                    }
                });
        http.next();
    }

    /** For a call whose body has come, which may be long after its head. */
    void recogniseAgain(RoutingContext http) {
        Optional<Badge> now = badge(http).flatMap(this::renewed);
        http.remove(Visit.class.getName());
        now.ifPresent(badge -> http.put(Visit.class.getName(), new Visit(badge, this)));
        requireToken(http);
    }

    static Optional<Badge> badge(RoutingContext http) {
        return visit(http).map(Visit::badge);
    }

    /** Whether the call's user has been removed since it was let in. */
    static boolean hasLeft(RoutingContext http) {
        return visit(http).filter(it -> it.gate().renewed(it.badge()).isEmpty()).isPresent();
    }

    private static Optional<Visit> visit(RoutingContext http) {
        return Optional.ofNullable(http.get(Visit.class.getName()));
    }

    /** Of a call that has passed {@link #requireToken}. */
    static User user(RoutingContext http) {
        return badge(http).orElseThrow().granted().user();
    }

    /** Whether its user is still there, with the same rights. */
    boolean isCurrent(Badge badge) {
        return renewed(badge)
                .filter(now -> now.granted().equals(badge.granted()))
                .isPresent();
    }

    void requireToken(RoutingContext http) {
        if (badge(http).isPresent()) {
            http.next();
        } else {
            Answer.problem(
                            401,
                            "Open the whole address that 'gavel desk' printed. It is new at every start, and ends if its user is removed.")
                    .send(http);
        }
    }

    private Optional<Badge> renewed(Badge badge) {
        return badge.equals(owner)
                ? Optional.of(owner)
                : users.find(badge.granted().user().name())
                        .map(now -> now.equals(badge.granted()) ? badge : badge(now))
                        .filter(now -> now.token().equals(badge.token()));
    }

    /** Its key is another than the owner's token, which {@link #prove} applies to any text. */
    private Badge badge(Users.Granted granted) {
        String secret = mac("users " + owner.token(), granted.grant()).substring(0, 2 * TOKEN_BYTES);
        return new Badge(granted, granted.user().name() + AFTER_NAME + secret);
    }

    private static Optional<Badge> shown(RoutingContext http, Stream<Badge> badges) {
        return badges.filter(badge -> shows(http, badge.token()) || shows(http, badge.page().pass))
                .findFirst();
    }

    private static boolean shows(RoutingContext http, String secret) {
        String shown = Objects.requireNonNullElse(http.request().getHeader(HttpHeaders.AUTHORIZATION), "");
        return MessageDigest.isEqual(bytes("Bearer " + secret), bytes(shown));
    }

    private static String mac(String key, String text) {
        try {
            Mac mac = Mac.getInstance(MAC);
            mac.init(new SecretKeySpec(bytes(key), MAC));
            return HexFormat.of().formatHex(mac.doFinal(bytes(text)));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private static byte[] bytes(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
