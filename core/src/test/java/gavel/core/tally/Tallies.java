package gavel.core.tally;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.core.TestCluster;
import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.lane.FirmLanes;
import gavel.core.message.Message;
import gavel.core.message.ResultMessage;
import gavel.core.message.SlotsMessage;
import gavel.core.message.TallyMessage;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.close.Cut;
import gavel.protocol.close.CutProof;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.StampedBatch;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.protocol.market.Collateral;
import gavel.protocol.market.Disclosure;
import gavel.protocol.market.MarketRules;
import gavel.protocol.market.Product;
import gavel.protocol.market.Ties;
import gavel.protocol.opening.Opened;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.table.EntryTable;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Four validators with a quorum of three, tallying one closed auction over a network that a test can spoil. */
final class Tallies {
    static final int LOTS = 400;
    static final int OFFERED_MW = 101;
    static final int BID_MW = 2;
    private static final int ACCOUNTS = 8;
    private static final LaneId LANE = new LaneId(1, 1);

    record Bid(Digest slot, int shard, int lot, long cents) {}

    /** One boot of one process. */
    final class Member {
        final ManualHost host;
        final Self self;
        final Results results;
        final ResultCopier copier;
        final OtherShards otherShards;
        final Tallying tallying;
        boolean opened = true;
        boolean complete = true;

        /** What the batch's stamp is off by until the lanes are complete. */
        long stampErrorNs;

        Member(Peer peer, ManualHost host) {
            this.host = host;
            self = new Self(cluster, peer, keys.identity(peer.validator()), host);
            self.activate();
            results = new Results(self);
            copier = new ResultCopier(self, results);
            otherShards = new OtherShards(self, results);
            Opened amounts = new Opened(
                    Map.of(
                            LANE,
                            bids.stream()
                                    .filter(bid -> bid.shard() == peer.shard())
                                    .mapToLong(Bid::cents)
                                    .toArray()),
                    Map.of(
                            LANE,
                            bids.stream().mapToInt(_ -> divisible ? BID_MW : 0).toArray()),
                    new long[auction.listing().lots().size()]);
            tallying = new Tallying(
                    self,
                    auction,
                    new OneBatch(batches.get(peer.shard()), () -> complete, () -> stampErrorNs),
                    () -> Optional.of(amounts).filter(_ -> opened),
                    results,
                    submitted::add,
                    () -> {});
        }
    }

    /** Until it is complete, the batch may have another stamp than its final one. */
    private record OneBatch(CheckedBatch batch, BooleanSupplier isComplete, LongSupplier errorNs) implements FirmLanes {
        @Override
        public EntryTable table() {
            return new EntryTable(1, PagedRows.Overflow.NONE);
        }

        @Override
        public List<LaneId> lanes() {
            return List.of(LANE);
        }

        @Override
        public List<CheckedBatch> firm(LaneId lane) {
            return List.of(complete() ? batch : batch.stamped(batch.batch().stampNs() + errorNs.getAsLong()));
        }

        @Override
        public boolean complete(LaneId lane) {
            return isComplete.getAsBoolean();
        }

        @Override
        public boolean complete() {
            return isComplete.getAsBoolean();
        }
    }

    final Cluster cluster;
    final Auction auction;
    final List<Bid> bids = new ArrayList<>();
    final List<Command> submitted = new ArrayList<>();
    final Map<Peer, Member> running = new LinkedHashMap<>();
    double loss;
    int delayMs;

    /** What a sender's message becomes on the way. */
    BiFunction<Peer, Message, Message> forge = (_, message) -> message;

    private final boolean divisible;
    private final TestCluster keys;
    final Ledger ledger;
    private final List<CheckedBatch> batches = new ArrayList<>();
    private final Random random = new Random(3);

    Tallies(int shards) {
        this(shards, LOTS, false);
    }

    Tallies(int shards, int lots, boolean divisible) {
        this(shards, lots, divisible, Disclosure.PUBLIC);
    }

    /** @param divisible if so, prices are few, so that the margin has ties */
    Tallies(int shards, int lots, boolean divisible, Disclosure disclosure) {
        this.divisible = divisible;
        keys = TestCluster.of(4, 3, shards);
        cluster = keys.cluster();
        ledger = new Ledger(cluster);
        Listing listing = new Listing(
                "day",
                1,
                new MarketRules(Ties.EARLIEST, Collateral.DEPOSIT, disclosure),
                IntStream.range(0, lots)
                        .mapToObj(lot -> Listing.Lot.named("lot-" + lot))
                        .map(lot -> divisible ? lot.with(Product.megawatts(OFFERED_MW, 60)) : lot)
                        .toList());
        Sealer sealer = new Sealer(cluster, listing.id(cluster));
        List<Sealer.Bidder> bidders =
                IntStream.range(0, ACCOUNTS).mapToObj(this::enrol).toList();
        order(new Instruction.ListAuction(
                listing,
                Collections.nCopies(
                        lots, sealer.reserves(List.of(Money.ZERO), random).getFirst())));
        auction = ledger.auction(sealer.auction()).orElseThrow();
        for (int shard = 0; shard < shards; shard++) {
            int home = shard;
            fill(
                    sealer,
                    shard,
                    bidders.stream().filter(bidder -> bidder.shard() == home).toList());
            ledger.apply(List.of(new Command.CloseShard(
                    new CutProof(auction.id(), shard, new Cut(List.of()), new Certificate(List.of())))));
        }
        for (int process = 0; process < shards * cluster.size(); process++) {
            start(new Peer(process / shards + 1, process % shards), new ManualHost());
        }
    }

    Member at(int validator, int shard) {
        return running.get(new Peer(validator, shard));
    }

    void start(Peer peer, ManualHost host) {
        running.put(peer, new Member(peer, host));
    }

    void cutAllPower() {
        new LinkedHashMap<>(running).forEach((peer, process) -> start(peer, process.host.afterCrash()));
    }

    void hold(int shard) {
        ledger.apply(List.of(new Command.HoldShard(auction.id(), shard, new Certificate(List.of()))));
    }

    /** Logs the first settlement that was submitted, if it verifies. */
    void settle() {
        assertThat(submitted.getFirst().verify(cluster)).isTrue();
        ledger.apply(List.of(submitted.getFirst()));
    }

    void runMs(int ms) {
        for (int passed = 0; passed < ms; passed += 10) {
            running.forEach((peer, process) -> {
                process.tallying.advance();
                process.host.runMs(10);
                List.copyOf(process.host.sent).forEach(sent -> {
                    process.host.sent.removeFirst();
                    Runnable arrive = () -> sent.to().forEach(to -> deliver(peer, to, sent.message()));
                    if (delayMs == 0) {
                        arrive.run();
                    } else {
                        process.host.after(Duration.ofMillis(delayMs), arrive);
                    }
                });
            });
        }
    }

    private void deliver(Peer from, Peer to, Message sent) {
        assertThat(from.shard() == to.shard() || from.validator() == to.validator())
                .as("stays in a shard or an organisation")
                .isTrue();
        Member process = running.get(to);
        if (process != null && random.nextDouble() >= loss) {
            // As a validator does. A process that took its shard for silent would fetch nothing from it.
            if (from.shard() == to.shard()) {
                process.self.liveness().heard(from.validator());
            }
            switch (Wire.decode(Message.class, Wire.encode(Message.class, forge.apply(from, sent)))) {
                case TallyMessage message -> process.tallying.onMessage(from, message);
                case SlotsMessage message -> process.otherShards.onMessage(from, message);
                case ResultMessage message -> process.copier.onMessage(from, message);
                default -> throw new AssertionError(sent);
            }
        }
    }

    private Sealer.Bidder enrol(int number) {
        String name = "trader-" + number;
        SigningKey key = SigningKey.generate(random);
        order(new Instruction.Enrol(List.of(new Instruction.Enrolment(name, key.verifyingKey(), Optional.empty()))));
        order(new Instruction.Credit(name, List.of(new Instruction.Transfer(name, new Money(1L << 40)))));
        return new Sealer.Bidder(key, cluster.shardOf(name));
    }

    private void order(Instruction instruction) {
        ledger.apply(List.of(Order.sign(cluster, keys.exchange(), 1, instruction)));
    }

    /** Forty bids for each account: most on lot 0, so that it has several pages, and most lots with none. */
    private void fill(Sealer sealer, int shard, List<Sealer.Bidder> bidders) {
        List<Sealer.Value> drafts = bidders.stream()
                .flatMap(bidder -> IntStream.range(0, 40)
                        .mapToObj(i -> Sealer.Value.onNewLine(
                                bidder,
                                i < 35 ? 0 : random.nextInt(LOTS),
                                Revision.EARLIEST,
                                new Money(random.nextInt(divisible ? 9 : 1_000_000)),
                                new Money(1_000_000),
                                random)))
                .toList();
        Entries entries = sealer.seal(drafts, random);
        BatchHeader header = new BatchHeader(
                auction.id(),
                shard,
                LANE,
                1,
                0,
                entries.count(),
                entries.tree().root(),
                Digest.ZERO,
                BatchHeader.NO_AIM,
                List.of());
        batches.addAll(CheckedBatch.check(List.of(new StampedBatch(header, 1, entries))));
        for (int i = 0; i < drafts.size(); i++) {
            bids.add(new Bid(
                    batches.getLast().slot(i),
                    shard,
                    drafts.get(i).lot(),
                    drafts.get(i).amount().orElseThrow().cents()));
        }
    }
}
