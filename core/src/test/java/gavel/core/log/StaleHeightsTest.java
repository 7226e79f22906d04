package gavel.core.log;

import static gavel.core.log.Market.key;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.TestCluster;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Refusal;
import gavel.protocol.ledger.Role;
import gavel.protocol.market.Capacity;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three urgent orders about one thing are given in turn and logged in every order, each signed with a height of 0 or a true one. */
class StaleHeightsTest {
    private static final long CLOSE_NS = 4_000_000_000_000_000_000L;

    /** An order's number first stands for giving it, and then for logging it. */
    private static final List<List<Integer>> HISTORIES = histories(List.of()).toList();

    private final Market market = new Market(TestCluster.of(3, 2, 1));
    private final SigningKey operations = SigningKey.generate(new Random(1));
    private final List<Order> setUp = Stream.of(
                    Market.enrol("alice", 1),
                    market.listMegawatts("day", CLOSE_NS),
                    new Instruction.ChangeKey("alice", key(2)),
                    new Instruction.GrantKey(
                            "operations", operations.verifyingKey(), List.of(Role.MARKET, Role.ACCOUNTS)))
            .map(market::order)
            .toList();

    @ParameterizedTest
    @ValueSource(ints = {20, 50, 80})
    void theLastAmendmentStands(int lastMw) {
        List<Integer> given = List.of(80, 50, lastMw);
        enumerate(
                given,
                mw -> new Instruction.Amend(market.id("day"), List.of(new Capacity.Level(0, mw))),
                ledger -> ledger.auction(market.id("day")).orElseThrow().offeredMw(0));
    }

    @Test
    void theLastRevocationStands() {
        enumerate(
                List.of(key(3), key(4), key(5)),
                key -> new Instruction.Revoke("alice", key),
                ledger -> ledger.account("alice").orElseThrow().key());
    }

    @Test
    void aSuspensionEndsOnlyAtAReadmissionThatIsGivenAfterIt() {
        Ledger ledger = ledger();
        Instruction suspend = new Instruction.Suspend("alice", true);
        Order before = market.urgent(0, suspend, operations);
        ledger.apply(List.of(market.order(new Instruction.Suspend("alice", false))));
        assertThat(ledger.judge(before).isRefused(Refusal.TOO_OLD)).isTrue();
        assertThat(ledger.judge(market.urgent(0, suspend, operations))).isInstanceOf(Outcome.Barred.class);
    }

    @Test
    void aRightCountsOnlyForWhatIsDatedAfterItsGrant() {
        Ledger ledger = ledger();
        SigningKey anna = SigningKey.generate(new Random(2));
        Instruction suspend = new Instruction.Suspend("alice", true);
        Order before = market.urgent(0, suspend, anna);
        ledger.apply(
                List.of(market.order(new Instruction.GrantKey("anna", anna.verifyingKey(), List.of(Role.ACCOUNTS)))));
        assertThat(ledger.objection(before)).contains(Refusal.KEYS_CHANGED);
        assertThat(ledger.objection(market.urgent(0, suspend, anna))).isEmpty();
    }

    private <T> void enumerate(List<T> given, Function<T, Instruction> instruction, Function<Ledger, T> stands) {
        assertThat(HISTORIES).hasSize(15);
        for (List<Integer> history : HISTORIES) {
            for (int stale = 0; stale < 8; stale++) {
                Ledger ledger = ledger();
                Map<Integer, Order> signed = new HashMap<>();
                int latest = 0;
                for (int step : history) {
                    Order order = signed.get(step);
                    if (order == null) {
                        long height = (stale >> step & 1) == 1 ? 0 : ledger.height();
                        signed.put(step, market.urgent(height, instruction.apply(given.get(step)), operations));
                        continue;
                    }
                    ledger.apply(List.of(order));
                    latest = Math.max(latest, step);
                    Outcome outcome = ledger.decided(order).orElseThrow().outcome();
                    String where = "order %d of %s, stale %d: %s".formatted(step, history, stale, outcome);
                    assertThat(stands.apply(ledger)).as(where).isEqualTo(given.get(latest));
                    assertThat(outcome instanceof Outcome.Refused)
                            .as(where)
                            .isEqualTo(!given.get(step).equals(given.get(latest)));
                    assertThat(step == latest || outcome.isRepeat() || outcome instanceof Outcome.Refused)
                            .as(where)
                            .isTrue();
                }
            }
        }
    }

    private static Stream<List<Integer>> histories(List<Integer> begun) {
        if (begun.size() == 6) {
            return Stream.of(begun);
        }
        return IntStream.range(0, 3)
                .filter(next ->
                        begun.indexOf(next) == begun.lastIndexOf(next) && (next == 0 || begun.contains(next - 1)))
                .boxed()
                .flatMap(next -> {
                    List<Integer> longer = new ArrayList<>(begun);
                    longer.add(next);
                    return histories(longer);
                });
    }

    private Ledger ledger() {
        Ledger ledger = new Ledger(market.cluster);
        setUp.forEach(order -> ledger.apply(List.of(order)));
        return ledger;
    }
}
