package gavel.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.TestCluster;
import gavel.protocol.Money;
import gavel.protocol.ledger.Account;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.KeyStatus;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Snapshot;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random histories of overlapping auctions, against a model that copies state and names what each payout awaits. */
class LedgerModelTest {
    private static final TestCluster KEYS = TestCluster.of(3, 2, 1);

    private static final class Trader {
        final List<Integer> oldKeys = new ArrayList<>();
        int key;
        boolean suspended;
        long credited;
        long charged;
        long paidOut;

        long balance() {
            return credited - charged - paidOut;
        }
    }

    private record Payout(String account, long cents, Set<String> awaits) {}

    /** Keys are copied at the listing, and funds at the close entry. */
    private static final class Day {
        final Map<String, Integer> keys = new TreeMap<>();
        final Set<String> barred = new HashSet<>();
        final Set<Integer> revoked = new HashSet<>();
        long closeNs;
        Map<String, Long> frozen;
        boolean cut;
    }

    private final Market market = new Market(KEYS);
    private final Map<String, Trader> traders = new LinkedHashMap<>();
    private final Map<String, Day> days = new LinkedHashMap<>();
    private final List<Payout> payouts = new ArrayList<>();
    private final Set<Long> settledCloses = new HashSet<>();
    private final Set<Integer> revoked = new HashSet<>();
    private Ledger ledger = new Ledger(KEYS.cluster());
    private int keys;
    private int names;
    private long orders;

    static IntStream seeds() {
        return IntStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theLedgerAgreesWithTheModelAfterEveryBlock(int seed) {
        Random random = new Random(seed);
        enrol();
        for (int step = 0; step < 200; step++) {
            act(random);
            closeAndPay();
            if (ledger.checkpointHeight() == ledger.height()) {
                Snapshot snapshot = Snapshot.of(ledger.snapshot().pages());
                ledger = new Ledger(KEYS.cluster());
                ledger.restore(snapshot);
            }
            compare();
        }
    }

    private void act(Random random) {
        String name = pick(traders.keySet(), random);
        Trader trader = traders.get(name);
        long cents = random.nextInt(100);
        switch (random.nextInt(days.isEmpty() ? 7 : 12)) {
            case 0 -> enrol();
            case 1, 2 -> {
                order(Market.credit("r" + ++names, name, cents));
                forgiveShortfalls(name);
                trader.credited += cents;
            }
            case 3 -> {
                order(Market.payOut("r" + ++names, name, cents));
                if (cents <= funds(name, "any later auction")) {
                    payouts.add(new Payout(name, cents, Set.copyOf(days.keySet())));
                }
            }
            case 4 -> suspendOrReadmit(name, random.nextBoolean());
            case 5 -> changeKey(name, random);
            // Some closes are shared, and the orders' dates pass some.
            case 6 -> list("day-" + ++names, 20L * (orders / 20 + random.nextInt(4)) + 1);
            case 7 -> cancel(pick(days.keySet(), random));
            case 8, 9 -> {
                String day = pick(days.keySet(), random);
                ledger.apply(List.of(market.close(day, 0)));
                days.get(day).cut = true;
            }
            default -> settle(pick(days.keySet(), random), name, cents);
        }
    }

    /** What charges have taken from a waiting payout is never paid. */
    private void forgiveShortfalls(String account) {
        long excess = payouts.stream()
                        .filter(it -> it.account().equals(account))
                        .mapToLong(Payout::cents)
                        .sum()
                - traders.get(account).balance();
        for (int at = payouts.size() - 1; excess > 0; at--) {
            Payout payout = payouts.get(at);
            long lost = payout.account().equals(account) ? Math.min(excess, payout.cents()) : 0;
            payouts.set(at, new Payout(payout.account(), payout.cents() - lost, payout.awaits()));
            excess -= lost;
        }
    }

    private void enrol() {
        String name = "trader-" + ++names;
        Trader trader = new Trader();
        trader.key = ++keys;
        order(Market.enrol(name, trader.key));
        traders.put(name, trader);
        days.values().stream().filter(day -> day.frozen == null).forEach(day -> day.keys.put(name, trader.key));
    }

    private void suspendOrReadmit(String name, boolean suspended) {
        traders.get(name).suspended = suspended;
        if (suspended) {
            bar(new Instruction.Suspend(name, true), day -> day.barred.add(name), day -> !mayBid(day, name));
        } else {
            order(new Instruction.Suspend(name, false));
        }
    }

    /** A revocation may also name the key of a planned change. */
    private void changeKey(String name, Random random) {
        Trader trader = traders.get(name);
        boolean planned = random.nextBoolean();
        if (planned || trader.oldKeys.isEmpty() || random.nextBoolean()) {
            trader.oldKeys.add(trader.key);
            trader.key = ++keys;
        }
        if (planned) {
            order(new Instruction.ChangeKey(name, Market.key(trader.key)));
            return;
        }
        revoked.addAll(trader.oldKeys);
        bar(
                new Instruction.Revoke(name, Market.key(trader.key)),
                day -> {
                    int old = day.keys.put(name, trader.key);
                    if (old != trader.key) {
                        day.revoked.add(old);
                    }
                },
                day -> !mayBid(day, name) || day.keys.get(name) == trader.key);
    }

    private static boolean mayBid(Day day, String account) {
        return day.keys.containsKey(account) && !day.barred.contains(account);
    }

    private void bar(Instruction instruction, Consumer<Day> effect, Predicate<Day> isSafe) {
        Outcome.Barred outcome = (Outcome.Barred) order(instruction);
        List<Digest> reached = new ArrayList<>();
        List<Digest> missed = new ArrayList<>();
        days.forEach((name, day) -> {
            if (orders < day.closeNs
                    && !settledCloses.contains(day.closeNs)
                    && days.values().stream().noneMatch(other -> other.cut && other.closeNs == day.closeNs)) {
                effect.accept(day);
            }
            (isSafe.test(day) ? reached : missed).add(market.id(name));
        });
        assertThat(outcome.reached()).isEqualTo(reached);
        assertThat(outcome.missed()).isEqualTo(missed);
        assertThat(ledger.judge(market.order(instruction))).isEqualTo(new Outcome.Barred(true, reached, missed));
        orders++;
    }

    private void list(String name, long closeNs) {
        order(market.list(name, closeNs));
        if (days.size() < Ledger.MAX_UNSETTLED) {
            Day day = new Day();
            day.closeNs = closeNs;
            traders.forEach((account, trader) -> {
                day.keys.put(account, trader.key);
                if (trader.suspended) {
                    day.barred.add(account);
                }
            });
            days.put(name, day);
        }
    }

    private void cancel(String name) {
        order(new Instruction.Cancel(market.id(name), "test"));
        if (days.get(name).frozen == null) {
            days.remove(name);
        }
    }

    private void settle(String name, String winner, long bid) {
        Map<String, Long> frozen = days.get(name).frozen;
        long cents = frozen == null ? bid : Math.min(bid, frozen.getOrDefault(winner, 0L));
        ledger.apply(List.of(market.settle(name, winner, cents)));
        if (frozen != null) {
            traders.get(winner).charged += cents;
            settledCloses.add(days.remove(name).closeNs);
        }
    }

    private void closeAndPay() {
        while (!payouts.isEmpty() && Collections.disjoint(payouts.getFirst().awaits(), days.keySet())) {
            Payout payout = payouts.removeFirst();
            Trader trader = traders.get(payout.account());
            trader.paidOut += Math.min(payout.cents(), trader.balance());
        }
        days.forEach((name, day) -> {
            if (day.cut && days.values().stream().allMatch(other -> other.frozen == null)) {
                day.frozen = new HashMap<>();
                traders.keySet().forEach(account -> day.frozen.put(account, funds(account, name)));
            }
        });
    }

    private long funds(String account, String day) {
        long withheld = payouts.stream()
                .filter(payout ->
                        payout.account().equals(account) && !payout.awaits().contains(day))
                .mapToLong(Payout::cents)
                .sum();
        return Math.max(0, traders.get(account).balance() - withheld);
    }

    private void compare() {
        traders.forEach((name, trader) -> {
            Account account = ledger.account(name).orElseThrow();
            assertThat(Stream.of(account.credited(), account.charged(), account.paidOut(), account.free())
                            .map(Money::cents))
                    .containsExactly(trader.credited, trader.charged, trader.paidOut, funds(name, "any later auction"));
        });
        assertThat(ledger.unsettled())
                .extracting(auction -> auction.listing().name())
                .containsExactlyElementsOf(days.keySet());
        days.forEach((name, day) -> {
            Auction auction = ledger.auction(market.id(name)).orElseThrow();
            assertThat(auction.closeEntry().isPresent()).isEqualTo(day.frozen != null);
            Map<String, Integer> admitted = new TreeMap<>();
            for (int key = 1; key <= keys; key++) {
                int number = auction.bidders().number(Market.key(key));
                KeyStatus status = auction.bidders().status(Market.key(key));
                assertThat(status == KeyStatus.REVOKED).isEqualTo(day.revoked.contains(key));
                assertThat(ledger.isRevoked(Market.key(key))).isEqualTo(revoked.contains(key));
                if (status == KeyStatus.ADMITTED) {
                    String account = auction.bidders().name(number);
                    assertThat(admitted.put(account, key)).isNull();
                    assertThat(auction.bidders().fundsCents(number))
                            .isEqualTo(day.frozen == null ? funds(account, name) : day.frozen.get(account));
                }
            }
            Map<String, Integer> expected = new TreeMap<>(day.keys);
            expected.keySet().removeAll(day.barred);
            assertThat(admitted).isEqualTo(expected);
        });
    }

    /** The market dates its orders by counting them. */
    private Outcome order(Instruction instruction) {
        Order order = market.order(instruction);
        orders++;
        ledger.apply(List.of(order));
        return ledger.decided(order).orElseThrow().outcome();
    }

    private static String pick(Set<String> names, Random random) {
        return List.copyOf(names).get(random.nextInt(names.size()));
    }
}
