package gavel.node.watch;

import gavel.node.host.ProcessHost;
import gavel.node.port.Unread;
import gavel.protocol.Cluster;
import gavel.protocol.api.Pass;
import io.vertx.core.http.HttpHeaders;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Lets two spares at a time into this shard. A spare on a slow machine is not heard for many seconds, and every later one
 * would step in too. A grant lapses and is not renewed, so a dead spare or a liar only delays the others.
 */
public final class Vacancies {
    public static final int IN_A_SHARD = 2;

    /** A spare posts its validator's pass here. Any status but 200 is a refusal. */
    public static final String PATH = "/vacancy";

    public static final Duration HELD_FOR = Duration.ofSeconds(30);
    private static final Duration AGAIN_AFTER = Duration.ofMinutes(5);

    private final IntPredicate isHeard;
    private final Map<Integer, Long> grantedNs = new HashMap<>();

    public Vacancies(IntPredicate isHeard) {
        this.isHeard = isHeard;
    }

    public void mount(Router router, Cluster cluster) {
        router.post(PATH).handler(http -> {
            OptionalInt asker = asker(http, cluster);
            http.response()
                    .setStatusCode(asker.isEmpty() ? 401 : grant(asker.getAsInt(), System.nanoTime()) ? 200 : 409);
            Unread.end(http);
        });
    }

    public synchronized boolean grant(int validator, long nowNs) {
        grantedNs.values().removeIf(sinceNs -> nowNs - sinceNs >= AGAIN_AFTER.toNanos());
        long held = grantedNs.values().stream()
                .filter(sinceNs -> isHeld(sinceNs, nowNs))
                .count();
        if (held < IN_A_SHARD && !isHeard.test(validator)) {
            grantedNs.putIfAbsent(validator, nowNs);
        }
        Long sinceNs = grantedNs.get(validator);
        return sinceNs != null && isHeld(sinceNs, nowNs);
    }

    private static boolean isHeld(long sinceNs, long nowNs) {
        return nowNs - sinceNs < HELD_FOR.toNanos();
    }

    private static OptionalInt asker(RoutingContext http, Cluster cluster) {
        try {
            Pass pass = Pass.parse(Objects.requireNonNullElse(http.request().getHeader(HttpHeaders.AUTHORIZATION), ""));
            return IntStream.rangeClosed(1, cluster.size())
                    .filter(validator -> cluster.identity(validator).equals(pass.key()))
                    .filter(_ -> pass.isCurrent(ProcessHost.systemWallNs(), Pass.LIFE) && pass.verify(cluster))
                    .findFirst();
        } catch (IllegalArgumentException _) {
            return OptionalInt.empty();
        }
    }
}
