package gavel.sim;

import static gavel.sim.check.Invariant.ANSWERS_VERIFY;
import static gavel.sim.check.Invariant.PROGRESS;
import static gavel.sim.world.Agenda.MS;

import gavel.client.Fate;
import gavel.core.Validator;
import gavel.core.receipt.ClientRequest;
import gavel.core.receipt.Sender;
import gavel.protocol.Cluster;
import gavel.protocol.Edition;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Outlook;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Linker;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.Receipt;
import gavel.protocol.quorum.Checks;
import gavel.sim.cast.Bid;
import gavel.sim.cast.Linking;
import gavel.sim.cast.Sale;
import gavel.sim.check.AuctionWatch;
import gavel.sim.world.Agenda;
import gavel.sim.world.Agenda.Detail;
import gavel.sim.world.Dice;
import gavel.sim.world.Machine;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** One auction's clients. They crowd the close and verify every receipt. Some run the real client's policy, and the others resend the same bytes at random. */
final class Bidding implements SimulatedClient.Front {
    private static final long KEEN_AFTER_CLOSE_NS = 700 * MS;
    private static final long FATE_WITHIN_NS = 13_000 * MS;
    private static final Duration LOOKUP_WAIT = Duration.ofSeconds(1);

    private final Cluster cluster;
    private final AuctionWatch auction;
    private final Sale sale;
    private final Linking linking;
    private final Fleet fleet;
    private final Agenda agenda;
    private final Dice dice;
    private final Consumer<Machine> onReceipt;
    private final Map<Digest, Bid> byLeaf = new HashMap<>();
    private final List<Bid> started = new ArrayList<>();
    private final Set<Bid> answered = new HashSet<>();
    private final Set<CertifiedHeader> verified = new HashSet<>();

    /** @param onReceipt told who gave each receipt, at the moment that it does */
    Bidding(
            Cluster cluster,
            AuctionWatch auction,
            Linker linker,
            Fleet fleet,
            Agenda agenda,
            Dice dice,
            Consumer<Machine> onReceipt) {
        this.cluster = cluster;
        this.auction = auction;
        this.sale = auction.sale();
        this.linking = new Linking(cluster, sale, linker, dice.fork());
        this.fleet = fleet;
        this.agenda = agenda;
        this.dice = dice;
        this.onReceipt = onReceipt;
    }

    /** Sends every bid, alone or in bursts: most in the last moments, some early and some too late. */
    void rush(Edition rules) {
        for (int shard = 0; shard < cluster.shards(); shard++) {
            int ofShard = shard;
            List<Machine> doors = fleet.inShard(shard);
            List<Machine> favourites = dice.some(doors, dice.between(1, 7));
            List<Bid> all =
                    sale.bids().stream().filter(bid -> bid.shard() == ofShard).toList();
            List<Bid> bids =
                    dice.some(all.stream().filter(bid -> !bid.isRetired(rules)).toList(), Integer.MAX_VALUE);
            if (!bids.isEmpty()) {
                // So early that voters may lose their disks, and be offered its rival, before the close.
                agenda.at(sale.closesAtNs() - 2600 * MS, () -> smuggle(linking.asSent(bids.subList(0, 1)), doors));
            }
            List<Bid> refused = all.stream().filter(bid -> bid.isRetired(rules)).toList();
            for (Bid retired : refused) {
                agenda.at(sale.closesAtNs() - dice.spanNs(40, 1800), () -> {
                    auction.sent(retired);
                    submit(List.of(retired), dice.pick(favourites));
                });
            }
            for (Bid retired : dice.some(refused, 1)) {
                // It ends the lane that it is in, so it goes late, and to the last liar rather than the first.
                agenda.at(sale.closesAtNs() - dice.spanNs(50, 1000), () -> smuggle(List.of(retired), doors.reversed()));
            }
            SimulatedClient client = new SimulatedClient(cluster, sale, doors, this, agenda, dice.fork());
            int widest = dice.pick(List.of(3, 8, 8, 40));
            for (int from = 0; from < bids.size(); ) {
                List<Bid> burst = bids.subList(from, Math.min(bids.size(), from + dice.between(1, widest)));
                long atNs = sale.closesAtNs() + (dice.chance(0.06) ? dice.spanNs(1, 1500) : -dice.spanNs(40, 1800));
                agenda.at(atNs, () -> {
                    if (dice.chance(0.25)) {
                        deliver(linking.asSent(burst), client);
                    } else {
                        start(linking.asSent(burst), dice.pick(favourites), doors);
                    }
                });
                from += burst.size();
            }
        }
    }

    /** Sends each commit before the rush as well, when its key may have no other entry. */
    void sendCommitsAhead() {
        for (Bid commit :
                sale.bids().stream().filter(bid -> bid.entry().isCommit(0)).toList()) {
            agenda.at(
                    sale.closesAtNs() - dice.nextLong(1800 * MS, 2600 * MS),
                    () -> send(commit, dice.pick(fleet.inShard(commit.shard()))));
        }
    }

    @Override
    public long delayNs() {
        return dice.spanNs(1, 30);
    }

    @Override
    public void serve(Machine door, SimulatedClient.Job job, Consumer<Validator> action) {
        door.call(action);
    }

    @Override
    public void submit(Machine door, Entries entries, long withinNs, Sender sender, Consumer<Answers> reply) {
        List<Bid> bids = IntStream.range(0, entries.count())
                .mapToObj(i -> Objects.requireNonNull(byLeaf.get(entries.leaf(i))))
                .toList();
        sender.notice().run();
        Validator validator = door.validator().orElseThrow();
        validator.submit(sale.id(), entries, sender, answers -> {
            hear(door, bids, answers);
            validator.proveLate(sale.id(), entries, answers, reply);
        });
    }

    @Override
    public Outlook outlook(Machine door, long leastWaitNs) {
        return fleet.liar(door).isPresent()
                ? new Outlook(dice.nextInt(), dice.nextInt())
                : door.validator().orElseThrow().outlook(leastWaitNs);
    }

    @Override
    public boolean isValid(CertifiedHeader certificate) {
        return verified.contains(certificate)
                || (certificate.check(new Checks(cluster)).getAsBoolean() && verified.add(certificate));
    }

    private void deliver(List<Bid> burst, SimulatedClient client) {
        burst.forEach(auction::sent);
        burst.forEach(bid -> byLeaf.put(bid.leaf(), bid));
        List<CompletableFuture<Fate>> fates = client.send(entries(burst));
        for (int i = 0; i < burst.size(); i++) {
            Bid bid = burst.get(i);
            var _ = fates.get(i)
                    .thenAccept(fate -> agenda.after(0, () -> {
                        if (bid.signed() && fate instanceof Fate.Acknowledged(Receipt receipt)) {
                            linking.acknowledged(bid, receipt);
                        }
                        fate.rank().filter(_ -> bid.signed()).ifPresent(rank -> auction.acknowledge(bid, rank));
                    }));
        }
        agenda.at(
                Math.max(agenda.nowNs(), sale.closesAtNs()) + FATE_WITHIN_NS,
                () -> PROGRESS.require(
                        fates.stream().allMatch(CompletableFuture::isDone), () -> "a client left a bid with no fate"));
    }

    /** Sends one bid now, and only to this door. */
    void send(Bid bid, Machine door) {
        start(linking.asSent(List.of(bid)), door, List.of(door));
    }

    /** Repeats a few entries that have been sent, and asks for their receipts, whatever has become of the auction. */
    void sendSomeAgain(Machine door) {
        List<Bid> some = dice.some(
                started.stream()
                        .filter(bid -> bid.shard() == door.peer().shard())
                        .toList(),
                4);
        if (!some.isEmpty()) {
            submit(some, door);
            ask(some, door);
        }
    }

    private void start(List<Bid> burst, Machine door, List<Machine> doors) {
        started.addAll(burst);
        burst.forEach(auction::sent);
        submit(burst, door);
        if (dice.chance(0.1)) {
            submit(burst, dice.pick(doors));
        }
        if (dice.chance(0.3)) {
            smuggle(burst, doors);
        }
        retry(burst, doors, dice.between(0, 3));
    }

    /** A liar takes what an honest validator would refuse. */
    private void smuggle(List<Bid> bids, List<Machine> doors) {
        doors.stream()
                .filter(machine -> fleet.liar(machine).isPresent())
                .findFirst()
                .ifPresent(machine -> machine.call(
                        _ -> fleet.liar(machine).ifPresent(liar -> liar.smuggle(sale.id(), entries(bids)))));
    }

    private void retry(List<Bid> burst, List<Machine> doors, int times) {
        agenda.after(dice.spanNs(100, 800), () -> {
            List<Bid> left = unanswered(burst);
            if (left.isEmpty()) {
                return;
            }
            if (times > 0 && agenda.nowNs() < sale.closesAtNs() + KEEN_AFTER_CLOSE_NS) {
                submit(left, dice.pick(doors));
                retry(left, doors, times - 1);
            } else {
                ask(left, dice.pick(doors));
            }
        });
    }

    private void submit(List<Bid> bids, Machine door) {
        Sender sender = sender();
        door.call(
                validator -> validator.submit(sale.id(), entries(bids), sender, answers -> hear(door, bids, answers)));
    }

    private void ask(List<Bid> bids, Machine door) {
        Sender sender = sender();
        door.call(validator -> validator.receipts(
                sale.id(),
                bids.stream().map(Bid::slot).toList(),
                LOOKUP_WAIT,
                sender,
                answers -> hear(door, bids, answers)));
    }

    private Sender sender() {
        return new Sender(dice.nextInt(8), dice.nextBoolean());
    }

    private void hear(Machine door, List<Bid> bids, Answers answers) {
        ANSWERS_VERIFY.require(answers.answers().size() == bids.size(), () -> door + " miscounted its answers");
        for (int i = 0; i < bids.size(); i++) {
            Bid bid = bids.get(i);
            Answers.Answer answer = answers.answers().get(i);
            // A forged copy shares its slot with the true one, and may be shown the true one's receipt.
            if (answer instanceof Answers.Acknowledged acknowledged && bid.signed()) {
                take(door, bid, answers.receipt(acknowledged));
            } else {
                agenda.tell(Detail.MESSAGES, () -> door + " answers " + bid + ": " + answer);
                if (answer.equals(ClientRequest.refusal(Reason.CLOSED))
                        && fleet.liar(door).isEmpty()) {
                    auction.refuseAsLate(bid);
                }
            }
        }
    }

    /** The receipt counts from now, though the reply may be lost: the client could have had it. */
    private void take(Machine door, Bid bid, Receipt receipt) {
        ANSWERS_VERIFY.require(
                receipt.names(sale.id(), bid.shard(), bid.leaf()) && isValid(receipt.next()),
                () -> door + " gave " + bid + " a receipt that does not verify");
        agenda.tell(Detail.MESSAGES, () -> door + " gives " + bid + " a receipt at " + receipt.rank());
        auction.acknowledge(bid, receipt.rank());
        linking.acknowledged(bid, receipt);
        onReceipt.accept(door);
        if (dice.chance(0.95)) {
            answered.add(bid);
        }
    }

    private List<Bid> unanswered(List<Bid> bids) {
        return bids.stream().filter(bid -> !answered.contains(bid)).toList();
    }

    private static Entries entries(List<Bid> bids) {
        return Entries.concat(bids.stream().map(Bid::entry).toList());
    }
}
