package gavel.client;

import static gavel.client.ScriptedCluster.LIARS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.within;

import gavel.client.clock.Times;
import gavel.protocol.api.Replies;
import gavel.protocol.api.Status;
import gavel.protocol.api.Urls;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Refusal;
import gavel.protocol.log.OrderReply;
import gavel.protocol.market.Capacity;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExchangeTest extends OnScriptedCluster {
    private static final Instruction SUSPEND = new Instruction.Suspend("anna", true);
    private static final Instruction CANCEL = new Instruction.Cancel(Digest.ZERO, "storm");

    @ParameterizedTest
    @ValueSource(longs = {0, 1_000})
    void liarsCannotMoveTheHeightThatIsSigned(long lie) {
        order(asked -> asked.reply(new Replies.Height(asked.turn() < LIARS ? lie : 40)), new Outcome.Applied());
        assertThat(signed()).isEqualTo(new Order.After(40, SUSPEND));
    }

    @Test
    void nothingIsSignedOnTheWordOfValidatorsThatHearNoQuorum() {
        AtomicInteger answers = new AtomicInteger();
        order(
                asked -> {
                    if (answers.incrementAndGet() <= ScriptedCluster.SIZE) {
                        asked.replyWithoutQuorum(new Replies.Height(39));
                    } else {
                        asked.reply(new Replies.Height(40));
                    }
                },
                new Outcome.Applied());
        assertThat(signed()).isEqualTo(new Order.After(40, SUSPEND));
    }

    @Test
    void anOrderThatTheLedgerMayHaveForgottenIsNotCalledRefused() {
        assertThatExceptionOfType(ClusterException.class)
                .isThrownBy(() ->
                        order(asked -> asked.reply(new Replies.Height(40)), new Outcome.Refused(Refusal.TOO_OLD, "")))
                .withMessageContaining("whether it took effect is not known")
                .matches(failure -> !failure.isRefusal());
    }

    @Test
    void aCancellationWithoutAQuorumSignsTheHighestBlockThatIsProved() {
        Replies.LatestCommit forged = new Replies.LatestCommit(Optional.of(servers.commit(1_000, LIARS)));
        Replies.LatestCommit sound = new Replies.LatestCommit(Optional.of(servers.commit(40, ScriptedCluster.QUORUM)));
        cancel(asked -> asked.reply(asked.validator() <= LIARS ? forged : sound));
        assertThat(signed()).isEqualTo(new Order.AtLeast(40, CANCEL));
    }

    @Test
    void aCancellationIsNotSignedUntilSomebodyGivesAHeight() {
        AtomicInteger questions = new AtomicInteger();
        Replies.LatestCommit sound = new Replies.LatestCommit(Optional.of(servers.commit(40, ScriptedCluster.QUORUM)));
        cancel(asked -> {
            if (questions.incrementAndGet() <= ScriptedCluster.SIZE) {
                asked.fail(503, "busy");
            } else {
                asked.reply(sound);
            }
        });
        assertThat(signed()).isEqualTo(new Order.AtLeast(40, CANCEL));
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void aSuspensionWaitsForTheValidatorsTimeIfThisMachinesIsWrong(int hours) {
        long aheadNs = Duration.ofHours(hours).toNanos();
        AtomicInteger questions = new AtomicInteger();
        suspend(asked -> {
            if (asked.validator() > LIARS && questions.incrementAndGet() <= 3 * ScriptedCluster.SIZE) {
                asked.fail(503, "busy");
            } else {
                asked.reply(status(aheadNs));
            }
        });
        assertThat(sent().issuedNs())
                .isCloseTo(
                        Times.nowNs() + aheadNs, within(Duration.ofMinutes(10).toNanos()));
    }

    @Test
    void oneValidatorCanBearOutARightClockAndLiarsCannotMoveIt() {
        suspend(asked -> {
            if (asked.validator() > LIARS) {
                asked.fail(503, "busy");
            } else {
                asked.reply(status(Duration.ofHours(asked.validator() - 1).toNanos()));
            }
        });
        assertThat(sent().issuedNs())
                .isCloseTo(Times.nowNs(), within(Duration.ofMinutes(10).toNanos()));
    }

    @Test
    void inAnOutageARepeatIsTheSameOrderUntilAnotherComesBetween(@TempDir Path folder) {
        AtomicBoolean undone = new AtomicBoolean();
        servers.script = asked -> {
            switch (asked.path()) {
                case Urls.STATUS -> asked.reply(status(0));
                case Urls.CANCELLATIONS ->
                    asked.reply(
                            asked.body().length == 0
                                    ? new Replies.LatestCommit(Optional.empty())
                                    : new Replies.Holding(!undone.get()));
                default -> asked.fail(503, "it hears no quorum");
            }
        };
        Exchange running = network.client().exchange(servers.exchange);
        assertThat(IntStream.range(0, 2).map(_ -> amend(running, 20))).containsExactly(1, 1);

        IntUnaryOperator inANewProcess =
                mw -> amend(network.client().exchange(servers.exchange).keepingOrdersIn(folder), mw);
        assertThat(IntStream.of(30, 30, 40, 30).map(inANewProcess)).containsExactly(2, 2, 3, 4);

        undone.set(true);
        assertThat(inANewProcess.applyAsInt(30)).isEqualTo(5);
    }

    /** Returns how many different orders the validators have been asked to hold. */
    private int amend(Exchange exchange, int mw) {
        UrgentOrder order = exchange.amend(Digest.ZERO, List.of(new Capacity.Level(0, mw)));
        order.holders().join();
        order.outcome().cancel(false);
        return (int) servers.heard.stream()
                .filter(asked -> asked.path().equals(Urls.CANCELLATIONS) && asked.body().length > 0)
                .map(asked -> Wire.decode(Order.class, asked.body()).subject())
                .distinct()
                .count();
    }

    private Status status(long aheadNs) {
        return new Status(servers.cluster.id(), 1, 0, Times.nowNs() + aheadNs, false, List.of(), 0, 0);
    }

    private void suspend(ScriptedCluster.Script status) {
        servers.script = asked -> {
            switch (asked.path()) {
                case Urls.STATUS -> status.answer(asked);
                case Urls.HEIGHT -> asked.reply(new Replies.Height(40));
                default -> asked.reply(new OrderReply(new Outcome.Repeated(), Optional.empty()));
            }
        };
        Futures.await(
                network.client().exchange(servers.exchange).suspend("anna").outcome());
    }

    private void cancel(ScriptedCluster.Script latestCommit) {
        servers.script = asked -> {
            switch (asked.path()) {
                case Urls.HEIGHT -> asked.fail(503, "it is still catching up with its peers");
                case Urls.ORDERS -> asked.reply(new OrderReply(new Outcome.Repeated(), Optional.empty()));
                default -> {
                    if (asked.body().length == 0) {
                        latestCommit.answer(asked);
                    } else {
                        asked.reply(new Replies.Holding(true));
                    }
                }
            }
        };
        Futures.await(network.client()
                .exchange(servers.exchange)
                .cancel(Digest.ZERO, "storm")
                .outcome());
    }

    private void order(ScriptedCluster.Script height, Outcome unproved) {
        servers.script = asked -> {
            if (asked.path().equals(Urls.HEIGHT)) {
                height.answer(asked);
            } else if (asked.path().equals(Urls.STATUS)) {
                asked.reply(status(0));
            } else {
                asked.reply(new OrderReply(unproved, Optional.empty()));
            }
        };
        Futures.await(network.client().exchange(servers.exchange).order(SUSPEND));
    }

    private Order.Content signed() {
        return sent().content();
    }

    private Order sent() {
        return servers.heard.stream()
                .filter(asked -> asked.path().equals(Urls.ORDERS))
                .map(asked -> Wire.decode(Order.class, asked.body()))
                .findFirst()
                .orElseThrow();
    }
}
