package gavel.client.policy;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Which validators one {@link Delivery} has asked, and how they have answered. */
final class Attempts {
    final List<Attempt> flying = new ArrayList<>(1);

    /** Those that have answered with no receipt, in this round of all validators. */
    ValidatorSet tried = ValidatorSet.NONE;

    ValidatorSet busy = ValidatorSet.NONE;
    ValidatorSet refusers = ValidatorSet.NONE;

    /** Whether a validator has turned the entries away and kept their places. */
    boolean isKept;

    boolean any(Predicate<Attempt> condition) {
        return flying.stream().anyMatch(condition);
    }

    /** Whether one has kept them, or has them now and will if need be. */
    boolean haveAPlace() {
        return isKept || (!flying.isEmpty() && any(attempt -> attempt.asksToBeKept && attempt.notices > 0));
    }

    /** How many have said that they have the entries, and have yet to answer. */
    long holders() {
        ValidatorSet holders = ValidatorSet.NONE;
        for (Attempt attempt : flying) {
            holders = attempt.notices > 0 ? holders.with(attempt.route.validator) : holders;
        }
        return holders.size();
    }

    ValidatorSet asked() {
        ValidatorSet asked = tried;
        for (Attempt attempt : flying) {
            asked = asked.with(attempt.route.validator);
        }
        return asked;
    }

    /** Whether no validator has the entries, and none that was asked shows any life. */
    boolean isStranded(long nowNs) {
        return !any(attempt -> attempt.notices > 0 || !attempt.route.isSilent(nowNs));
    }

    /** Whether a validator has the entries, and no connection is left to ask. */
    boolean mayBeWithLiarsAlone(Routes routes) {
        ValidatorSet asked = asked();
        return holders() > 0
                && routes.count(route -> !asked.has(route.validator) && route.isLinked() && !routes.isDeadDial(route))
                        == 0;
    }

    /** So few may be liars or out of room, and an open connection would always be preferred to a new one. */
    boolean isCornered(Routes routes) {
        return (busy.size() > 0 || refusers.size() > 0)
                && busy.size() <= routes.expendable()
                && routes.best(busy, route -> route.isLinked() && !refusers.has(route.validator))
                        .isEmpty();
    }
}
