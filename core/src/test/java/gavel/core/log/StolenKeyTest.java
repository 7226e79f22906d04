package gavel.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.LogNet;
import gavel.core.ManualHost;
import gavel.core.TestCluster;
import gavel.core.message.LogMessage;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.ledger.Draft;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Refusal;
import gavel.protocol.ledger.Role;
import gavel.protocol.log.Body;
import gavel.protocol.log.OrderReply;
import gavel.protocol.market.Capacity;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A thief has the market's key, among 7 validators of which 5 make a quorum. */
class StolenKeyTest {
    private static final long HEIGHT = 2;
    private static final long FAR_NS = 4_000_000_000_000_000_000L;

    private final Market market = new Market(TestCluster.of(7, 5, 1));
    private final LogNet net = new LogNet(market.keys);
    private final SigningKey stolen = SigningKey.generate(new Random(1));

    @BeforeEach
    void grantAndList() {
        net.log(1)
                .submit(market.order(new Instruction.GrantKey("stolen", stolen.verifyingKey(), List.of(Role.MARKET))));
        net.msUntilHeight(1);
        net.log(1).submit(market.order(market.listMegawatts("day", 1_000_000)));
        net.msUntilHeight(HEIGHT);
    }

    @Test
    void itsRevocationGoesAheadOfAllThatItHasFilledTheHoldersWith() {
        loseTheQuorum();
        IntStream.range(0, 300).forEach(mw -> hold(amend(mw), 2, 3, 4));
        assertThat(hold(revocation(), 3, 4, 2)).containsExactly(true, true, true);
        net.start(5, 6, 7);
        net.logs().forEach(log -> log.submit(market.close("day", 0)));
        net.msUntil(
                () -> ledger().auction(market.id("day")).orElseThrow().cut(0).isPresent());
        assertThat(ledger().exchangeKeys().mayRead(stolen.verifyingKey())).isFalse();
        assertThat(ledger().auction(market.id("day")).orElseThrow().capacity()).isEqualTo(Capacity.AS_LISTED);
    }

    @Test
    void threeHoldersKeepOutItsOrdersThoughNoLeaderHearsOfTheRevocation() {
        net.lose = packet -> packet.message() instanceof LogMessage.Submit(Order _);
        assertThat(hold(revocation(), 5, 6, 7)).containsExactly(true, true, true);
        Order theft = amend(1);
        hold(theft, 1, 2, 3, 4, 5, 6, 7);
        net.msUntilHeight(HEIGHT + 1);
        assertThat(ledger().exchangeKeys().mayRead(stolen.verifyingKey())).isFalse();
        assertThat(reply(theft)).containsExactly(new Outcome.Refused(Refusal.NOT_PERMITTED, ""));
    }

    @Test
    void aPostdatedOrderGetsNoVoteAndHoldsUpNoCut() {
        Order cancel = Order.sign(
                market.cluster,
                stolen,
                FAR_NS,
                new Order.After(HEIGHT, new Instruction.Cancel(market.id("day"), "Theft")));
        assertThat(hold(cancel, 1, 2, 3, 4, 5, 6, 7)).containsOnly(false);
        net.runMs(2_000);
        net.logs().forEach(log -> log.submit(market.close("day", 0)));
        net.msUntilHeight(HEIGHT + 1);
        net.runMs(2_000);
        assertThat(ledger().decided(cancel)).isEmpty();
    }

    @Test
    void aValidatorThatMayLackTheGrantRefusesNothing() {
        SigningKey fresh = SigningKey.generate(new Random(2));
        assertThat(reply(market.signed(HEIGHT + 1, Market.enrol("bob", 2), fresh)))
                .containsExactly(new Outcome.Refused(Refusal.BUSY, ""));
    }

    @Test
    void anOrderThatWasLoggedKeepsItsOutcomeOnceItsKeyHasEnded() {
        Order own = market.signed(HEIGHT, new Instruction.RevokeKey("stolen"), stolen);
        assertThat(List.of(reply(own), reply(own))).containsOnly(List.of(new Outcome.Applied()));
    }

    @Test
    void aDraftThatLosesOneSetOfSignaturesIsNotRefusedUnderAnother() {
        loseTheQuorum();
        hold(revocation(), 1, 2, 3, 4);
        Draft draft = market.draft(HEIGHT, Instruction.Drop.cancellations(Digest.ZERO));
        List<Outcome> said = new ArrayList<>();
        for (SigningKey key : List.of(stolen, market.keys.exchange())) {
            net.log(2).order(market.keys.verified(draft.signedBy(key).order()), reply -> said.add(reply.outcome()));
            net.runMs(100);
        }
        net.start(5, 6, 7);
        net.msUntil(() -> said.size() == 2);
        assertThat(said)
                .containsExactly(new Outcome.Refused(Refusal.NOT_PERMITTED, ""), new Outcome.Refused(Refusal.BUSY, ""));
        assertThat(reply(draft.signedBy(market.keys.exchange()).order())).containsExactly(new Outcome.Applied());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCancellationThatTheRevokedKeyHadGivenFirstIsHeldForItsOwnKey(boolean isOneDraft) {
        loseTheQuorum();
        Draft first = market.draft(HEIGHT, cancellation());
        Draft repeat = isOneDraft ? first : market.draft(HEIGHT, cancellation());
        hold(first.signedBy(stolen).order(), 1, 2, 3, 4);
        hold(revocation(), 1, 2, 3, 4);
        assertThat(hold(repeat.signedBy(market.keys.exchange()).order(), 1, 2, 3, 4))
                .containsOnly(true);
        IntStream.of(1, 2, 3, 4).forEach(validator -> net.kill(validator, 0));
        net.start(1, 2, 3, 4);

        assertThatTheCancellationBeatsTheClose();
    }

    @Test
    void aKeyCannotEndACancellationByAddingItsSignatureAndRevokingItself() {
        ManualHost host = new ManualHost();
        UrgentOrders urgent = new UrgentOrders(market.keys.self(2, host), ledger());
        Draft honest = market.draft(HEIGHT, cancellation()).signedBy(market.keys.exchange());
        urgent.offer(market.keys.verified(honest.signedBy(stolen).order()));
        urgent.offer(market.keys.verified(honest.order()));
        urgent.offer(market.keys.verified(market.signed(HEIGHT, new Instruction.RevokeKey("stolen"), stolen)));

        assertThat(urgent.covers(honest.order())).isTrue();
        assertThat(urgent.precede(new Body(List.of(market.close("day", 0))))).isTrue();
    }

    @Test
    void strangersSignaturesDoNotFillTheHolders() {
        UrgentOrders urgent = new UrgentOrders(market.keys.self(2, new ManualHost()), ledger());
        Draft honest = market.draft(HEIGHT, cancellation()).signedBy(market.keys.exchange());
        IntStream.range(2, 9)
                .mapToObj(seed -> SigningKey.generate(new Random(seed)))
                .forEach(stranger -> urgent.offer(
                        market.keys.verified(honest.signedBy(stranger).order())));

        assertThat(urgent.all()).hasSize(1);
    }

    private void loseTheQuorum() {
        IntStream.of(5, 6, 7).forEach(validator -> net.kill(validator, 0));
        net.runMs(3_000);
    }

    private Instruction cancellation() {
        return new Instruction.Cancel(market.id("day"), "Grid fault");
    }

    private void assertThatTheCancellationBeatsTheClose() {
        net.start(5, 6, 7);
        net.logs().forEach(log -> log.submit(market.close("day", 0)));
        net.msUntilHeight(HEIGHT + 2);
        assertThat(ledger().auction(market.id("day"))).isEmpty();
    }

    private Ledger ledger() {
        return net.log(2).ledger();
    }

    private Order revocation() {
        return market.order(HEIGHT, new Instruction.RevokeKey("stolen"));
    }

    private Order amend(int mw) {
        return market.signed(
                HEIGHT, new Instruction.Amend(market.id("day"), List.of(new Capacity.Level(0, mw))), stolen);
    }

    private List<Outcome> reply(Order order) {
        List<OrderReply> replies = new ArrayList<>();
        net.log(2).order(market.keys.verified(order), replies::add);
        net.msUntil(() -> !replies.isEmpty());
        return replies.stream().map(OrderReply::outcome).toList();
    }

    private List<Boolean> hold(Order order, int... holders) {
        List<Boolean> said = new ArrayList<>();
        IntStream.of(holders).forEach(holder -> net.log(holder).hold(market.keys.verified(order), said::add));
        net.msUntil(() -> said.size() == holders.length);
        return said;
    }
}
