package gavel.core;

import gavel.core.host.Busy;
import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.log.ControlLog;
import gavel.core.log.Freshness;
import gavel.core.receipt.ClientRequest;
import gavel.core.receipt.Sender;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.ledger.Account;
import gavel.protocol.ledger.Auction;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Lets out a refusal that rests on what this process lacks only once a quorum has shown that it lacks nothing. A listing,
 * an enrolment, a credit or a withdrawal may be confirmed to a client before it gets here. If the process cannot tell, or
 * was behind, the client is told to ask again.
 */
final class Refusals {
    /** The most entries whose requests wait here. Strangers get half, so they cannot take a trader's place. */
    private static final int MOST_WAITING = 32_768;

    /**
     * What could have made a reason pass. If this is the same before and after the wait, the reason was true before it. A
     * second judgement alone would not show that: it could count a bid but not the withdrawal that made room for it.
     */
    private record Grounds(Optional<Account> account, List<Digest> unsettled, int changes) {
        static final Grounds NONE = new Grounds(Optional.empty(), List.of(), 0);
    }

    /** One request's wait, which ends once. */
    private static final class Wait {
        final boolean restsOnBooks;
        final int entries;
        final Consumer<Boolean> then;
        boolean ended;

        Wait(boolean restsOnBooks, int entries, Consumer<Boolean> then) {
            this.restsOnBooks = restsOnBooks;
            this.entries = entries;
            this.then = then;
        }

        void end(boolean current) {
            if (!ended) {
                ended = true;
                then.accept(current);
            }
        }
    }

    private final Self self;
    private final ControlLog log;
    private final Map<Digest, AuctionRun> runs;
    private List<Wait> gathering = new ArrayList<>();
    private long nextQuestionNs;
    private int waiting;

    Refusals(Self self, ControlLog log, Map<Digest, AuctionRun> runs) {
        this.self = self;
        this.log = log;
        this.runs = runs;
        this.nextQuestionNs = self.host().monotonicNs();
    }

    void confirm(Digest auction, Entries entries, Sender sender, Answers answers, Consumer<Answers> reply) {
        if (answers.answers().stream().allMatch(answer -> inDoubt(answer).isEmpty())) {
            reply.accept(answers);
            return;
        }
        Map<Integer, Optional<Grounds>> before = new TreeMap<>();
        IntStream.range(0, entries.count())
                .forEach(i -> inDoubt(answers.answers().get(i))
                        .ifPresent(reason -> before.put(i, grounds(auction, entries.only(i), reason))));
        Consumer<Boolean> answer = current -> {
            List<Answers.Answer> all = new ArrayList<>(answers.answers());
            before.forEach((i, grounds) ->
                    all.set(i, confirmed(auction, entries.only(i), all.get(i), grounds.filter(_ -> current))));
            reply.accept(new Answers(answers.certificates(), all));
        };
        if (before.values().stream().allMatch(Optional::isEmpty)
                || !self.liveness().hasQuorum()
                || waiting + entries.count() > (sender.known() ? MOST_WAITING : MOST_WAITING / 2)) {
            answer.accept(false);
            return;
        }
        waiting += entries.count();
        boolean restsOnBooks = before.values().stream()
                .anyMatch(grounds -> grounds.flatMap(Grounds::account).isPresent());
        Wait wait = new Wait(restsOnBooks, entries.count(), answer);
        if (gathering.isEmpty()) {
            long restNs = Math.max(0, nextQuestionNs - self.host().monotonicNs());
            self.host().after(Duration.ofNanos(restNs), this::ask);
        }
        gathering.add(wait);
        if (!answers.certificates().isEmpty()) {
            self.host().after(Timer.REFUSAL_BESIDE_RECEIPTS.duration(), () -> wait.end(false));
        }
    }

    private void ask() {
        List<Wait> group = gathering;
        gathering = new ArrayList<>();
        nextQuestionNs = self.host().monotonicNs() + Timer.REFUSAL_PERIOD.ns();
        whenCurrent(group.stream().anyMatch(wait -> wait.restsOnBooks), current -> {
            for (Wait wait : group) {
                waiting -= wait.entries;
                wait.end(current);
            }
        });
    }

    private static Optional<Reason> inDoubt(Answers.Answer answer) {
        return answer instanceof Answers.Refused(Reason reason, int _)
                        && !reason.isFinal()
                        && reason != Reason.BAD_PROOF
                        && !reason.isAboutValidator()
                ? Optional.of(reason)
                : Optional.empty();
    }

    private Answers.Answer confirmed(Digest auction, Entries entry, Answers.Answer refusal, Optional<Grounds> before) {
        AuctionRun run = runs.get(auction);
        if (run != null && run.lanes().deposits().holdsCopy(entry)) {
            return new Answers.Pending();
        }
        if (before.isPresent()
                && before.equals(grounds(auction, entry, inDoubt(refusal).orElseThrow()))) {
            return refusal;
        }
        if (!self.liveness().hasQuorum()) {
            return ClientRequest.refusal(Reason.NO_QUORUM);
        }
        self.host().meter().busy(Busy.UNCONFIRMED_REFUSAL, 1);
        return ClientRequest.refusal(Reason.BUSY);
    }

    /** Empty unless the reason holds now, as far as this process knows. */
    private Optional<Grounds> grounds(Digest auction, Entries entry, Reason reason) {
        AuctionRun run = runs.get(auction);
        if (reason == Reason.UNKNOWN_AUCTION) {
            return Optional.of(Grounds.NONE)
                    .filter(_ -> log.ledger().auction(auction).isEmpty()
                            && run == null
                            && log.ledger().ended(auction).isEmpty());
        }
        if (run == null || !run.lanes().deposits().objection(entry).equals(Optional.of(reason))) {
            return Optional.empty();
        }
        if (reason == Reason.UNKNOWN_ACCOUNT) {
            return Optional.of(Grounds.NONE);
        }
        int account = run.auction().bidders().number(entry.key(0));
        List<Digest> unsettled = List.of();
        int changes = 0;
        if (reason == Reason.INSUFFICIENT_FUNDS) {
            unsettled = log.ledger().unsettled().stream().map(Auction::id).toList();
            for (AuctionRun other : unsettled()) {
                OptionalInt counted = other.lanes().deposits().changeCount(account);
                if (counted.isEmpty()) {
                    return Optional.empty();
                }
                changes += counted.getAsInt();
            }
        }
        return Optional.of(new Grounds(Optional.of(log.ledger().account(account)), unsettled, changes));
    }

    /** Both questions share their packets. If the log brings another auction, whose book nobody asked about, the grounds differ. */
    private void whenCurrent(boolean withBooks, Consumer<Boolean> then) {
        List<Boolean> answers = new ArrayList<>();
        Consumer<Boolean> gather = current -> {
            answers.add(current);
            if (answers.size() == 2) {
                then.accept(!answers.contains(false));
            }
        };
        log.whenCurrent(freshness -> gather.accept(freshness == Freshness.CURRENT));
        whenCounted(withBooks ? unsettled().iterator() : Collections.emptyIterator(), gather);
    }

    /**
     * Tells {@code then} whether every entry that has a receipt by now, in any unsettled auction, has been counted.
     *
     * @param account the one whose sweeps and commits must also have freed their deposits, or empty for all
     */
    void whenCounted(OptionalInt account, Consumer<Boolean> then) {
        whenCounted(
                unsettled().iterator(),
                counted -> afterWalks(unsettled().iterator(), account, () -> then.accept(counted)));
    }

    private static void afterWalks(Iterator<AuctionRun> left, OptionalInt account, Runnable then) {
        if (left.hasNext()) {
            left.next().lanes().afterWalks(account, () -> afterWalks(left, account, then));
        } else {
            then.run();
        }
    }

    private static void whenCounted(Iterator<AuctionRun> left, Consumer<Boolean> then) {
        if (left.hasNext()) {
            left.next().lanes().deposits().whenCounted(counted -> {
                if (counted) {
                    whenCounted(left, then);
                } else {
                    then.accept(false);
                }
            });
        } else {
            then.accept(true);
        }
    }

    private List<AuctionRun> unsettled() {
        return runs.values().stream().filter(run -> !run.isSettled()).toList();
    }
}
