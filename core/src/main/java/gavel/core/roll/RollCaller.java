package gavel.core.roll;

import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.lane.Replica;
import gavel.core.message.RollMessage;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.quorum.Checks;
import gavel.protocol.quorum.Voice;
import gavel.protocol.quorum.Vote;
import gavel.protocol.roll.Asker;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * One call of this process's, from its askers to a quorum's signatures on a roll that it has worked out too. Only speed depends on it.
 * The signers each count to their own tips, which agree unless an asker is bidding. It then names its own, which have passed theirs by now.
 */
final class RollCaller {
    private static final int MOST_ROUNDS = 6;
    private static final int ROUNDS_WITH_SETTLED = 3;

    record Certified(Roll roll, Certificate certificate) {
        Rolls.Proof proof(int asker) {
            return (question, serial, room) -> roll.extract(asker, question, serial, certificate, room);
        }
    }

    private final Self self;
    private final Clerk clerk;
    private final long number;
    private final List<Asker> askers;
    private final long oldestNs;
    private final Consumer<Optional<Certified>> then;
    private final Map<Digest, Roll> rolls = new LinkedHashMap<>();

    /** Each signer's last few votes, by their statements. */
    private final Map<Integer, Map<Digest, Vote>> votes = new TreeMap<>();

    private final BitSet answered = new BitSet();
    private final BitSet forgers = new BitSet();
    private Optional<Clerk.Basis> basis = Optional.empty();
    private boolean isPush;
    private int rounds;
    private int lateRounds;
    private long roundNs;
    private boolean rolling;
    private boolean counting;
    private boolean done;

    /** @param oldestNs votes with an earlier time are of no use to the askers */
    RollCaller(
            Self self,
            Clerk clerk,
            long number,
            List<Asker> askers,
            long oldestNs,
            Consumer<Optional<Certified>> then) {
        this.self = self;
        this.clerk = clerk;
        this.number = number;
        this.askers = askers;
        this.oldestNs = oldestNs;
        this.then = then;
    }

    /** Unless the answer is wanted at once, it spares the shard a first round that would often be in vain. */
    void start(boolean atOnce) {
        self.host().after(Timer.ROLL_LIFE.duration(), () -> finish(Optional.empty()));
        isPush = !atOnce;
        if (atOnce) {
            beginRound(_ -> new RollMessage.Call(number, askers, true));
        } else {
            self.broadcast(new RollMessage.Call(number, askers, false));
            self.host().after(Timer.ROLL_LEAD.duration(), () -> recall(0));
        }
    }

    void onSigned(int signer, RollMessage.Signed signed) {
        Map<Digest, Vote> theirs = votes.computeIfAbsent(signer, _ -> new HashMap<>());
        Vote vote = signed.vote();
        if (theirs.size() < MOST_ROUNDS
                && !forgers.get(signer)
                && vote.validator() == signer
                && vote.belongsTo(self.cluster())
                && vote.timeNs() >= oldestNs) {
            theirs.put(signed.statement(), vote);
            answered.set(signer);
            advance();
        }
    }

    private void beginRound(Function<Heights, RollMessage> message) {
        int round = ++rounds;
        roundNs = self.host().monotonicNs();
        answered.clear();
        // Not all may have a settled auction in memory, so only a push names those, and only at first.
        List<Replica> replicas = clerk.replicasAnd(_ -> isPush && round <= ROUNDS_WITH_SETTLED);
        Heights held = Heights.of(replicas, lane -> Math.min(lane.held(), lane.goal()));
        self.broadcast(message.apply(held));

        Clerk.Basis now = clerk.basis(held);
        if (!basis.equals(Optional.of(now))) {
            basis = Optional.of(now);
            rolling = true;
            clerk.roll(askers, held, roll -> roll, roll -> {
                rolling &= !basis.equals(Optional.of(now));
                rolls.putIfAbsent(roll.statement(), roll);
                advance();
            });
        }
        // Signers that are slow to answer have no time for more rounds.
        self.host().after(Timer.ROLL_ROUND.duration().multipliedBy(1L << lateRounds), () -> {
            lateRounds += rounds == round ? 1 : 0;
            recall(round);
        });
    }

    private void recall(int after) {
        if (!done && rounds == after && rounds < MOST_ROUNDS) {
            beginRound(held -> new RollMessage.Recall(number, held.frontiers()));
        }
    }

    private void advance() {
        if (done || counting) {
            return;
        }

        for (Roll roll : rolls.values()) {
            List<Vote> cast = votes.values().stream()
                    .map(theirs -> theirs.get(roll.statement()))
                    .filter(Objects::nonNull)
                    .toList();
            Optional<List<Vote>> quorum = Voice.choose(cast, self.cluster().quorum());
            if (quorum.isPresent()) {
                count(roll, quorum.get());
                return;
            }
        }

        if (!rolling && answered.cardinality() >= self.cluster().quorum()) {
            // Liars can hurry a round, and must not use them all up before this process has caught up.
            int round = rounds;
            long leastNs = Timer.ROLL_LOOK.ns() * (round - 1) * (round - 1);
            answered.clear();
            self.host()
                    .after(
                            Duration.ofNanos(
                                    Math.max(0, roundNs + leastNs - self.host().monotonicNs())),
                            () -> recall(round));
        }
    }

    private void count(Roll roll, List<Vote> quorum) {
        counting = true;
        clerk.work(() -> forgeries(roll, quorum), forged -> {
            counting = false;
            if (forged.isEmpty()) {
                finish(Optional.of(new Certified(roll, Certificate.of(quorum))));
            }
            forged.forEach(forgers::set);
            forged.forEach(votes::remove);
            advance();
        });
    }

    private List<Integer> forgeries(Roll roll, List<Vote> quorum) {
        Checks checks = new Checks(self.cluster());
        Map<Integer, BooleanSupplier> verdicts = new TreeMap<>();
        quorum.forEach(vote -> verdicts.put(vote.validator(), checks.vote(self.shard(), roll.statement(), vote)));
        verdicts.values().removeIf(BooleanSupplier::getAsBoolean);
        return List.copyOf(verdicts.keySet());
    }

    private void finish(Optional<Certified> outcome) {
        if (!done) {
            done = true;
            then.accept(outcome);
        }
    }
}
