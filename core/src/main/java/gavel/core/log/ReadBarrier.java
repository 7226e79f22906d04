package gavel.core.log;

import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.message.LogMessage;
import gavel.protocol.ledger.Ledger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds a read of the ledger until this process has applied every block that was committed before the read came.
 *
 * <p>It asks the first shard for the highest block that each process has committed or is locked on, and waits until it
 * has reached what a quorum says. A commit needs a quorum that is locked, and two quorums share an honest process. A
 * liar that claims too much is merely left out of that quorum. A process of another shard has one of the first do this
 * for it: its own validator's or, while that is silent, another's.
 */
final class ReadBarrier {

    /** So many questions need not wait for that, after a quiet spell. */
    private static final int BURST = 8;

    /** A read keeps its request in memory, even once its sender has hung up. */
    static final int MAX_READERS = 16_384;

    /** The reads that wait for the answers to one question, or to any later one. */
    private static final class Group {
        final List<Consumer<Freshness>> readers = new ArrayList<>();
        final Map<Peer, Long> otherShardsQuestions = new LinkedHashMap<>();
        final Map<Integer, Long> heights = new TreeMap<>();
        long question;
        long askedNs;
        boolean withoutQuorum;
    }

    private final Self self;
    private final Ledger ledger;
    private final Proofs proofs;
    private final Timing.Period resend;
    private final List<Group> asked = new ArrayList<>();
    private @Nullable Group gathering;
    private long lastQuestion;
    private long nextQuestionNs;
    private int standIn;
    private int readers;

    ReadBarrier(Self self, Ledger ledger, Proofs proofs) {
        this.self = self;
        this.ledger = ledger;
        this.proofs = proofs;
        this.resend = new Timing.Period(self.host(), Timer.LOG_RESEND.ns());
        this.nextQuestionNs = self.host().monotonicNs();
        this.standIn = self.validator();
    }

    void await(Consumer<Freshness> reader) {
        if (ledger.successor().isPresent()) {
            reader.accept(Freshness.CURRENT);
        } else if (readers >= MAX_READERS) {
            reader.accept(Freshness.BEHIND);
        } else {
            readers++;
            gathering().readers.add(reader);
        }
    }

    void onAsk(Peer from, long question) {
        if (self.shard() != 0 || !self.active()) {
            return;
        }
        if (from.shard() == 0) {
            self.send(from, new LogMessage.Height(question, proofs.promisedHeight(), false));
        } else {
            gathering().otherShardsQuestions.put(from, question);
        }
    }

    void onHeight(Peer from, LogMessage.Height answer) {
        boolean own = from.validator() == self.validator();
        if (from.shard() != 0
                || answer.question() > lastQuestion
                || (self.shard() != 0 && !own && from.validator() != standIn)) {
            return;
        }
        if (own) {
            standIn = self.validator();
        }
        for (Group group : asked) {
            if (group.question <= answer.question()) {
                group.heights.merge(from.validator(), answer.height(), Math::min);
                group.withoutQuorum |= self.shard() != 0 && answer.withoutQuorum();
            }
        }
        release();
    }

    void tick() {
        release();
        if (!asked.isEmpty() && resend.due()) {
            if (asked.getFirst().heights.isEmpty()) {
                standIn = standIn % self.cluster().size() + 1;
            }
            ask();
        }
    }

    /** Lets go of the reads that need wait no longer. */
    void release() {
        for (Group group : List.copyOf(asked)) {
            long waitedNs = self.host().monotonicNs() - group.askedNs;
            Freshness freshness = freshness(group, waitedNs);
            boolean mayRead = freshness != Freshness.BEHIND;
            if ((mayRead || waitedNs >= Timer.READ_WAIT.ns()) && asked.remove(group)) {
                readers -= group.readers.size();
                group.readers.forEach(reader -> reader.accept(freshness));
                if (mayRead) {
                    group.otherShardsQuestions.forEach((peer, question) -> self.send(
                            peer,
                            new LogMessage.Height(question, ledger.height(), freshness == Freshness.WITHOUT_QUORUM)));
                }
            }
        }
    }

    private Freshness freshness(Group group, long waitedNs) {
        if (isReached(group)) {
            return group.withoutQuorum ? Freshness.WITHOUT_QUORUM : Freshness.CURRENT;
        }
        return waitedNs >= Timer.READ_WITHOUT_QUORUM.ns() && !self.liveness().hasQuorum()
                ? Freshness.WITHOUT_QUORUM
                : Freshness.BEHIND;
    }

    private boolean isReached(Group group) {
        long reached = group.heights.values().stream()
                .filter(height -> height <= ledger.height())
                .count();
        return reached >= (self.shard() == 0 ? self.cluster().quorum() : 1);
    }

    private Group gathering() {
        if (gathering == null) {
            Group group = new Group();
            gathering = group;
            long waitNs = Math.max(0, nextQuestionNs - self.host().monotonicNs());
            self.host().after(Duration.ofNanos(waitNs), () -> {
                gathering = null;
                if (asked.isEmpty()) {
                    resend.restart();
                }
                ask();
                group.question = lastQuestion;
                group.askedNs = self.host().monotonicNs();
                nextQuestionNs = group.askedNs
                        + Math.max(nextQuestionNs - group.askedNs, -BURST * Timer.READ_PERIOD.ns())
                        + Timer.READ_PERIOD.ns();
                asked.add(group);
            });
        }
        return gathering;
    }

    /** Questions are numbered by the clock, so that an answer to an earlier boot does not pass for one to this. */
    private void ask() {
        lastQuestion = Math.max(lastQuestion + 1, self.host().wallNs());
        List<Peer> peers = self.shard() == 0
                ? self.shardPeers()
                : Stream.of(self.validator(), standIn)
                        .distinct()
                        .map(validator -> new Peer(validator, 0))
                        .toList();
        self.host().send(peers, new LogMessage.AskHeight(lastQuestion));
    }
}
