package gavel.rehearsal.sim;

import static gavel.rehearsal.sim.world.Agenda.MS;
import static gavel.rehearsal.sim.world.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.Host;
import gavel.core.Peer;
import gavel.core.Validator;
import gavel.core.lane.Request;
import gavel.core.lane.Sender;
import gavel.core.message.LaneMessage;
import gavel.core.message.LogMessage;
import gavel.core.message.Message;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Change;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Sealer;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Order;
import gavel.protocol.log.OrderReply;
import gavel.rehearsal.sim.cast.Keys;
import gavel.rehearsal.sim.cast.Size;
import gavel.rehearsal.sim.world.Agenda;
import gavel.rehearsal.sim.world.Dice;
import gavel.rehearsal.sim.world.Disk;
import gavel.rehearsal.sim.world.Machine;
import gavel.rehearsal.sim.world.Network;
import gavel.rehearsal.sim.world.Scale;
import gavel.rehearsal.sim.world.Weather;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What four real validators say against an entry, in simulated time. The last of them is the one that falls behind. */
class RefusalsTest implements Machine.Operator {
    private static final Keys KEYS = Keys.of(new Size(4, 3, 1));
    private static final int LAST = 4;
    private static final long FUNDS = 1_000;

    private final Dice dice = new Dice(1);
    private final Agenda agenda = new Agenda(Agenda.Detail.NOTHING, _ -> {});
    private final Network network = new Network(agenda, new Weather(0, 0, 0, 5 * MS, MS, MS, 2_000), dice.fork());
    private final Scale scale = Stream.generate(() -> Scale.draw(dice))
            .filter(drawn -> drawn.toString().equals("standard thresholds"))
            .findFirst()
            .orElseThrow();
    private final List<Machine> machines = new ArrayList<>();
    private final Sealer.Bidder anna;
    private final Sealer day;

    RefusalsTest() {
        for (int validator = 1; validator <= LAST; validator++) {
            Disk disk = new Disk(true);
            Peer peer = new Peer(validator, 0);
            Validator.genesis(disk);
            disk.afterSync(
                    () -> machines.add(new Machine(peer, peer.toString(), disk, agenda, network, this, dice.fork())));
        }
        machines.forEach(Machine::start);
        run(2 * SECOND);
        anna = enrol("anna");
        day = list("day", 60);
    }

    @Test
    void whatIsTrueIsRefused() {
        Sealer.Bidder stranger = new Sealer.Bidder(SigningKey.generate(dice), 0);
        Sealer unlisted = new Sealer(KEYS.cluster(), Digest.ZERO);
        assertThat(send(1, day, bid(day, anna, FUNDS))).isEqualTo("receipt");
        run(SECOND);
        assertThat(send(LAST, day, bid(day, anna, 1))).isEqualTo("insufficient_funds");
        assertThat(send(LAST, day, bid(day, stranger, 0))).isEqualTo("unknown_account");
        assertThat(send(LAST, unlisted, bid(unlisted, anna, 0))).isEqualTo("unknown_auction");
    }

    @Test
    void anEntryThatEveryValidatorTurnedAwayForFundsCanStillCountSoThatIsNotFinal() {
        Entries kept = bid(day, anna, 2 * FUNDS);
        for (int validator = 1; validator <= LAST; validator++) {
            assertThat(send(validator, day, kept)).isEqualTo("insufficient_funds");
        }
        credit("anna", "more");
        assertThat(send(1, day, kept)).isEqualTo("receipt");
        assertThat(Reason.INSUFFICIENT_FUNDS.isFinal()).isFalse();
    }

    @Test
    void aRefusalThatCannotBeConfirmedDoesNotKeepBackTheReceiptsBesideIt() {
        withhold(LogMessage.class);
        Entries both = Entries.concat(List.of(bid(day, anna, 1), bid(day, anna, 2 * FUNDS)));
        long sentNs = agenda.nowNs();
        Answers answers =
                ask(LAST, (validator, then) -> validator.submit(day.auction(), both, new Sender(1, true), then));
        assertThat(word(answers)).isEqualTo("receipt");
        assertThat(answers.answers().getLast()).isEqualTo(Request.refusal(Reason.BUSY));
        assertThat(agenda.nowNs() - sentNs).isLessThan(300 * MS);
    }

    @Test
    void aValidatorThatIsCutOffRefusesNothingForWhatItHasMissed() {
        withhold(Message.class);
        Sealer.Bidder boris = enrol("boris");
        Sealer next = list("next", 60);
        run(5 * SECOND);
        assertThat(send(LAST, day, bid(day, boris, 1))).isEqualTo("no_quorum");
        assertThat(send(LAST, next, bid(next, anna, 1))).isEqualTo("no_quorum");
    }

    @Test
    void norDoesOneWhoseLogIsBehind() {
        Network.Obstacle obstacle = withhold(LogMessage.class);
        Sealer.Bidder boris = enrol("boris");
        credit("anna", "more");
        assertThat(send(LAST, day, bid(day, boris, 1))).isEqualTo("busy");
        agenda.after(SECOND, obstacle::remove);
        Entries covered = bid(day, anna, 2 * FUNDS);
        assertThat(send(LAST, day, covered)).isEqualTo("busy");
        assertThat(send(LAST, day, covered)).isEqualTo("receipt");
    }

    @Test
    void fundsThatAWithdrawalInAnotherAuctionHasFreedAreNotCalledLacking() {
        Sealer next = list("next", 90);
        Entries old = bid(next, anna, FUNDS);
        assertThat(send(1, next, old)).isEqualTo("receipt");
        run(SECOND);
        Network.Obstacle obstacle = network.obstruct(
                (_, to, message) -> to.peer().validator() == LAST
                        && (message instanceof LaneMessage.Tick || message instanceof LaneMessage.Batches),
                true);
        assertThat(send(1, next, next.withdrawal(anna, 0, Change.first(slot(next, old)))))
                .isEqualTo("receipt");
        Entries fresh = bid(day, anna, FUNDS);
        assertThat(send(LAST, day, fresh)).isEqualTo("busy");
        agenda.after(SECOND, obstacle::remove);
        assertThat(send(LAST, day, fresh)).isEqualTo("busy");
        assertThat(send(LAST, day, fresh)).isEqualTo("receipt");
    }

    @Test
    void aDepositLeavesWhatAPayoutAndALaterAuctionsDepositNeed() {
        order(new Instruction.PayOut("half", List.of(new Instruction.Transfer("anna", new Money(FUNDS / 2)))));
        Sealer next = list("next", 90);
        assertThat(send(1, next, bid(next, anna, 300))).isEqualTo("receipt");
        assertThat(send(1, day, bid(day, anna, 201))).isEqualTo("insufficient_funds");
        assertThat(send(1, day, bid(day, anna, 200))).isEqualTo("receipt");
    }

    @Test
    void aSecondChangeWithoutARevisionGetsNoReceiptEvenWhereTheFirstIsYetToCome() {
        Entries original = bid(day, anna, 100);
        Change unrevised = new Change(slot(day, original), 0);
        Entries first = seal(day, anna, 100, Optional.of(unrevised));
        Entries second = seal(day, anna, 100, Optional.of(unrevised));
        assertThat(send(1, day, original)).isEqualTo("receipt");
        Network.Obstacle obstacle = withhold(LaneMessage.class);
        assertThat(send(1, day, first)).isEqualTo("receipt");
        agenda.after(100 * MS, obstacle::remove);
        assertThat(send(LAST, day, second)).isEqualTo("too_many_bids");
        assertThat(send(LAST, day, first)).isEqualTo("receipt");
    }

    @Test
    void norDoesACountedChangeBesideADatedOne() {
        Entries original = bid(day, anna, 100);
        Change first = Change.first(slot(day, original));
        assertThat(send(1, day, original)).isEqualTo("receipt");
        assertThat(send(1, day, seal(day, anna, 100, Optional.of(first.next()))))
                .isEqualTo("receipt");
        assertThat(send(LAST, day, seal(day, anna, 100, Optional.of(first)))).isEqualTo("receipt");
        Network.Obstacle obstacle = withhold(LaneMessage.class);
        Change dated = first.at(nowNs());
        assertThat(send(1, day, seal(day, anna, 100, Optional.of(dated)))).isEqualTo("receipt");
        agenda.after(100 * MS, obstacle::remove);
        assertThat(send(LAST, day, day.withdrawal(anna, 0, first.next().next())))
                .isEqualTo("too_many_bids");
        assertThat(send(LAST, day, day.withdrawal(anna, 0, dated.next()))).isEqualTo("receipt");
    }

    @Test
    void norADatedOneThatWasGivenBeforeACountedOneGotItsReceipt() {
        Change first = firstChange();
        Entries late = seal(day, anna, 100, Optional.of(first.at(nowNs())));
        run(5 * SECOND);
        Network.Obstacle obstacle = withhold(LaneMessage.class);
        assertThat(send(1, day, day.withdrawal(anna, 0, first))).isEqualTo("receipt");
        agenda.after(100 * MS, obstacle::remove);
        assertThat(send(LAST, day, late)).isEqualTo("overtaken");
        assertThat(send(1, day, late)).isEqualTo("overtaken");

        Entries anew = seal(day, anna, 100, Optional.of(first.at(nowNs())));
        run(5 * SECOND);
        assertThat(send(LAST, day, anew)).isEqualTo("receipt");
    }

    @Test
    void norAReplacementOfABidThatIsWithdrawnForGood() {
        Change first = firstChange();
        assertThat(send(1, day, day.withdrawal(anna, 0, new Change(first.original(), Change.MAX_REVISION))))
                .isEqualTo("receipt");
        run(SECOND);
        assertThat(send(LAST, day, seal(day, anna, 100, Optional.of(first.at(nowNs())))))
                .isEqualTo("overtaken");
        assertThat(send(LAST, day, day.withdrawal(anna, 0, first.at(nowNs())))).isEqualTo("receipt");
    }

    @Test
    @ExpectedToFail(
            value = "a change that was just given is judged by a book that may lag",
            withExceptions = AssertionError.class)
    void evenWhereThatWithdrawalIsYetToCome() {
        Change first = firstChange();
        Network.Obstacle obstacle = withhold(LaneMessage.class);
        send(1, day, day.withdrawal(anna, 0, new Change(first.original(), Change.MAX_REVISION)));
        agenda.after(100 * MS, obstacle::remove);
        assertThat(send(LAST, day, seal(day, anna, 100, Optional.of(first.at(nowNs())))))
                .isNotEqualTo("receipt");
    }

    @Test
    void anOldDatedChangeThatNothingHasOvertakenIsTakenAlsoByABookThatCannotCatchUp() {
        Change first = firstChange();
        Entries late = day.withdrawal(anna, 0, first.at(nowNs()));
        run(5 * SECOND);
        network.obstruct(
                (_, to, message) -> to.peer().validator() == LAST && message instanceof LaneMessage.TipsAre, true);
        assertThat(send(LAST, day, late)).isEqualTo("receipt");
    }

    @Test
    @ExpectedToFail(value = "neither lane knows of the other's change yet", withExceptions = AssertionError.class)
    void aDatedChangeAndALaterCountedOneThatArriveTogetherDoNotBothGetReceipts() {
        Change first = firstChange();
        Entries earlier = seal(day, anna, 100, Optional.of(first.at(nowNs())));
        run(5 * SECOND);
        List<Answers> replies = new ArrayList<>();
        machines.getLast().call(it -> it.submit(day.auction(), earlier, new Sender(1, true), replies::add));
        String counted = send(1, day, day.withdrawal(anna, 0, first));
        run(SECOND);
        assertThat(List.of(counted, word(replies.getFirst()))).containsOnlyOnce("receipt");
    }

    @Test
    @ExpectedToFail(
            value = "near the close a counted change is judged by a book that may lag",
            withExceptions = AssertionError.class)
    void evenInTheLastSeconds() {
        Entries original = bid(day, anna, 100);
        Change first = Change.first(slot(day, original));
        send(1, day, original);
        run(52 * SECOND);
        Network.Obstacle obstacle = withhold(LaneMessage.class);
        send(1, day, seal(day, anna, 100, Optional.of(first.at(0))));
        agenda.after(100 * MS, obstacle::remove);
        assertThat(send(LAST, day, day.withdrawal(anna, 0, first))).isNotEqualTo("receipt");
    }

    @Test
    void butASoleSendersCountedWithdrawalDoesNotMissTheCloseForABookThatCannotCatchUp() {
        Change first = firstChange();
        run(57 * SECOND);
        network.obstruct(
                (_, to, message) -> to.peer().validator() == LAST && message instanceof LaneMessage.TipsAre, true);
        assertThat(send(LAST, day, day.withdrawal(anna, 0, first))).isEqualTo("receipt");
    }

    @Test
    void anEntryThatOutrunsItsAccountsEnrolmentIsCountedWithIt() {
        Network.Obstacle obstacle = withhold(LogMessage.class);
        Sealer.Bidder boris = enrol("boris");
        Entries bid = bid(day, boris, 7);
        assertThat(send(1, day, bid)).isEqualTo("receipt");
        run(SECOND);
        obstacle.remove();
        run(SECOND);
        assertThat(machines.getLast().validator().orElseThrow().heldCents(1)).isEqualTo(7);
        assertThat(lookUp(LAST, day, bid)).isEqualTo("receipt");
    }

    @Test
    void aValidatorSaysThatItHasCountedTheDepositsOnlyOnceItHas() {
        Network.Obstacle obstacle = withhold(LaneMessage.class);
        assertThat(send(1, day, bid(day, anna, 7))).isEqualTo("receipt");
        assertThat(this.<Boolean>ask(LAST, Validator::whenDepositsAreCounted)).isFalse();
        agenda.after(SECOND, obstacle::remove);
        assertThat(this.<Boolean>ask(LAST, Validator::whenDepositsAreCounted)).isTrue();
        assertThat(machines.getLast().validator().orElseThrow().heldCents(0)).isEqualTo(7);
    }

    @Test
    void onlyAnEntryThatTheCutLacksIsCalledLate() {
        Sealer soon = list("soon", 3);
        withhold(Message.class);
        Entries counted = bid(soon, anna, 1);
        assertThat(send(1, soon, counted)).isEqualTo("receipt");
        run(4 * SECOND);
        assertThat(send(1, soon, bid(soon, anna, 1))).isEqualTo("closed");
        assertThat(send(LAST, soon, counted)).isEqualTo("pending");

        // By now the others have settled the auction, and dropped it from memory.
        run(10 * SECOND);
        assertThat(send(1, soon, counted)).isEqualTo("pending");
        assertThat(lookUp(1, soon, counted)).isEqualTo("pending");
        assertThat(send(1, soon, bid(soon, anna, 1))).isEqualTo("closed");
    }

    @Test
    void aValidatorWhoseClockAloneHasReachedTheCloseSendsTheClientOn() {
        Sealer soon = list("soon", 3);
        machines.getLast().setClock(SECOND);
        run(2_300 * MS);
        assertThat(send(LAST, soon, bid(soon, anna, 1))).isEqualTo("not_ready");
    }

    @Override
    public Machine.Program load(Machine machine, Host host) {
        int number = machine.peer().validator();
        Validator validator =
                new Validator(KEYS.cluster(), machine.peer(), KEYS.identity(number), KEYS.share(number), host);
        return new Machine.Program(validator, validator::onMessage);
    }

    @Override
    public Scale scale() {
        return scale;
    }

    @Override
    public void inspect(Machine machine, Validator validator) {}

    @Override
    public void threw(Machine machine, RuntimeException thrown) {
        throw thrown;
    }

    private Network.Obstacle withhold(Class<? extends Message> kind) {
        return network.obstruct((_, to, message) -> to.peer().validator() == LAST && kind.isInstance(message), true);
    }

    private Sealer.Bidder enrol(String account) {
        SigningKey key = SigningKey.generate(dice);
        order(new Instruction.Enrol(List.of(new Instruction.Enrolment(account, key.verifyingKey(), Optional.empty()))));
        credit(account, account);
        return new Sealer.Bidder(key, 0);
    }

    private void credit(String account, String reference) {
        order(new Instruction.Credit(reference, List.of(new Instruction.Transfer(account, new Money(FUNDS)))));
    }

    private Sealer list(String name, int seconds) {
        Listing listing = new Listing(name, nowNs() + seconds * SECOND, List.of(Listing.Lot.named("north")));
        Sealer sealer = new Sealer(KEYS.cluster(), listing.id(KEYS.cluster()));
        order(new Instruction.ListAuction(listing, sealer.reserves(List.of(Money.ZERO), dice)));
        return sealer;
    }

    private void order(Instruction instruction) {
        Order order = Order.sign(KEYS.cluster(), KEYS.exchange(), nowNs(), instruction);
        OrderReply reply = ask(1, (validator, then) -> validator.log().order(order, then));
        assertThat(reply.proof()).isPresent();
        run(200 * MS);
    }

    private long nowNs() {
        return Agenda.EPOCH_NS + agenda.nowNs();
    }

    /** Places a bid to change. */
    private Change firstChange() {
        Entries original = bid(day, anna, 100);
        assertThat(send(1, day, original)).isEqualTo("receipt");
        return Change.first(slot(day, original));
    }

    private Entries bid(Sealer sealer, Sealer.Bidder bidder, long depositCents) {
        return seal(sealer, bidder, depositCents, Optional.empty());
    }

    private Entries seal(Sealer sealer, Sealer.Bidder bidder, long depositCents, Optional<Change> change) {
        return sealer.bids(List.of(new Sealer.Draft(bidder, 0, Money.ZERO, new Money(depositCents), change)), dice);
    }

    private static Digest slot(Sealer sealer, Entries entry) {
        return entry.slot(sealer.auction(), 0, 0);
    }

    private String send(int to, Sealer sealer, Entries entry) {
        return word(ask(to, (validator, then) -> validator.submit(sealer.auction(), entry, new Sender(1, true), then)));
    }

    private String lookUp(int to, Sealer sealer, Entries entry) {
        List<Digest> slots = List.of(slot(sealer, entry));
        return word(ask(
                to,
                (validator, then) ->
                        validator.receipts(sealer.auction(), slots, Duration.ZERO, new Sender(1, true), then)));
    }

    private static String word(Answers answers) {
        return switch (answers.answers().getFirst()) {
            case Answers.Acknowledged _ -> "receipt";
            case Answers.Pending _ -> "pending";
            case Answers.Refused refused -> refused.reason().name().toLowerCase(Locale.ROOT);
        };
    }

    private <T> T ask(int to, BiConsumer<Validator, Consumer<T>> question) {
        List<T> replies = new ArrayList<>();
        machines.get(to - 1).call(validator -> question.accept(validator, replies::add));
        long limitNs = agenda.nowNs() + 10 * SECOND;
        while (replies.isEmpty()) {
            assertThat(agenda.step(limitNs)).as("an answer in time").isTrue();
        }
        return replies.getFirst();
    }

    private void run(long ns) {
        long limitNs = agenda.nowNs() + ns;
        while (agenda.step(limitNs)) {
            // Each step runs one event.
        }
    }
}
