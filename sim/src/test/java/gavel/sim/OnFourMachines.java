package gavel.sim;

import static gavel.sim.world.Agenda.MS;
import static gavel.sim.world.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.Validator;
import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.message.Message;
import gavel.core.receipt.Sender;
import gavel.core.tally.Results;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.Answers;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.bid.Sealer.Value;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Order;
import gavel.protocol.log.OrderReply;
import gavel.protocol.tally.SlotFate;
import gavel.protocol.tally.Status;
import gavel.protocol.tally.Summary;
import gavel.rehearsal.lies.HandSealer;
import gavel.sim.cast.Keys;
import gavel.sim.cast.Size;
import gavel.sim.world.Agenda;
import gavel.sim.world.Dice;
import gavel.sim.world.Disk;
import gavel.sim.world.Machine;
import gavel.sim.world.Network;
import gavel.sim.world.Scale;
import gavel.sim.world.Weather;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Four real validators in simulated time, with the account anna and the auction day. */
abstract class OnFourMachines implements Machine.Operator {
    static final Keys KEYS = Keys.of(new Size(4, 3, 1));
    static final int LAST = 4;
    static final long FUNDS = 1_000;

    final Dice dice = new Dice(1);
    final Agenda agenda = new Agenda(Agenda.Detail.NOTHING, _ -> {});
    final Network network = new Network(agenda, new Weather(0, 0, 0, 5 * MS, MS, MS, 2_000), dice.fork());
    private final Scale scale = Stream.generate(() -> Scale.draw(dice))
            .filter(drawn -> drawn.toString().equals("standard thresholds"))
            .findFirst()
            .orElseThrow();
    final List<Machine> machines = new ArrayList<>();
    final Sealer.Bidder anna;
    final Sealer day;
    private int lines = 1;

    OnFourMachines() {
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

    Network.Obstacle withhold(Class<? extends Message> kind) {
        return network.obstruct((_, to, message) -> to.peer().validator() == LAST && kind.isInstance(message), true);
    }

    Sealer.Bidder enrol(String account) {
        SigningKey key = SigningKey.generate(dice);
        order(new Instruction.Enrol(List.of(new Instruction.Enrolment(account, key.verifyingKey(), Optional.empty()))));
        credit(account, account);
        return new Sealer.Bidder(key, 0);
    }

    void credit(String account, String reference) {
        order(new Instruction.Credit(reference, List.of(new Instruction.Transfer(account, new Money(FUNDS)))));
    }

    Sealer list(String name, int seconds) {
        Listing listing = new Listing(name, nowNs() + seconds * SECOND, List.of(Listing.Lot.named("north")));
        Sealer sealer = new Sealer(KEYS.cluster(), listing.id(KEYS.cluster()));
        order(new Instruction.ListAuction(listing, sealer.reserves(List.of(Money.ZERO), dice)));
        return sealer;
    }

    void order(Instruction instruction) {
        Order order =
                Order.sign(KEYS.cluster(), KEYS.exchange(), nowNs(), new Order.After(Long.MAX_VALUE, instruction));
        OrderReply reply = ask(1, (validator, then) -> validator.log().order(KEYS.verified(order), then));
        assertThat(reply.proof()).isPresent();
        run(200 * MS);
    }

    long nowNs() {
        return Agenda.EPOCH_NS + agenda.nowNs();
    }

    Revision now() {
        return Revision.at(nowNs());
    }

    /** On a line of its own. */
    Entries bid(Sealer sealer, Sealer.Bidder bidder, long depositCents) {
        return seal(sealer, bidder, Line.numbered(++lines), now(), 0, depositCents);
    }

    Entries value(Line line, Revision revision, long cents) {
        return seal(day, anna, line, revision, cents, 100);
    }

    Entries seal(Sealer sealer, Sealer.Bidder bidder, Line line, Revision revision, long cents, long deposit) {
        return sealer.seal(
                List.of(Value.bid(bidder, 0, line, revision, Entries.NO_MARK, new Money(cents), new Money(deposit))),
                dice);
    }

    Entries withdrawal(Sealer sealer, Line line, Revision revision) {
        return sealer.seal(List.of(Value.withdrawal(anna, 0, line, revision, Entries.NO_MARK)), dice);
    }

    Entries inOldLayout(Entries bid) {
        return new HandSealer(day, anna, dice).inOldLayout(bid);
    }

    /** Runs the day to its result. */
    List<Status> statuses(Entries... entries) {
        run(65 * SECOND);
        Results results = machines.getFirst().validator().orElseThrow().results();
        Summary summary = results.published(day.auction()).orElseThrow().summary();
        return Stream.of(entries)
                .map(entry -> slot(day, entry))
                .map(slot -> ((SlotFate.Included) results.fate(day.auction(), slot))
                        .proof()
                        .under(summary, slot)
                        .orElseThrow()
                        .status())
                .toList();
    }

    static Line lineOf(Sealer sealer, Entries entry) {
        return entry.line(0, slot(sealer, entry));
    }

    static Digest slot(Sealer sealer, Entries entry) {
        return entry.slot(sealer.auction(), 0, 0);
    }

    String send(int to, Sealer sealer, Entries entry) {
        return word(ask(to, (validator, then) -> validator.submit(sealer.auction(), entry, new Sender(1, true), then)));
    }

    String lookUp(int to, Sealer sealer, Entries entry) {
        List<Digest> slots = List.of(slot(sealer, entry));
        return word(ask(
                to,
                (validator, then) ->
                        validator.receipts(sealer.auction(), slots, Duration.ZERO, new Sender(1, true), then)));
    }

    static String word(Answers answers) {
        return switch (answers.answers().getFirst()) {
            case Answers.Acknowledged _ -> "receipt";
            case Answers.Pending _ -> "pending";
            case Answers.Refused refused -> refused.reason().name().toLowerCase(Locale.ROOT);
        };
    }

    <T> T ask(int to, BiConsumer<Validator, Consumer<T>> question) {
        List<T> replies = new ArrayList<>();
        machines.get(to - 1).call(validator -> question.accept(validator, replies::add));
        long limitNs = agenda.nowNs() + 10 * SECOND;
        while (replies.isEmpty()) {
            assertThat(agenda.step(limitNs)).as("an answer in time").isTrue();
        }
        return replies.getFirst();
    }

    void run(long ns) {
        long limitNs = agenda.nowNs() + ns;
        while (agenda.step(limitNs)) {
            // Each step runs one event.
        }
    }
}
