package gavel.node.warm;

import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.bid.BidKey;
import gavel.protocol.bid.Content;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Link;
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
import gavel.protocol.opening.ChunkId;
import gavel.protocol.opening.HeadTable;
import gavel.protocol.opening.Opened;
import gavel.protocol.opening.OpenedHeads;
import gavel.protocol.opening.Unwinding;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.table.EntryTable;
import gavel.protocol.tally.OpenedCut;
import gavel.protocol.tally.Paging;
import gavel.protocol.tally.PerLot;
import gavel.protocol.tally.Register;
import gavel.protocol.tally.Result;
import gavel.protocol.tally.Revealed;
import gavel.protocol.tally.Standings;
import gavel.protocol.tally.Tally;
import gavel.protocol.tally.Winners;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Takes a made-up cut from its heads to its result, for the code that a close runs once for each bid or lot. The practice
 * auctions of a slow machine have too few of either. Its bids have no true signatures or proofs, so they cost next to nothing.
 */
final class PracticeClose {
    private static final int ROUNDS = 12;
    private static final int ACCOUNTS = 2_000;
    private static final int LOTS = 5_000;
    private static final int LANES = 8;
    private static final int BATCHES_IN_A_LANE = 40;
    private static final int BATCH = 100;
    private static final int PARTS = 10;
    private static final int DEPOSIT_CENTS = PracticeEntries.DEPOSIT_CENTS;

    private record Target(long position, BidKey key) {}

    private final Random dice = new Random();
    private final List<SigningKey> traders =
            Stream.generate(() -> SigningKey.generate(dice)).limit(ACCOUNTS).toList();
    private final Auction auction;
    private final byte[] model;
    private final List<CheckedBatch> batches = new ArrayList<>();
    private final Map<Integer, Target> latestOfAccount = new HashMap<>();
    private final Map<Long, OpenedHeads.Head> heads = new HashMap<>();

    PracticeClose(Cluster cluster, SigningKey exchange) {
        Listing listing = new Listing(
                "made-up",
                Long.MAX_VALUE / 2,
                IntStream.range(0, LOTS)
                        .mapToObj(lot -> Listing.Lot.named("lot-" + lot))
                        .toList());
        Sealer sealer = new Sealer(cluster, listing.id(cluster));
        Ledger ledger = new Ledger(cluster);
        List<Instruction.Enrolment> enrolments = IntStream.range(0, ACCOUNTS)
                .mapToObj(i ->
                        new Instruction.Enrolment("trader-" + i, traders.get(i).verifyingKey(), Optional.empty()))
                .toList();
        Stream.of(
                        new Instruction.Enrol(enrolments),
                        new Instruction.Credit(
                                "funds",
                                enrolments.stream()
                                        .map(it -> new Instruction.Transfer(
                                                it.account(), new Money(DEPOSIT_CENTS * (oneIn(50) ? 2L : 1_000_000L))))
                                        .toList()),
                        new Instruction.ListAuction(
                                listing,
                                Collections.nCopies(
                                        LOTS,
                                        sealer.reserves(List.of(Money.ZERO), dice)
                                                .getFirst())))
                .forEach(instruction -> ledger.apply(
                        List.of(Order.sign(cluster, exchange, 1, new Order.After(Long.MAX_VALUE, instruction)))));
        ledger.apply(List.of(new Command.CloseShard(
                new CutProof(sealer.auction(), 0, new Cut(List.of()), new Certificate(List.of())))));
        this.auction = ledger.auction(sealer.auction()).orElseThrow();
        Sealer.Bidder bidder = new Sealer.Bidder(traders.getFirst(), 0);
        this.model = sealer.seal(
                        List.of(Sealer.Value.onNewLine(
                                bidder, 0, Revision.EARLIEST, Money.ZERO, new Money(DEPOSIT_CENTS), dice)),
                        dice)
                .bytes();
        for (int batch = 0; batch < LANES * BATCHES_IN_A_LANE; batch++) {
            batches.add(batch(new LaneId(batch % LANES + 1, 1), batch / LANES));
        }
    }

    /** {@code giveWay} runs often, and throws if the practice must stop. */
    static void repeat(Cluster cluster, SigningKey exchange, Runnable giveWay) {
        PracticeClose practice = new PracticeClose(cluster, exchange);
        for (int round = 0; round < ROUNDS; round++) {
            giveWay.run();
            var _ = practice.close();
        }
    }

    /** The result counts the cut twice, as if another shard had the same bids. */
    Result close() {
        EntryTable table = new EntryTable(dice.nextLong(), PagedRows.Overflow.NONE);
        batches.forEach(table::file);
        table.close();
        Register register = new Register(table, LOTS, auction.rules(), PagedRows.Overflow.NONE).add(batches);
        Paging paging = new Paging(Standings.of(register, auction, 0));
        OpenedCut cut = new OpenedCut(
                IntStream.range(0, PARTS)
                        .mapToObj(part -> paging.hash(part, PARTS))
                        .toList(),
                followLinks());
        Revealed revealed = new Revealed(
                IntStream.range(0, PARTS)
                        .mapToObj(part -> cut.open(PerLot.NOTHING, part))
                        .toList(),
                PerLot.NOTHING);
        Tally own = revealed.tally();
        Tally other = new Tally(auction.id(), List.of(new Tally.Root(1, own.statement())), own.lots(), own.offers());
        long[] reserves = dice.longs(LOTS, 0, DEPOSIT_CENTS).toArray();
        Result result = Wire.decode(
                Result.class, Wire.encode(Result.merge(auction, reserves, PerLot.NOTHING, List.of(own, other))));
        var _ = result.summary();
        var _ = new Winners(result, _ -> true, List.of());
        return result;
    }

    private Opened followLinks() {
        Unwinding links = new Unwinding(HeadTable.of(List.of(batches), _ -> false), 0);
        for (int owner = 1; owner <= LANES; owner++) {
            LaneId lane = new LaneId(owner, 1);
            for (ChunkId id : ChunkId.covering(Optional.of(lane), BATCHES_IN_A_LANE * BATCH)) {
                links.begin(Map.of(
                        id,
                        OpenedHeads.of(IntStream.range(id.start(), id.end())
                                .mapToObj(place -> heads.get(Link.position(lane, place)))
                                .filter(Objects::nonNull)
                                // The compiled code expects one kind of list, and a real close has this.
                                .collect(Collectors.toCollection(ArrayList::new)))));
                links.takeTurn(false);
            }
        }
        links.follow(Map.of());
        return links.opened();
    }

    private CheckedBatch batch(LaneId lane, int below) {
        ByteBuffer bytes = ByteBuffer.allocate(BATCH * Entries.SIZE);
        for (int index = 0; index < BATCH; index++) {
            putBid(bytes.slice(index * Entries.SIZE, Entries.SIZE), Link.position(lane, below * BATCH + index));
        }
        BatchHeader header = new BatchHeader(
                auction.id(),
                0,
                lane,
                below + 1,
                below * BATCH,
                BATCH,
                Digest.ZERO,
                Digest.ZERO,
                BatchHeader.NO_AIM,
                List.of());
        return CheckedBatch.vouchedFor(new StampedBatch(header, below + dice.nextInt(3), new Entries(bytes.array())));
    }

    private void putBid(ByteBuffer entry, long position) {
        int account = skewed(ACCOUNTS);
        BidKey key = new BidKey(dice.nextLong(), dice.nextLong());
        Content content = new Content(10L * dice.nextInt(DEPOSIT_CENTS / 10 + 3), 0);
        entry.put(0, model)
                .putChar(Entries.LOT_AT, (char) skewed(LOTS))
                .put(Entries.KEY_AT, traders.get(account).verifyingKey().bytes())
                .putLong(Entries.LINE_AT, dice.nextLong())
                .put(Entries.BODY_AT, key.mask(entry.getInt(Entries.U_AT), content.encode()));
        Target target = latestOfAccount.put(account, new Target(position, key));
        if (target != null && !oneIn(30)) {
            // Masking is its own inverse.
            BidKey masked = key.follow(new Link(
                    target.position(), target.key().high(), target.key().low()));
            entry.position(Entries.LINK_AT)
                    .putLong(target.position())
                    .putLong(masked.high())
                    .putLong(masked.low());
            heads.remove(target.position());
        }
        if (oneIn(500)) {
            entry.putLong(Entries.BODY_AT, dice.nextLong());
        }
        heads.put(position, new OpenedHeads.Head(content, Optional.of(key)));
    }

    /** A few are far busier than the rest, and some are never drawn. */
    private int skewed(int count) {
        return (int) (count * Math.pow(dice.nextDouble(), 3));
    }

    private boolean oneIn(int odds) {
        return dice.nextInt(odds) == 0;
    }
}
