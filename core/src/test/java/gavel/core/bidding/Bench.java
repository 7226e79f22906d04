package gavel.core.bidding;

import static gavel.core.bidding.Batches.ACCOUNT;
import static gavel.core.bidding.Batches.ALL;
import static gavel.core.bidding.Batches.AUCTION;
import static gavel.core.bidding.Batches.CLUSTER;
import static gavel.core.bidding.Batches.FUNDS;
import static gavel.core.bidding.Batches.LANE;
import static gavel.core.bidding.Batches.LISTING;
import static gavel.core.bidding.Batches.PENNILESS;
import static gavel.core.bidding.Batches.RANDOM;
import static gavel.core.bidding.Batches.SEALER;
import static gavel.core.bidding.Batches.acks;
import static gavel.core.bidding.Batches.cut;
import static gavel.core.bidding.Batches.ns;
import static gavel.core.bidding.Batches.recording;
import static gavel.core.bidding.Batches.votes;

import gavel.core.ManualHost;
import gavel.core.NetworkedHost;
import gavel.core.close.Closing;
import gavel.core.host.Self;
import gavel.core.lane.SharedHeap;
import gavel.core.message.CloseMessage;
import gavel.core.message.LaneMemory;
import gavel.core.message.LaneMessage;
import gavel.core.receipt.Sender;
import gavel.core.room.Room;
import gavel.protocol.Edition;
import gavel.protocol.Money;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.close.Cut;
import gavel.protocol.close.CutProof;
import gavel.protocol.close.Report;
import gavel.protocol.lane.Acks;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.Claim;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Tip;
import gavel.protocol.lane.Votes;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.protocol.quorum.Boots;
import gavel.protocol.quorum.Vote;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Validator 1 of 4 in one auction. The test plays the other three, who are a quorum by themselves. A step that gives the
 * validator something lets it tick, and returns what it then said, in lines such as {@code vote 2.1#3} and
 * {@code ack 2.1#3 at 40}: lane, batch number, and stamp in ms.
 */
public final class Bench {
    public static final List<Integer> PEERS = List.of(2, 3, 4);
    public static final Boots NO_BOOTS = Boots.none(CLUSTER.size());

    /** Long enough for a tick that no quorum hurries. */
    public static final int TICK_MS = 50;

    private static final Instruction.ListAuction LISTED =
            new Instruction.ListAuction(LISTING, SEALER.reserves(List.of(Money.ZERO), RANDOM));

    public final ManualHost host;
    public final Self self;
    final Ledger ledger = new Ledger(CLUSTER);
    public final Auction auction;
    final Room room = new Room();
    public final Lanes lanes;
    public final Closing closing;
    public final List<CutProof> cutsSubmitted = new ArrayList<>();

    /** All that it has sent. */
    public final List<LaneMessage.Tick> ticks = new ArrayList<>();

    /** The peers whose heartbeats reach it. */
    public List<Integer> inEarshot = PEERS;

    /** The room that each validator's lanes take in other auctions. */
    public IntUnaryOperator takenElsewhere = _ -> 0;

    public final SharedHeap heap = new SharedHeap() {
        @Override
        public int takenElsewhere(int owner) {
            return takenElsewhere.applyAsInt(owner);
        }

        @Override
        public boolean isExhausted() {
            return false;
        }
    };

    /** What the exchange has ordered, after the accounts and their funds. */
    private final List<Instruction> orders = new ArrayList<>();

    private int ticksTold;
    private int ticksAnswered;

    public Bench() {
        this(new ManualHost(), 1);
    }

    public Bench(ManualHost host, int boot) {
        this(host, boot, Edition.V6, Map.of(), List.of(LISTED));
    }

    /** With an auction that was listed before the cluster adopted later rules. */
    public static Bench underV5() {
        return under(Edition.V5, new ManualHost());
    }

    public static Bench under(Edition rules, ManualHost host) {
        return new Bench(host, 1, rules, Map.of(), List.of(LISTED));
    }

    private Bench(
            ManualHost host, int boot, Edition rules, Map<Integer, LaneMemory> memories, List<Instruction> orders) {
        this.host = host;
        self = ALL.self(1, host);
        self.learnBoot(1, boot);
        if (rules != ledger.rules()) {
            ledger.apply(List.of(new Command.AdoptRules(rules, ALL.certify(Command.AdoptRules.statement(rules), 1))));
        }
        for (Instruction instruction : List.of(
                new Instruction.Enrol(List.of(
                        new Instruction.Enrolment("a", ACCOUNT.key().verifyingKey(), Optional.empty()),
                        new Instruction.Enrolment("b", PENNILESS.key().verifyingKey(), Optional.empty()))),
                new Instruction.Credit("c", List.of(new Instruction.Transfer("a", new Money(FUNDS)))))) {
            ledger.apply(List.of(Order.sign(CLUSTER, ALL.exchange(), 1, instruction)));
        }
        orders.forEach(this::log);
        auction = ledger.auction(AUCTION).orElseThrow();
        lanes = new Lanes(self, () -> auction, this::isOpen, this::heldCents, heap, room, () -> {}, this::onCertified);
        closing = new Closing(self, AUCTION, LISTING, lanes, cutsSubmitted::add);
        lanes.inheritance().inherit(memories);
        self.activate();
        self.repeat(Duration.ofMillis(100), () -> {
            closing.tick();
            lanes.round();
            return true;
        });
        hearHeartbeats();
        self.repeat(Duration.ofMillis(10), this::hearHeartbeats);
    }

    /** The same validator after a power cut. */
    public Bench restarted() {
        return restarted(Map.of());
    }

    /** The same, once it has recovered with these memories of its peers. */
    public Bench restarted(Map<Integer, LaneMemory> memories) {
        return new Bench(host.afterCrash(), self.boots().of(1) + 1, auction.rules(), memories, orders);
    }

    /** The same, as if a release before 4.0.0 had listed the auction and run until now. */
    Bench upgraded(Map<Integer, LaneMemory> memories) {
        return new Bench(
                host.afterCrash(),
                self.boots().of(1) + 1,
                auction.rules(),
                memories,
                List.of(new Instruction.ListAuctionV1(LISTED)));
    }

    /** The exchange's order reaches this validator's ledger. */
    public void log(Instruction instruction) {
        orders.add(instruction);
        ledger.apply(List.of(Order.sign(CLUSTER, ALL.exchange(), orders.size(), instruction)));
    }

    public long nowMs() {
        return Duration.ofNanos(host.wallNs()).toMillis();
    }

    public List<String> run(long ms) {
        host.runMs(ms);
        ticks.addAll(host.take(LaneMessage.Tick.class));
        List<String> said = ticks.subList(ticksTold, ticks.size()).stream()
                .flatMap(Bench::lines)
                .toList();
        ticksTold = ticks.size();
        return said;
    }

    public List<String> runUntil(long wallMs) {
        return run(wallMs - nowMs());
    }

    /** Runs with peers that vote for each of its batches, and ack what it acks of them. */
    public void runWithPeers(long ms) {
        for (long left = ms; left > 0; left--) {
            run(1);
            while (ticksAnswered < ticks.size()) {
                answer(ticks.get(ticksAnswered++));
            }
        }
    }

    public List<String> hear(int sender, LaneMessage message) {
        lanes.onMessage(sender, message);
        return run(TICK_MS);
    }

    /** Their owners propose these at once. */
    public List<String> propose(Batch... batches) {
        Stream.of(batches).forEach(batch -> deliver(batch.header().lane().owner(), batch));
        return run(TICK_MS);
    }

    /** The three peers vote for the batch, all at this time. */
    public List<String> certify(Batch batch, long stampMs) {
        PEERS.forEach(peer -> deliver(votes(peer, batch, stampMs)));
        return run(TICK_MS);
    }

    /** Takes a peer's batch all the way to being firm and checked. Returns the batch that records it. */
    public Batch makeFirm(Batch batch, long stampMs) {
        Batch record = recording(batch, stampMs);
        propose(batch);
        certify(batch, stampMs);
        propose(record);
        certify(record, stampMs + 1);
        run(200);
        return record;
    }

    public void ack(Batch batch, long stampMs, int... voters) {
        IntStream.of(voters).forEach(voter -> deliver(voter, acks(voter, batch, ns(stampMs), NO_BOOTS)));
    }

    /** The peers answer what it has asked about their tips. */
    public void showTips(LaneMessage.Height... tips) {
        for (LaneMessage.AskTips ask : host.take(LaneMessage.AskTips.class)) {
            PEERS.forEach(
                    peer -> lanes.onMessage(peer, new LaneMessage.TipsAre(AUCTION, ask.question(), List.of(tips))));
        }
        run(20);
    }

    /** A peer answers a fetch of the first of these. */
    public List<String> serve(int peer, Batch... batches) {
        return hear(peer, new LaneMessage.Batches(AUCTION, batches[0].id(), List.of(batches)));
    }

    public void deliver(int sender, Batch batch) {
        lanes.onMessage(sender, new LaneMessage.Tick(AUCTION, 0, Optional.of(batch), List.of(), Optional.empty()));
    }

    public void deliver(Votes votes) {
        lanes.onMessage(
                votes.validator(),
                new LaneMessage.Tick(AUCTION, 0, Optional.empty(), List.of(votes), Optional.empty()));
    }

    public void deliver(int sender, Acks acks) {
        lanes.onMessage(sender, new LaneMessage.Tick(AUCTION, 0, Optional.empty(), List.of(), Optional.of(acks)));
        host.runMs(0);
    }

    /** A client sends these, and no time passes. */
    public Reply send(long connection, Entries entries) {
        return send(connection, entries, 0);
    }

    public Reply send(long connection, Entries entries, int keep) {
        Reply reply = new Reply();
        lanes.submit(entries, new Sender(connection, true, () -> reply.notices++, 0, keep), reply.answers::add);
        return reply;
    }

    public Reply submit(Entries entries) {
        Reply reply = send(1, entries);
        // One tick proposes, and the next has its own vote.
        run(2 * TICK_MS);
        return reply;
    }

    public void report(int peer, Cut claims) {
        closing.onSealed(peer, new Report(claims, ALL.vote(peer, Report.statement(AUCTION, claims), 0)));
    }

    public void proposeCut(int peer, Cut cut) {
        closing.onProposal(peer, new CloseMessage.ProposeCut(AUCTION, cut));
    }

    /** These validators sign for each report that it has asked about. */
    public void backReports(int... validators) {
        host.take(CloseMessage.AskBacks.class).stream()
                .flatMap(ask -> ask.statements().stream())
                .distinct()
                .forEach(statement -> IntStream.of(validators)
                        .forEach(validator -> closing.onMessage(
                                validator,
                                new CloseMessage.Backs(
                                        AUCTION,
                                        statement,
                                        ALL.identity(validator).sign(statement)))));
    }

    public List<String> logCut(Tip... points) {
        closing.finish(Reason.CLOSED);
        lanes.cut(cut(points));
        return run(TICK_MS);
    }

    public List<Batch> ownBatches() {
        return ticks.stream().flatMap(tick -> tick.batch().stream()).toList();
    }

    public Entries ownEntries() {
        return Entries.concat(ownBatches().stream().map(Batch::entries).toList());
    }

    public Vote lastVote() {
        return ticks.stream()
                .flatMap(tick -> tick.votes().stream())
                .toList()
                .getLast()
                .vote();
    }

    /** The stamps of the firm batches in {@link Batches#LANE}. */
    public List<Long> firmStampsMs() {
        return lanes.firm().firm(LANE).stream()
                .map(checked -> ms(checked.batch().stampNs()))
                .toList();
    }

    public long heldCents(int account) {
        return lanes.deposits().heldCents(account);
    }

    private void answer(LaneMessage.Tick tick) {
        for (int peer : PEERS) {
            tick.batch().ifPresent(batch -> deliver(votes(peer, batch, nowMs())));
            for (Acks.Ack ack : tick.acks().map(Acks::acks).orElse(List.of())) {
                Claim claim = ack.claim();
                ownBatches().stream()
                        .filter(own -> own.header().lane().equals(claim.lane())
                                && own.header().number() == claim.number())
                        .forEach(own -> deliver(peer, acks(peer, own, claim.stampNs(), NO_BOOTS)));
            }
        }
    }

    private static Stream<String> lines(LaneMessage.Tick tick) {
        return Stream.of(
                        tick.batch().stream().map(Batch::id).map(id -> "propose " + name(id.lane(), id.number())),
                        tick.votes().stream()
                                .flatMap(list -> list.batches().ids().stream())
                                .map(id -> "vote " + name(id.lane(), id.number())),
                        tick.acks().stream()
                                .flatMap(acks -> acks.acks().stream())
                                .map(Acks.Ack::claim)
                                .map(claim ->
                                        "ack " + name(claim.lane(), claim.number()) + " at " + ms(claim.stampNs())))
                .flatMap(lines -> lines);
    }

    private static String name(LaneId lane, int number) {
        return lane.owner() + "." + lane.boot() + "#" + number;
    }

    private static long ms(long ns) {
        return Duration.ofNanos(ns).toMillis();
    }

    private boolean hearHeartbeats() {
        inEarshot.forEach(peer -> NetworkedHost.heartbeat(self, peer));
        return true;
    }

    private boolean isOpen() {
        return closing.open();
    }

    private void onCertified() {
        closing.onCertified();
    }
}
