package gavel.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.LogNet;
import gavel.core.TestCluster;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Role;
import gavel.protocol.market.Capacity;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One key gives a heap or a stream of orders, among 4 validators in two shards. Waits are counted in blocks. */
class FloodedOrdersTest {
    private static final long TODAY_NS = 1_000_000;
    private static final long TOMORROW_NS = 86_400_000_000_000L;
    private static final int ACCOUNTS = 400;

    private final Market market = new Market(TestCluster.of(4, 3, 2));
    private final LogNet net = new LogNet(market.keys);
    private final SigningKey flooder = SigningKey.generate(new Random(1));
    private long given;

    @BeforeEach
    void list() {
        for (Instruction instruction : List.of(
                new Instruction.GrantKey("flooder", flooder.verifyingKey(), List.of(Role.MARKET, Role.ACCOUNTS)),
                new Instruction.Enrol(IntStream.range(0, ACCOUNTS)
                        .mapToObj(n -> ((Instruction.Enrol) Market.enrol("a" + n, n + 1))
                                .accounts()
                                .getFirst())
                        .toList()),
                market.listMegawatts("today", TODAY_NS),
                market.listMegawatts("tomorrow", TOMORROW_NS))) {
            long next = ledger().height() + 1;
            net.log(1).submit(market.order(instruction));
            net.msUntilHeight(next);
        }
    }

    @Test
    void postdatedOrdersTakeNoPlace() {
        for (int n = 0; n < 70; n++) {
            Order own = sign(TOMORROW_NS, new Instruction.RevokeKey("flooder"));
            assertThat(hold(own, 1, 2, 3, 4)).containsOnly(false);
            net.log(1).order(market.keys.verified(own), _ -> {});
        }
        List<Outcome> said = new ArrayList<>();
        net.log(1).order(market.keys.verified(credit()), reply -> said.add(reply.outcome()));
        net.msUntil(() -> !said.isEmpty());
        assertThat(said).containsExactly(new Outcome.Applied());
    }

    /** A backdated suspension comes before that close's first cut by right, so this stream starts after it. */
    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false", "false, true"})
    void aStreamHoldsUpNoCutNoResultNoCreditAndNoListing(boolean amends, boolean isBackdated) {
        IntFunction<Order> stream = n -> sign(isBackdated ? 1000 : 2 * TODAY_NS, amends ? amend(n) : suspend(n));
        if (isBackdated && !amends) {
            submit(market.close("today", 0));
            net.msUntil(() -> !ledger().wants(market.close("today", 0)));
        }
        for (Command command : List.of(
                market.close("today", 0),
                market.close("today", 1),
                market.settle("today", "a0", 0),
                credit(),
                market.order(market.list("later", 2 * TOMORROW_NS)))) {
            assertThat(blocksBeside(stream, () -> submit(command), () -> !ledger().wants(command)))
                    .as(command.getClass().getSimpleName())
                    .isLessThanOrEqualTo(4);
        }
    }

    @Test
    void norTheCancellationOfTheAuctionThatItAmends() {
        Order cancel = market.order(new Instruction.Cancel(market.id("tomorrow"), "Storm"));
        assertThat(blocksBeside(n -> sign(1000, amend(n)), () -> submit(cancel), () -> !ledger().wants(cancel)))
                .isLessThanOrEqualTo(4);
    }

    @Test
    @ExpectedToFail(
            value = "until 10 s after the close, nothing tells a backdated bar from a timely one",
            withExceptions = AssertionError.class)
    void norDoBackdatedBarsHoldUpTheFirstCut() {
        Command cut = market.close("today", 0);
        assertThat(blocksBeside(n -> sign(1000, suspend(n)), () -> submit(cut), () -> !ledger().wants(cut)))
                .isLessThanOrEqualTo(4);
    }

    @Test
    void aHeapOfAmendmentsLeavesRoomForABarAndACancellationAndTheBarDoesNotWait() {
        net.kill(3, 0);
        net.kill(4, 0);
        IntStream.range(0, 300).forEach(mw -> hold(market.signed(ledger().height(), amend(mw), flooder), 1, 2));
        Order bar = sign(TODAY_NS - 1000, suspend(0));
        assertThat(hold(bar, 1, 2)).containsOnly(true);
        assertThat(hold(sign(TODAY_NS, new Instruction.Cancel(market.id("today"), "Storm")), 1, 2))
                .containsOnly(true);

        long height = ledger().height();
        net.start(3, 4);
        net.msUntil(() -> ledger().decided(bar).isPresent() && ledger().endedCount() == 1);
        assertThat(ledger().height() - height).isLessThanOrEqualTo(4);
    }

    @Test
    void cancellationsOfOneAuctionLeaveRoomForAnothers() {
        net.kill(3, 0);
        net.kill(4, 0);
        IntStream.range(0, 260)
                .forEach(n -> hold(sign(1000, new Instruction.Cancel(market.id("tomorrow"), "n" + n)), 1));
        assertThat(hold(sign(1000, new Instruction.Cancel(market.id("today"), "Storm")), 1))
                .containsOnly(true);
    }

    @Test
    void theLastOfManyAmendmentsOfALotIsHeldAndAnEarlierOneIsNot() {
        net.kill(3, 0);
        net.kill(4, 0);
        List<Order> orders =
                IntStream.range(0, 300).mapToObj(mw -> sign(1000, amend(mw))).toList();
        assertThat(orders).allMatch(order -> hold(order, 1).equals(List.of(true)));
        assertThat(hold(orders.getFirst(), 1)).containsOnly(false);

        net.kill(1, 0);
        net.start(1, 3, 4);
        net.runMs(3_000);
        assertThat(ledger().auction(market.id("tomorrow")).orElseThrow().offeredMw(0))
                .isEqualTo(299);
    }

    /** The stream keeps 20 orders waiting at every validator. */
    private long blocksBeside(IntFunction<Order> stream, Runnable start, BooleanSupplier isDone) {
        List<Order> waiting = new ArrayList<>();
        long from = ledger().height();
        Runnable fill = () -> {
            waiting.removeIf(order -> !ledger().wants(order));
            while (waiting.size() < 20) {
                waiting.add(stream.apply((int) (given % (ACCOUNTS - 1)) + 1));
                Verified<Order> next = market.keys.verified(waiting.getLast());
                IntStream.rangeClosed(1, 4)
                        .forEach(validator -> net.log(validator).hold(next, _ -> {}));
            }
        };
        fill.run();
        start.run();
        net.msUntil(() -> {
            fill.run();
            return isDone.getAsBoolean() || ledger().height() > from + 30;
        });
        return ledger().height() - from;
    }

    private void submit(Command command) {
        IntStream.rangeClosed(1, 4).forEach(validator -> net.log(validator).submit(command));
    }

    private Order credit() {
        return market.order(Market.credit("in", "a0", 1));
    }

    private Instruction amend(int mw) {
        return new Instruction.Amend(market.id("tomorrow"), List.of(new Capacity.Level(0, mw)));
    }

    private static Instruction suspend(int account) {
        return new Instruction.Suspend("a" + account, true);
    }

    private Order sign(long dateNs, Instruction instruction) {
        return Order.sign(market.cluster, flooder, dateNs + given++, new Order.AtLeast(ledger().height(), instruction));
    }

    private Ledger ledger() {
        return net.log(2).ledger();
    }

    private List<Boolean> hold(Order order, int... holders) {
        List<Boolean> said = new ArrayList<>();
        Verified<Order> verified = market.keys.verified(order);
        IntStream.of(holders).forEach(holder -> net.log(holder).hold(verified, said::add));
        net.msUntil(() -> said.size() == holders.length);
        return said;
    }
}
