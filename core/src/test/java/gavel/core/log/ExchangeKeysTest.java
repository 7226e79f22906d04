package gavel.core.log;

import static gavel.protocol.ledger.Role.ACCOUNTS;
import static gavel.protocol.ledger.Role.MARKET;
import static gavel.protocol.ledger.Role.MONEY;
import static gavel.protocol.ledger.Role.READ;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.TestCluster;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Edition;
import gavel.protocol.ledger.Draft;
import gavel.protocol.ledger.ExchangeKeys;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Refusal;
import gavel.protocol.ledger.Role;
import gavel.protocol.ledger.Snapshot;
import gavel.protocol.market.Capacity;
import gavel.wire.Wire;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which keys the ledger lets give which orders. */
class ExchangeKeysTest {
    private static final Outcome APPLIED = new Outcome.Applied();
    private static final Instruction PAY = Market.payOut("out", "alice", 10);

    private final Random random = new Random(1);
    private Market market = new Market(TestCluster.of(3, 2, 1));
    private Ledger ledger = new Ledger(market.cluster);
    private final SigningKey first = market.keys.exchange();
    private final SigningKey[] root =
            Stream.generate(() -> SigningKey.generate(random)).limit(3).toArray(SigningKey[]::new);

    @BeforeEach
    void enrol() {
        give(Market.enrol("alice", 1), first);
        give(Market.credit("in", "alice", 100), first);
    }

    @Test
    void aKeyGivesJustTheOrdersOfItsRoles() {
        List<SigningKey> keys = Stream.of(MARKET, ACCOUNTS, MONEY, READ)
                .map(role -> grant(role.toString(), role))
                .toList();
        List<Instruction> orders = List.of(
                market.list("day"),
                new Instruction.Suspend("alice", true),
                PAY,
                new Instruction.GrantKey("more", Market.key(9), List.of(MONEY)),
                new Instruction.TwoSignatures(false),
                Instruction.HandOver.to(market.next(1).cluster));
        assertThat(keys)
                .map(key -> orders.stream()
                        .filter(order -> ledger.wants(signed(order, key)))
                        .toList())
                .containsExactly(orders.subList(0, 1), orders.subList(1, 2), orders.subList(2, 3), List.of());
        assertThat(keys)
                .map(key -> ledger.exchangeKeys().seesDeposits(key.verifyingKey()))
                .containsExactly(false, true, true, false);
        assertThat(orders).allMatch(order -> ledger.wants(signed(order, first)));
    }

    @Test
    void anOrderThatWasRefusedForItsKeysCannotBeKeptUntilItWouldPass() {
        SigningKey key = SigningKey.generate(random);
        Order beforeGrant = signed(PAY, key);
        give(new Instruction.GrantKey("anna", key.verifyingKey(), List.of(MONEY)), first);
        give(new Instruction.TwoSignatures(true), first);
        Order alone = signed(PAY, key);
        assertThat(ledger.objection(alone)).contains(Refusal.SECOND_SIGNATURE);
        give(new Instruction.TwoSignatures(false), first);
        assertThat(List.of(beforeGrant, alone)).map(ledger::objection).containsOnly(Optional.of(Refusal.KEYS_CHANGED));
        assertThat(give(PAY, key)).isEqualTo(APPLIED);
    }

    @Test
    void twoSignaturesAreOfTwoKeysWithTheRole() {
        SigningKey anna = grant("anna", MONEY, ACCOUNTS);
        SigningKey boris = grant("boris", MONEY);
        SigningKey reader = grant("reader", READ);
        give(new Instruction.TwoSignatures(true), first);
        Order once = signed(PAY, anna);
        Order.Signers own = once.signers().orElseThrow();
        var again = List.of(new Draft.Approval(anna.verifyingKey(), once.signature()));
        Order twice = new Order(
                once.issuedNs(),
                Optional.of(new Order.Signers(own.content(), own.last(), again)),
                once.content(),
                once.signature());
        Instruction newKey = new Instruction.ChangeKey("alice", Market.key(2));
        assertThat(List.of(
                        once,
                        twice,
                        signed(PAY, first),
                        signed(PAY, anna, reader),
                        signed(newKey, anna, boris),
                        signed(new Instruction.Revoke("alice", Market.key(2)), anna)))
                .map(ledger::objection)
                .containsOnly(Optional.of(Refusal.SECOND_SIGNATURE));
        assertThat(List.of(
                        give(PAY, anna, boris),
                        give(newKey, anna, first),
                        give(Market.credit("more", "alice", 1), boris, first)))
                .containsOnly(APPLIED);
    }

    @Test
    void aRootOfTwoOfThreeEndsTheFirstKeyOnceAllThreeHaveSigned() {
        assertThat(ledger.objection(signed(setRoot(), first, root[0], root[1]))).contains(Refusal.NEW_ROOT_UNPROVED);
        assertThat(ledger.objection(signed(setRoot(), root))).contains(Refusal.NOT_PERMITTED);
        replaceRoot();
        assertThat(ledger.objection(signed(PAY, first))).contains(Refusal.NOT_PERMITTED);
        assertThat(ledger.objection(signed(PAY, root[0], first))).contains(Refusal.TOO_FEW_OF_THE_ROOT);
        assertThat(List.of(first, root[0]))
                .noneMatch(key -> ledger.exchangeKeys().mayRead(key.verifyingKey()));
        assertThat(give(new Instruction.GrantKey("old", first.verifyingKey(), List.of(READ)), root[0], root[2]))
                .isEqualTo(new Outcome.Refused(Refusal.KEY_GRANTED_BEFORE, "old"));
    }

    @Test
    void otherSignaturesDoNotMakeAnotherOrderOfADraft() {
        replaceRoot();
        Draft draft = market.draft(Long.MAX_VALUE, new Instruction.TwoSignatures(true));
        ledger.apply(List.of(draft.signedBy(root[0]).signedBy(root[1]).order()));
        give(new Instruction.TwoSignatures(false), root[0], root[1]);
        assertThat(ledger.wants(draft.signedBy(root[2]).signedBy(root[0]).order()))
                .isFalse();
    }

    @Test
    void noByteOfASignedOrderCanBeChanged() {
        Order order = signed(PAY, grant("anna", MONEY), grant("boris", MONEY));
        byte[] bytes = Wire.encode(order);
        assertThat(order.verify(market.cluster) && Order.isWorthDecoding(market.cluster, ledger.exchangeKeys(), bytes))
                .isTrue();
        assertThat(Order.isWorthDecoding(market.cluster, ExchangeKeys.of(market.cluster.roster()), bytes))
                .isFalse();
        for (int at = 0; at < bytes.length; at++) {
            byte[] changed = bytes.clone();
            changed[at] ^= 1;
            assertThat(Order.isWorthDecoding(market.cluster, ledger.exchangeKeys(), changed)
                            && Wire.decode(Order.class, changed).verify(market.cluster))
                    .as("byte %d", at)
                    .isFalse();
            assertThat(Order.isWorthDecoding(market.cluster, ledger.exchangeKeys(), Arrays.copyOf(bytes, at)))
                    .isFalse();
        }
        assertThat(new Order(order.issuedNs(), order.signers(), new Order.After(9, PAY), order.signature())
                        .verify(market.cluster))
                .isFalse();
    }

    @Test
    void aRevocationEndsUnloggedOrdersHoweverOldTheThiefHasMadeIt() {
        SigningKey stolen = grant("stolen", MARKET, MONEY);
        Instruction revoke = new Instruction.RevokeKey("stolen");
        Order revocation = signed(revoke, first);
        Order earliest = signed(new Instruction.DropV1(revoke.topic()), stolen);
        ledger.apply(List.of(earliest));
        for (int flood = 0; flood < 4096; flood++) {
            ledger.apply(List.of(signed(new Instruction.DropV1(revoke.topic()), stolen)));
        }
        Order waiting = signed(PAY, stolen);
        assertThat(ledger.judge(revocation)).isEqualTo(APPLIED);
        ledger.apply(List.of(revocation));
        assertThat(List.of(waiting, revocation)).noneMatch(ledger::wants);
        assertThat(ledger.isTooOld(earliest)).isTrue();
        assertThat(ledger.exchangeKeys().mayRead(stolen.verifyingKey())).isFalse();
    }

    @Test
    void aKeyCannotMakeAnotherRolesOrderLapse() {
        SigningKey operations = grant("operations", MARKET);
        SigningKey anna = grant("anna", ACCOUNTS);
        List<Instruction> drops = List.of(
                Instruction.Drop.listings("day"),
                Instruction.Drop.cancellations(market.id("day")),
                Instruction.Drop.keys("alice"));
        assertThat(drops).map(drop -> ledger.wants(signed(drop, operations))).containsExactly(true, true, false);
        assertThat(drops).map(drop -> ledger.wants(signed(drop, anna))).containsExactly(false, false, true);
        assertThat(signed(new Instruction.DropV1(PAY.topic()), operations).isRetired())
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norCanItByTheDatesThatTheLedgerForgets(boolean postdates) {
        SigningKey operations = grant("operations", MARKET);
        SigningKey anna = grant("anna", MONEY);
        long nowNs = 1_000_000;
        LongConsumer drop = dateNs -> ledger.apply(List.of(Order.sign(
                market.cluster,
                operations,
                dateNs,
                new Order.After(ledger.height(), Instruction.Drop.listings("day")))));
        LongStream.range(0, 4200).forEach(order -> drop.accept((postdates ? 2 * nowNs : nowNs / 2) + 2 * order));
        Order waiting = Order.sign(market.cluster, anna, nowNs, new Order.After(ledger.height(), PAY));
        drop.accept((postdates ? 2 * nowNs : nowNs / 2) + 207);

        assertThat(ledger.wants(waiting)).isTrue();
        assertThat(ledger.judge(waiting)).isEqualTo(APPLIED);
    }

    @Test
    void norKeepANameFromBeingListed() {
        assertThat(give(new Instruction.Recall(List.of("day")), grant("operations", MARKET)))
                .isEqualTo(new Outcome.Refused(Refusal.NOT_PERMITTED, ""));
        assertThat(give(market.list("day"), first)).isInstanceOf(Outcome.Listed.class);
    }

    @ParameterizedTest
    @EnumSource(names = {"V6", "V7"})
    void oneKeyMakesNoMoneyFromV7On(Edition rules) {
        market = new Market(TestCluster.of(3, 2, 1, rules));
        ledger = new Ledger(market.cluster);
        SigningKey anna = grant("anna", MONEY, MARKET);
        SigningKey boris = grant("boris", MONEY, MARKET);
        give(new Instruction.TwoSignatures(true), first);
        List<Instruction> orders = List.of(
                Market.credit("more", "alice", 1),
                new Instruction.Curtail(market.id("day"), 0, List.of(new Capacity.Level(0, 0)), List.of(), List.of()));

        assertThat(orders)
                .map(order -> ledger.objection(signed(order, anna)))
                .containsOnly(Optional.of(Refusal.SECOND_SIGNATURE).filter(_ -> rules == Edition.V7));
        assertThat(orders).allMatch(order -> ledger.wants(signed(order, anna, boris)));
    }

    @Test
    void aKeyCanEndItselfButNoOtherAndNeverReturns() {
        SigningKey reader = grant("reader", READ);
        SigningKey other = grant("other", MARKET, ACCOUNTS, MONEY);
        assertThat(ledger.wants(signed(new Instruction.RevokeKey("reader"), other)))
                .isFalse();
        assertThat(give(new Instruction.RevokeKey("reader"), reader)).isEqualTo(APPLIED);
        assertThat(List.of(
                        give(new Instruction.GrantKey("reader", reader.verifyingKey(), List.of(READ)), first),
                        give(new Instruction.GrantKey("reader", Market.key(7), List.of(READ)), first),
                        give(new Instruction.GrantKey("anew", reader.verifyingKey(), List.of(READ)), first)))
                .allMatch(outcome -> outcome.isRefused(Refusal.KEY_GRANTED_BEFORE));
    }

    @Test
    void aCheckpointAndAHandoverCarryThemAll() {
        SigningKey anna = grant("anna", MONEY);
        SigningKey boris = grant("boris", MONEY);
        SigningKey gone = grant("gone", MONEY);
        give(new Instruction.RevokeKey("gone"), gone);
        give(new Instruction.TwoSignatures(true), first);
        replaceRoot();
        Market next = market.next(1);
        give(Instruction.HandOver.to(next.cluster), root[0], root[1]);
        Ledger restarted = new Ledger(market.cluster);
        restarted.restore(Snapshot.of(ledger.snapshot().pages()));
        assertThat(restarted.exchangeKeys()).isEqualTo(ledger.exchangeKeys());

        Instruction inherit = market.inheritance(ledger).getFirst();
        market = next;
        ledger = new Ledger(next.cluster);
        assertThat(give(inherit, first)).isEqualTo(APPLIED);
        assertThat(List.of(signed(Market.enrol("bob", 2), first), signed(PAY, anna, gone)))
                .noneMatch(ledger::wants);
        assertThat(List.of(give(PAY, anna, boris), give(new Instruction.RevokeKey("anna"), root[1], root[2])))
                .containsOnly(APPLIED);
    }

    private Instruction setRoot() {
        return new Instruction.SetRoot(new ExchangeKeys.Root(
                2, Stream.of(root).map(SigningKey::verifyingKey).toList()));
    }

    private void replaceRoot() {
        assertThat(give(setRoot(), root[0], first, root[1], root[2])).isEqualTo(APPLIED);
    }

    private SigningKey grant(String name, Role... roles) {
        SigningKey key = SigningKey.generate(random);
        assertThat(give(new Instruction.GrantKey(name, key.verifyingKey(), List.of(roles)), first))
                .isEqualTo(APPLIED);
        return key;
    }

    private Order signed(Instruction instruction, SigningKey... keys) {
        return market.signed(ledger.height(), instruction, keys);
    }

    private Outcome give(Instruction instruction, SigningKey... keys) {
        Order order = signed(instruction, keys);
        ledger.apply(List.of(order));
        return ledger.decided(order).orElseThrow().outcome();
    }
}
