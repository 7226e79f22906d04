package gavel.core.opening;

import gavel.core.host.Timer;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/**
 * Gets a number of answers to one costly question by asking no more validators than that. A spare is asked for each
 * that is silent, caught lying, or slow beside the rest. A late answer still counts, so a wrong guess loses only work.
 */
final class AnswerCollector {

    private static final long NEVER = Long.MAX_VALUE / 4;

    /** Whom it may ask, how, and who has answered. */
    record Question(IntPredicate eligible, IntConsumer ask, IntPredicate answered) {}

    private final Parts parts;
    private final List<Integer> order;
    private final int needed;
    private final int leniency;
    private final Question question;
    private final long beganNs;
    private final Map<Integer, Long> askedNs = new LinkedHashMap<>();
    private final Set<Integer> overdue = new HashSet<>();
    /** How long it took until half of the answers were in. */
    private long usualNs = NEVER;

    private long retryNs;

    /** It asks nobody until {@link #advance} is called. {@code leniency} multiplies every wait. */
    AnswerCollector(Parts parts, List<Integer> order, int needed, int leniency, Question question) {
        this.parts = parts;
        this.order = order;
        this.needed = needed;
        this.leniency = leniency;
        this.question = question;
        this.beganNs = parts.nowNs();
        this.retryNs = beganNs + 2 * parts.turns().turnNs();
    }

    /** The first so many in its order that have answered, once there are enough. */
    Optional<List<Integer>> outcome() {
        List<Integer> answered = answered();
        return answered.size() < needed ? Optional.empty() : Optional.of(answered.subList(0, needed));
    }

    boolean hasAsked(int validator) {
        return askedNs.containsKey(validator);
    }

    /** Asks whoever now has to be asked, for the first time or again. */
    void advance() {
        long nowNs = parts.nowNs();
        int answers = answered().size();
        if (answers >= needed) {
            return;
        }
        if (2 * answers >= needed) {
            usualNs = Math.min(usualNs, nowNs - beganNs);
        }
        IntPredicate open = validator -> parts.peers().isAble(validator)
                && question.eligible().test(validator)
                && !question.answered().test(validator);
        List<Integer> awaited = askedNs.keySet().stream().filter(open::test).toList();
        noteOverdue(awaited, nowNs);
        IntPredicate queued = validator -> parts.peers().isQueued(validator, nowNs - beganNs);
        if (nowNs >= retryNs) {
            retryNs = nowNs + Math.min(nowNs - beganNs, Timer.LONGEST_RETRY.ns());
            awaited.stream().filter(validator -> !queued.test(validator)).forEach(question.ask()::accept);
        }
        askSpares(answers, awaited, open, queued, nowNs);
    }

    /** Asks new validators until enough answers can be expected without the overdue ones. */
    private void askSpares(int answers, List<Integer> awaited, IntPredicate open, IntPredicate queued, long nowNs) {
        long expected = answers
                + awaited.stream()
                        .filter(validator -> !overdue.contains(validator))
                        .count();
        int hopedFor = answers + awaited.size();
        for (int spare : order) {
            // One that is no quicker than those it stands in for would only do their work again, in the same order.
            if (expected < needed
                    && !hasAsked(spare)
                    && open.test(spare)
                    && (hopedFor < needed || !queued.test(spare))) {
                expected++;
                hopedFor++;
                askedNs.put(spare, nowNs);
                question.ask().accept(spare);
            }
        }
    }

    private List<Integer> answered() {
        return order.stream()
                .filter(validator -> question.answered().test(validator)
                        && question.eligible().test(validator)
                        && !parts.peers().isLiar(validator))
                .toList();
    }

    /**
     * A validator is slow only by comparison: it has had as long again as half of the answers took, or all that a
     * quorum without a backlog would need, or says itself that it is far behind the rest.
     */
    private void noteOverdue(List<Integer> awaited, long nowNs) {
        Turns turns = parts.turns();
        long turnNs = turns.answerNs();
        int factor = leniency * turns.busyFactor();
        long comparedNs = usualNs + (usualNs == NEVER ? 0 : factor * Math.max(usualNs, turnNs / 4));
        for (int validator : awaited) {
            long sinceNs = Objects.requireNonNull(askedNs.get(validator));
            boolean slow = nowNs - sinceNs > comparedNs || turns.waitedNs(sinceNs) > factor * turnNs;
            boolean behind =
                    parts.peers().isOverloaded(validator) && nowNs - sinceNs > leniency * turns.leastAnswerNs() / 2;
            if ((slow || behind) && overdue.add(validator) && !behind && usualNs != NEVER) {
                parts.peers().wasSlow(validator);
            }
        }
    }
}
