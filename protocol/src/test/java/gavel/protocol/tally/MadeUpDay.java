package gavel.protocol.tally;

import gavel.crypto.dkg.Ceremony;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.sign.VerifyingKey;
import gavel.crypto.tdh2.Ciphertext;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.Roster;
import gavel.protocol.bid.Change;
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
import gavel.wire.Digest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Cuts made of chosen entries, with signatures and amounts declared instead of computed. */
final class MadeUpDay {
    /** An entry, with what checking and opening it would find. */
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
    record Shard(List<CheckedBatch> batches, Map<LaneId, long[]> amounts) {}

    record Ranked(Entry entry, Rank rank) {}

    final Cluster cluster;
    final Auction auction;

    /** Accounts numbered from {@code funds.length} on are not enrolled. */
    MadeUpDay(int shards, int lots, long[] funds) {
        this(shards, lots, funds, true);
    }

    MadeUpDay(int shards, int lots, long[] funds, boolean listedSinceUpgrade) {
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
        Roster roster = new Roster("test", 1, 2, shards, keys.getFirst().verifyingKey(), members);
        cluster = new Cluster(
                roster,
                Ceremony.runInMemory(roster.id(), 2, keys, random).getFirst().key());
        Listing listing = new Listing(
                "day",
                1,
                IntStream.range(0, lots)
                        .mapToObj(lot -> Listing.Lot.named("lot-" + lot))
                        .toList());
        Ciphertext reserve = new Sealer(cluster, listing.id(cluster))
                .reserves(List.of(Money.ZERO), random)
                .getFirst();
        Ledger ledger = new Ledger(cluster);
        Stream.of(
                        new Instruction.Enrol(IntStream.range(0, funds.length)
                                .mapToObj(account ->
                                        new Instruction.Enrolment(name(account), key(account), Optional.empty()))
                                .toList()),
                        new Instruction.Credit(
                                "funds",
                                IntStream.range(0, funds.length)
                                        .mapToObj(account ->
                                                new Instruction.Transfer(name(account), new Money(funds[account])))
                                        .toList()),
                        new Instruction.ListAuction(listing, Collections.nCopies(lots, reserve)))
                .map(instruction -> Order.sign(cluster, keys.getFirst(), 1, instruction))
                .forEach(order -> ledger.apply(List.of(listedSinceUpgrade ? order : new Command.OrderV1(order))));
        auction = ledger.auction(listing.id(cluster)).orElseThrow();
    }

    static String name(int account) {
        return "trader-" + account;
    }

    static Digest slot(RandomGenerator random) {
        return new Digest(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
    }

    /** Puts entries in batches of up to {@code most}, in that order, on lanes chosen at random. */
    Shard cut(int shard, List<Entry> entries, int lanes, int most, RandomGenerator random, Consumer<Ranked> ranked) {
        List<CheckedBatch> batches = new ArrayList<>();
        Map<LaneId, BatchHeader> tips = new HashMap<>();
        Map<LaneId, LongStream.Builder> amounts = new HashMap<>();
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
            batches.add(batch(header, stampNs, run));
            for (int i = 0; i < run.size(); i++) {
                amounts.computeIfAbsent(lane, _ -> LongStream.builder())
                        .add(run.get(i).amount());
                ranked.accept(new Ranked(run.get(i), batches.getLast().batch().rank(i)));
            }
        }
        Collections.shuffle(batches, random);
        return new Shard(
                batches,
                amounts.entrySet().stream()
                        .collect(Collectors.toMap(
                                Map.Entry::getKey,
                                lane -> lane.getValue().build().toArray())));
    }

    /** As a validator would, it first files some of the batches one by one, and some of those under later stamps. */
    Revealed reveal(int shard, Shard cut, int parts) {
        Register register = new Register(auction.listing().lots().size(), 7);
        SplittableRandom random = new SplittableRandom(cut.batches().size());
        for (CheckedBatch checked : cut.batches().subList(0, cut.batches().size() * 3 / 4)) {
            register.add(List.of(checked.stamped(checked.batch().stampNs() + Math.max(0, random.nextInt(-9, 9)))));
        }
        register.add(cut.batches());
        Paging paging = new Paging(new Standings(register, auction, shard));
        return new Revealed(
                auction.id(),
                IntStream.range(0, parts)
                        .mapToObj(part -> paging.hash(part, parts).open(cut.amounts()::get))
                        .toList());
    }

    private static VerifyingKey key(int account) {
        return VerifyingKey.fromBytes(slot(new SplittableRandom(account)).bytes());
    }

    static CheckedBatch batch(BatchHeader header, long stampNs, List<Entry> run) {
        ByteBuffer bytes = ByteBuffer.allocate(run.size() * Entries.SIZE);
        byte[] slots = new byte[run.size() * Digest.SIZE];
        BitSet signed = new BitSet();
        for (int i = 0; i < run.size(); i++) {
            Entry entry = run.get(i);
            Entries.putHeader(
                    bytes.position(i * Entries.SIZE),
                    entry.withdrawal() || entry.affirms().isPresent(),
                    entry.lot(),
                    key(entry.account()),
                    new Money(entry.deposit()),
                    entry.replaces().map(original -> new Change(original, entry.revision())));
            entry.affirms().ifPresent(bid -> bytes.put(bid.bytes()));
            entry.slot().write(slots, i * Digest.SIZE);
            signed.set(i, entry.signed());
        }
        return new CheckedBatch(new StampedBatch(header, stampNs, new Entries(bytes.array())), slots, signed);
    }
}
