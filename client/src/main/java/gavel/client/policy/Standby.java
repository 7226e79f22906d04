package gavel.client.policy;

import gavel.client.policy.Route.Grade;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Outlook;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Delivery}'s entries at a second validator, which takes them only if the first falls behind its peers. It then
 * sends a notice, and is an {@link Attempt} like any other. Until it has declined, the entries may still count through it.
 */
final class Standby implements Errands.Listener {
    private final Delivery delivery;
    private final Routes routes;
    private @Nullable Route route;
    private List<Parcel> asked = List.of();
    private @Nullable Attempt attempt;
    private boolean waiting;
    private boolean prodding;

    Standby(Delivery delivery, Routes routes) {
        this.delivery = delivery;
        this.routes = routes;
    }

    /** Sends what {@code first} carries to a second validator, if that is worth a request. */
    void backUp(Attempt first) {
        if (!delivery.deadline.isInTheRush() || routes.isStrained(delivery.deadline.untilCloseNs())) {
            return;
        }
        if (!delivery.isBurst()) {
            routes.best(delivery.attempts.asked(), this::isFit).ifPresent(second -> send(first, second));
            return;
        }
        // So it delays no entry, and goes only over a line that has just shown that it has room.
        routes.whenBurstNoticed(() -> {
            if (first.replied || delivery.ageNs() > 2 * routes.calmNoticeNs()) {
                return;
            }
            first.nudge();
            List<Route> fit = routes.all().stream()
                    .filter(other -> isFit(other) && !delivery.attempts.asked().has(other.validator))
                    .toList();
            if (!fit.isEmpty()) {
                send(first, fit.get(routes.transport().random().nextInt(fit.size())));
            }
        });
    }

    private boolean isFit(Route other) {
        return other.grade(routes.transport().monotonicNs()).compareTo(Grade.SLOW) <= 0;
    }

    private void send(Attempt first, Route second) {
        if (!routes.budget.take(Budget.Use.STANDBY)) {
            return;
        }
        route = second;
        asked = first.asked;
        waiting = true;
        delivery.errands.standBy(second.validator, first.route.validator, Parcel.bytes(asked), this);
    }

    /** Whether it has neither taken the entries nor declined. */
    boolean isWaiting() {
        return waiting;
    }

    boolean hasStoodIn() {
        return attempt != null;
    }

    boolean isAt(Route other) {
        return other.equals(route);
    }

    /** A refusal waits for its answer, which comes only with other traffic. */
    void prod() {
        if (!prodding) {
            prodding = true;
            ping();
        }
    }

    @Override
    public void onNotice() {
        taken().onNotice();
    }

    @Override
    public void onOutlook(Outlook outlook) {
        taken().onOutlook(outlook);
    }

    @Override
    public void onAnswers(Answers answers) {
        if (answers.answers().size() != asked.size() || answers.certificates().size() > asked.size()) {
            onFailure(true);
        } else {
            taken().onAnswers(answers);
        }
    }

    @Override
    public void onFailure(boolean mayHaveArrived) {
        waiting = false;
        if (attempt != null) {
            attempt.onFailure(mayHaveArrived);
        } else {
            delivery.onStandbyGone(mayHaveArrived);
        }
    }

    private void ping() {
        if (waiting && route != null && delivery.isInDoubt()) {
            routes.pingInItsTurn(route);
            var _ = routes.transport().after(routes.calmNoticeNs(), this::ping);
        } else {
            prodding = false;
        }
    }

    private Attempt taken() {
        if (attempt == null) {
            waiting = false;
            attempt = new Attempt(delivery, routes, Objects.requireNonNull(route), asked, Attempt.STANDBY, 0);
            attempt.route.used(asked.size(), attempt.sentNs);
            delivery.attempts.flying.add(attempt);
        }
        return attempt;
    }
}
