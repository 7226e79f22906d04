package gavel.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.TestCluster;
import gavel.protocol.Money;
import gavel.protocol.ledger.Account;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Snapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random histories of overlapping auctions, against a model that copies state and names what each payout awaits. */
class LedgerModelTest {
    private static final TestCluster KEYS = TestCluster.of(3, 2, 1);

    private static final class Trader {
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
        Map<String, Long> frozen;
        boolean cut;
    }

    private final Market market = new Market(KEYS);
    private final Map<String, Trader> traders = new LinkedHashMap<>();
    private final Map<String, Day> days = new LinkedHashMap<>();
    private final List<Payout> payouts = new ArrayList<>();
    private Ledger ledger = new Ledger(KEYS.cluster());
    private int keys;
    private int names;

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
                trader.credited += cents;
            }
            case 3 -> {
                order(Market.payOut("r" + ++names, name, cents));
                if (cents <= funds(name, "any later auction")) {
                    payouts.add(new Payout(name, cents, Set.copyOf(days.keySet())));
                }
            }
            case 4 -> {
                trader.suspended = random.nextBoolean();
                order(new Instruction.Suspend(name, trader.suspended));
            }
            case 5 -> {
                trader.key = ++keys;
                order(new Instruction.ChangeKey(name, Market.key(trader.key)));
            }
            case 6 -> list("day-" + ++names);
            case 7 -> cancel(pick(days.keySet(), random));
            case 8, 9 -> {
                String day = pick(days.keySet(), random);
                ledger.apply(List.of(market.close(day, 0)));
                days.get(day).cut = true;
            }
            default -> settle(pick(days.keySet(), random), name, cents);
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

    private void list(String name) {
        order(market.list(name));
        if (days.size() < Ledger.MAX_UNSETTLED) {
            Day day = new Day();
            traders.forEach((account, trader) -> day.keys.put(account, trader.suspended ? -1 : trader.key));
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
            days.remove(name);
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
                if (number >= 0) {
                    String account = auction.bidders().name(number);
                    assertThat(admitted.put(account, key)).isNull();
                    assertThat(auction.bidders().fundsCents(number))
                            .isEqualTo(day.frozen == null ? funds(account, name) : day.frozen.get(account));
                }
            }
            day.keys.values().removeIf(key -> key < 0);
            assertThat(admitted).isEqualTo(day.keys);
        });
    }

    private void order(Instruction instruction) {
        ledger.apply(List.of(market.order(instruction)));
    }

    private static String pick(Set<String> names, Random random) {
        return List.copyOf(names).get(random.nextInt(names.size()));
    }
}
