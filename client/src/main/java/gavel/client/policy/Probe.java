package gavel.client.policy;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Finds out whether a validator that owes nothing is still there. A late pong alone would not show that, since a whole cluster
 * may be slow. So it is gone only if another, which was pinged later, has answered first.
 */
public final class Probe {
    private static final long STEP_NS = TimeUnit.MILLISECONDS.toNanos(300);

    private final Routes routes;
    private final Route route;
    private final BooleanSupplier matters;
    private final Runnable onGone;
    private final long othersAskedNs;

    private Probe(Routes routes, Route route, BooleanSupplier matters, Runnable onGone) {
        this.routes = routes;
        this.route = route;
        this.matters = matters;
        this.onGone = onGone;
        this.othersAskedNs = routes.transport().monotonicNs() + STEP_NS;
    }

    /** It goes on until that validator or another answers, or the answer no longer matters. */
    public static void start(Routes routes, int validator, BooleanSupplier matters, Runnable onGone) {
        Route route = routes.all().get(validator - 1);
        if (route.isOpen()) {
            routes.pingInItsTurn(route);
            new Probe(routes, route, matters, onGone).lookLater();
        }
    }

    private void lookLater() {
        var _ = routes.transport().after(STEP_NS, () -> {
            if (route.isHeardSince(route.pingedNs()) || !matters.getAsBoolean()) {
                return;
            }
            if (routes.count(other -> other.isHeardSince(othersAskedNs)) > 0) {
                onGone.run();
            } else {
                routes.seekLife(ValidatorSet.NONE.with(route.validator));
                lookLater();
            }
        });
    }
}
