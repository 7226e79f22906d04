package gavel.protocol.tally;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.crypto.dkg.Ceremony;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.sign.VerifyingKey;
import gavel.crypto.tdh2.Ciphertext;
import gavel.protocol.Cluster;
import gavel.protocol.Edition;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.Roster;
import gavel.protocol.bid.AnyHeader;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Sealer;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Rank;
import gavel.protocol.lane.StampedBatch;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.protocol.legacy.OldLayout;
import gavel.protocol.market.MarketRules;
import gavel.protocol.opening.Opened;
import gavel.protocol.quorum.Certificate;
import gavel.wire.Digest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Cuts made of chosen entries, with signatures and amounts declared instead of computed. */
final class MadeUpDay {
    /**
     * An entry, with what checking and opening it would find.
     *
     * @param replaces the 32 bytes that start with its line, or before lines the slot that it changes
     */
    record Entry(
            int account,
            int lot,
            long deposit,
            long amount,
            Optional<Digest> replaces,
            long revision,
            boolean withdrawal,
            boolean signed,
            Digest slot,
            Optional<Digest> affirms) {
        Entry(
                int account,
                int lot,
                long deposit,
                long amount,
                Optional<Digest> replaces,
                long revision,
                boolean withdrawal,
                boolean signed,
                Digest slot) {
            this(account, lot, deposit, amount, replaces, revision, withdrawal, signed, slot, Optional.empty());
        }

        /** This change with no amount of its own. It must be dated. */
        Entry affirming(Entry bid) {
            return new Entry(account, lot, deposit, -1, replaces, revision, false, signed, slot, Optional.of(bid.slot));
        }

        Entry copy(boolean wellSigned) {
            return new Entry(account, lot, deposit, amount, replaces, revision, withdrawal, wellSigned, slot, affirms);
        }
    }

    /** One shard's input to the rules. */
    record Shard(List<CheckedBatch> batches, Opened opened) {}

    record Ranked(Entry entry, Rank rank) {}

    /** A set of rules, written for reading and not for speed. */
    interface Model {
        List<RevealedRow> rows(int lot, long reserve);

        Rank tieRank(Digest slot);
    }

    /** The release that lists the auction, and so chooses its rules. */
    enum Release {
        V2,
        V3,
        V5,
        V6;

        boolean hasLines() {
            return compareTo(V3) > 0;
        }
    }

    /** An entry whose account is this much higher is under the key that {@link #revoke} gave the account. */
    static final int NEW_KEY = 1_000_000;

    final Cluster cluster;
    final Auction auction;

    /** The quantity of each slot that has one. */
    final Map<Digest, Integer> megawatts = new HashMap<>();

    private final Release release;
    private final Ledger ledger;
    private final SigningKey exchange;

    /** Accounts numbered from {@code funds.length} on are not enrolled. */
    MadeUpDay(int shards, int lots, long[] funds) {
        this(shards, lots, funds, Release.V6);
    }

    MadeUpDay(int shards, int lots, long[] funds, Release release) {
        this(
                shards,
                MarketRules.DEFAULT,
                IntStream.range(0, lots)
                        .mapToObj(lot -> Listing.Lot.named("lot-" + lot))
                        .toList(),
                funds,
                release);
    }

    MadeUpDay(int shards, MarketRules rules, List<Listing.Lot> lots, long[] funds, Release release) {
        SplittableRandom random = new SplittableRandom(1);
        List<SigningKey> keys =
                Stream.generate(() -> SigningKey.generate(random)).limit(3).toList();
        List<Roster.Member> members = IntStream.range(0, keys.size())
                .mapToObj(i -> new Roster.Member(
                        "v" + i,
                        keys.get(i).verifyingKey(),
                        new Digest(i, 0, 0, 0),
                        Collections.nCopies(shards, new Roster.Endpoint("localhost", 1, 2))))
                .toList();
        Roster roster = new Roster("test", 1, 2, shards, keys.getFirst().verifyingKey(), members)
                .under(release == Release.V6 ? Edition.V6 : Edition.V5);
        cluster = new Cluster(
                roster,
                Ceremony.runInMemory(roster.id(), 2, keys, random).getFirst().key());
        Listing listing = new Listing("day", 2, rules, lots);
        Ciphertext reserve = new Sealer(cluster, listing.id(cluster))
                .reserves(List.of(Money.ZERO), random)
                .getFirst();
        this.release = release;
        ledger = new Ledger(cluster);
        exchange = keys.getFirst();
        order(new Instruction.Enrol(IntStream.range(0, funds.length)
                .mapToObj(account -> new Instruction.Enrolment(name(account), key(account), Optional.empty()))
                .toList()));
        order(new Instruction.Credit(
                "funds",
                IntStream.range(0, funds.length)
                        .mapToObj(account -> new Instruction.Transfer(name(account), new Money(funds[account])))
                        .toList()));
        Instruction.ListAuction terms = new Instruction.ListAuction(listing, Collections.nCopies(lots.size(), reserve));
        order(release.hasLines() ? terms : new Instruction.ListAuctionV1(terms));
        auction = ledger.auction(listing.id(cluster)).orElseThrow();
    }

    MadeUpDay revoke(int account) {
        return order(new Instruction.Revoke(name(account), key(account + NEW_KEY)));
    }

    MadeUpDay suspend(int account) {
        return order(new Instruction.Suspend(name(account), true));
    }

    MadeUpDay order(Instruction instruction) {
        Order order = Order.sign(cluster, exchange, 1, instruction);
        ledger.apply(List.of(release == Release.V2 ? new Command.OrderV1(order) : order));
        return this;
    }

    static String name(int account) {
        return "trader-" + account % NEW_KEY;
    }

    static Digest slot(RandomGenerator random) {
        return new Digest(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
    }

    /** Puts entries in batches of up to {@code most}, in that order, on lanes chosen at random. */
    Shard cut(int shard, List<Entry> entries, int lanes, int most, RandomGenerator random, Consumer<Ranked> ranked) {
        List<CheckedBatch> batches = new ArrayList<>();
        Map<LaneId, BatchHeader> tips = new HashMap<>();
        Map<LaneId, LongStream.Builder> amounts = new HashMap<>();
        Map<LaneId, IntStream.Builder> quantities = new HashMap<>();
        long stampNs = 1;
        for (int from = 0;
                from < entries.size();
                from += batches.getLast().batch().header().count()) {
            List<Entry> run = entries.subList(from, Math.min(entries.size(), from + random.nextInt(most + 1)));
            LaneId lane = new LaneId(1 + random.nextInt(lanes), 1);
            BatchHeader tip = tips.get(lane);
            BatchHeader header = new BatchHeader(
                    auction.id(),
                    shard,
                    lane,
                    tip == null ? 1 : tip.number() + 1,
                    tip == null ? 0 : tip.end(),
                    run.size(),
                    Digest.ZERO,
                    Digest.ZERO,
                    BatchHeader.NO_AIM,
                    List.of());
            tips.put(lane, header);
            stampNs += lanes == 1 ? 1 : random.nextInt(2);
            batches.add(batch(header, stampNs, run, !release.hasLines()));
            for (int i = 0; i < run.size(); i++) {
                amounts.computeIfAbsent(lane, _ -> LongStream.builder())
                        .add(run.get(i).amount());
                quantities
                        .computeIfAbsent(lane, _ -> IntStream.builder())
                        .add(megawatts.getOrDefault(run.get(i).slot(), 0));
                ranked.accept(new Ranked(run.get(i), batches.getLast().batch().rank(i)));
            }
        }
        Collections.shuffle(batches, random);
        return new Shard(
                batches,
                new Opened(
                        amounts.entrySet().stream()
                                .collect(Collectors.toMap(
                                        Map.Entry::getKey,
                                        lane -> lane.getValue().build().toArray())),
                        quantities.entrySet().stream()
                                .collect(Collectors.toMap(
                                        Map.Entry::getKey,
                                        lane -> lane.getValue().build().toArray())),
                        new long[0]));
    }

    Revealed reveal(int shard, Shard cut, int parts) {
        return open(shard, cut, parts).reveal(PerLot.NOTHING);
    }

    /** As a validator would, it first files some of the batches one by one, and some of those under later stamps. */
    OpenedCut open(int shard, Shard cut, int parts) {
        Register register = new Register(auction.listing().lots().size(), auction.rules(), 7);
        SplittableRandom random = new SplittableRandom(cut.batches().size());
        for (CheckedBatch checked : cut.batches().subList(0, cut.batches().size() * 3 / 4)) {
            register.add(List.of(checked.stamped(checked.batch().stampNs() + Math.max(0, random.nextInt(-9, 9)))));
        }
        register.add(cut.batches());
        return OpenedCut.of(Standings.of(register, auction, shard), cut.opened(), parts);
    }

    /** A cut of one lane, in one shard. */
    Revealed reveal(List<Entry> inRankOrder) {
        return reveal(0, cut(0, inRankOrder, 1, 3, new SplittableRandom(5), _ -> {}), 2);
    }

    /** The first lot's, if its reserve is 0. */
    List<RevealedRow> rows(List<Entry> inRankOrder) {
        Revealed revealed = reveal(inRankOrder);
        return revealed.page(0).rows(result(revealed).lots().getFirst());
    }

    List<Status> statuses(List<Entry> inRankOrder) {
        return rows(inRankOrder).stream().map(RevealedRow::status).toList();
    }

    Result result(Revealed revealed) {
        return Result.merge(
                auction, new long[auction.listing().lots().size()], PerLot.NOTHING, List.of(revealed.tally()));
    }

    /** Tallies the entries in their accounts' shards, on random lanes, and holds every row and winner against a model. */
    List<RevealedRow> checkedRows(List<Entry> entries, SplittableRandom dice, Function<List<Ranked>, Model> naive) {
        long[] reserves = dice.longs(auction.listing().lots().size(), -1, 9).toArray();
        List<Ranked> ranked = new ArrayList<>();
        List<Revealed> shards = new ArrayList<>();
        for (int shard = 0; shard < cluster.shards(); shard++) {
            int home = shard;
            List<Entry> local = entries.stream()
                    .filter(entry -> cluster.shardOf(name(entry.account())) == home)
                    .toList();
            shards.add(reveal(shard, cut(shard, local, 3, 5, dice, ranked::add), 1 + dice.nextInt(7)));
        }
        Result result = Result.merge(
                auction,
                reserves,
                PerLot.NOTHING,
                shards.stream().map(Revealed::tally).toList());
        Model model = naive.apply(ranked);
        List<RevealedRow> all = new ArrayList<>();
        for (int lot = 0; lot < reserves.length; lot++) {
            List<RevealedRow> rows =
                    RevealedRow.all(lot(result, lot), pages(shards, lot)).orElseThrow();
            assertThat(rows).isEqualTo(model.rows(lot, reserves[lot]));
            assertThat(result.lots().get(lot).winner())
                    .isEqualTo(rows.stream()
                            .filter(row -> row.status() == Status.WON)
                            .map(row -> new Offer(
                                    row.slot(), row.account(), row.amount().orElseThrow(), model.tieRank(row.slot())))
                            .findAny());
            all.addAll(rows);
        }
        return all;
    }

    /** The deposits that an account's rows hold. */
    static long heldCents(List<RevealedRow> rows, int account) {
        Set<Status> holding = EnumSet.of(Status.WON, Status.LOST, Status.OVER_DEPOSIT, Status.UNOPENABLE);
        return rows.stream()
                .filter(row -> row.account().equals(name(account)) && holding.contains(row.status()))
                .mapToLong(row -> row.deposit().cents())
                .sum();
    }

    /** Every order of every choice of these. */
    static Stream<List<Entry>> arrivals(List<Entry> entries) {
        return entries.stream()
                .flatMap(first -> Stream.concat(
                                Stream.of(List.<Entry>of()),
                                arrivals(entries.stream()
                                        .filter(other -> !other.equals(first))
                                        .toList()))
                        .map(rest ->
                                Stream.concat(Stream.of(first), rest.stream()).toList()));
    }

    static ProvedLot lot(Result result, int lot) {
        return new ProvedLot(
                result.summary(),
                new Certificate(List.of()),
                result.lots().get(lot),
                result.tree().path(lot));
    }

    static List<ProvedPage> pages(List<Revealed> shards, int lot) {
        return shards.stream()
                .flatMap(shard -> IntStream.range(shard.firstLeaf(lot), shard.firstLeaf(lot + 1))
                        .mapToObj(shard::page))
                .toList();
    }

    private static VerifyingKey key(int account) {
        return VerifyingKey.fromBytes(slot(new SplittableRandom(account)).bytes());
    }

    static CheckedBatch batch(BatchHeader header, long stampNs, List<Entry> run, boolean old) {
        int size = old ? OldLayout.SIZE : Entries.SIZE;
        ByteBuffer bytes = ByteBuffer.allocate(run.size() * size);
        byte[] slots = new byte[run.size() * Digest.SIZE];
        BitSet signed = new BitSet();
        for (int i = 0; i < run.size(); i++) {
            Entry entry = run.get(i);
            boolean unsealed = entry.withdrawal() || entry.affirms().isPresent();
            VerifyingKey key = key(entry.account());
            Digest names = entry.replaces().orElse(Digest.ZERO);
            bytes.position(i * size);
            if (old) {
                AnyHeader.putOld(bytes, unsealed, entry.lot(), key, entry.deposit(), names, entry.revision());
                entry.affirms().ifPresent(bid -> bytes.put(bid.bytes()));
            } else {
                AnyHeader.put(bytes, unsealed, entry.lot(), key, entry.deposit(), names, entry.revision());
            }
            entry.slot().write(slots, i * Digest.SIZE);
            signed.set(i, entry.signed());
        }
        return new CheckedBatch(new StampedBatch(header, stampNs, new Entries(bytes.array())), slots, signed);
    }
}
