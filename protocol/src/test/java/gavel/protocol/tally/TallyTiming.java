package gavel.protocol.tally;

import gavel.protocol.Listing;
import gavel.protocol.bid.Commit;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Revision;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.market.Collateral;
import gavel.protocol.market.Disclosure;
import gavel.protocol.market.MarketRules;
import gavel.protocol.market.Product;
import gavel.protocol.market.Ties;
import gavel.protocol.tally.MadeUpDay.Entry;
import gavel.wire.Digest;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Gives one thread's processor time for each step in the tally of a standard day. The first round is that of a validator
 * that has had no time to warm up, which is why this is not a JMH benchmark. The argument is one of the {@link Shape}s,
 * and {@code -Dscale=4} gives four times the bids and lots. {@code -Dconfidential=true} lists it as confidential.
 */
public final class TallyTiming {
    private static final int SCALE = Integer.getInteger("scale", 1);
    private static final int BIDS = SCALE * 1_500_000;
    private static final int ACCOUNTS = 40_000;
    private static final int LOTS = SCALE * 2_000;
    private static final int PARTS = SCALE * 48;

    private static final int BATCHES_PER_JOB = 200;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** What turns each slot's made-up entry into a member, a commit or a sweep. */
    private static final Map<Digest, Consumer<ByteBuffer>> SET_FIELDS = new HashMap<>();

    private enum Shape {
        /** Every entry starts a line. */
        FIRST_BIDS,
        /** Half the entries change an earlier one. */
        CHANGES,
        /** The same, and no account could pay for all that it sent. */
        TIGHT_FUNDS,
        /** First bids on divisible lots, of which about half win. */
        MEGAWATTS,
        /** The same under a credit limit, which half of the accounts pass. */
        CREDIT_LIMIT,
        /** Ten desks that send books of 10,000, again and again. The close leaves each one's last uncommitted. */
        BOOKS,
        /** What liars could file: one line, in no order. */
        ONE_LINE,

        /** One account's bids on every lot, and as many sweeps, in no order. */
        SWEEPS
    }

    private TallyTiming() {}

    public static void main(String[] args) {
        Shape shape = args.length == 0 ? Shape.FIRST_BIDS : Shape.valueOf(args[0]);
        long fundsCents =
                shape == Shape.TIGHT_FUNDS ? 1_800_000 : shape == Shape.CREDIT_LIMIT ? SCALE * 1_100_000L : 1L << 40;
        boolean divisible = shape == Shape.MEGAWATTS || shape == Shape.CREDIT_LIMIT;
        SplittableRandom random = new SplittableRandom();
        MadeUpDay day = new MadeUpDay(
                1,
                new MarketRules(
                        Ties.EQUAL,
                        shape == Shape.CREDIT_LIMIT ? Collateral.LIMIT : Collateral.DEPOSIT,
                        Boolean.getBoolean("confidential") ? Disclosure.CONFIDENTIAL : Disclosure.PUBLIC),
                IntStream.range(0, LOTS)
                        .mapToObj(lot -> Listing.Lot.named("lot-" + lot))
                        .map(lot -> divisible ? lot.with(Product.megawatts(800, 15)) : lot)
                        .toList(),
                LongStream.generate(() -> fundsCents).limit(ACCOUNTS).toArray(),
                MadeUpDay.Release.V6);
        List<Entry> entries = switch (shape) {
            case BOOKS -> books(random);
            case SWEEPS -> sweeps(random);
            default -> entries(shape, random);
        };
        if (divisible) {
            entries.forEach(entry -> day.megawatts.put(entry.slot(), 1 + random.nextInt(4)));
        }
        MadeUpDay.Shard cut = day.cut(0, entries, 21, 18, random, _ -> {});
        for (CheckedBatch checked : cut.batches()) {
            for (int at = 0; at < checked.batch().header().count(); at++) {
                SET_FIELDS
                        .getOrDefault(checked.slot(at), _ -> {})
                        .accept(ByteBuffer.wrap(checked.batch().entries().bytes())
                                .slice(at * Entries.SIZE, Entries.SIZE));
            }
        }
        // Each lane runs behind by a time of its own, of up to a few jobs.
        List<List<CheckedBatch>> arriving = cut.batches().stream()
                .sorted(Comparator.comparingLong(checked -> checked.batch().stampNs()
                        + 15L * checked.batch().header().lane().owner()))
                .gather(Gatherers.windowFixed(BATCHES_PER_JOB))
                .toList();
        for (int round = 1; round <= 3; round++) {
            System.out.print("round " + round + ", in ms:");
            long emptyBytes = usedBytes();
            Register register = new Register(LOTS, day.auction.rules(), random.nextLong());
            timed("register", () -> arriving.stream().map(register::add).toList());
            System.out.print(" (" + (usedBytes() - emptyBytes) / BIDS + " bytes an entry)");
            Standings standings = timed("| standings", () -> Standings.of(register, day.auction, 0));
            Paging paging = timed("names", () -> new Paging(standings));
            List<HashedPages> pages = timed("pages", () -> inParts(part -> paging.hash(part, PARTS)));
            OpenedCut all = new OpenedCut(pages, cut.opened());
            List<ExposedBids> exposed =
                    timed("| exposed", () -> all.hasCreditLimit() ? inParts(all::exposed) : List.of());
            OpenedCut bids = timed(
                    "limit",
                    () -> all.hasCreditLimit() ? all.without(inParts(part -> all.overLimit(exposed, part))) : all);
            PerLot prices = timed("prices", () -> decide(day, bids, Clearing.Pass.PRICES, PerLot.NOTHING));
            PerLot cleared = timed("margins", () -> decide(day, bids, Clearing.Pass.MARGINS, prices));
            List<OpenedPages> opened = timed("amounts", () -> inParts(part -> bids.open(cleared, part)));
            PerLot bulletins = timed(
                    "bulletins",
                    () -> day.auction.listing().isConfidential()
                            ? decide(day, bids, Clearing.Pass.BULLETINS, cleared)
                            : PerLot.NOTHING);
            Revealed revealed = timed("tally", () -> new Revealed(opened, bulletins));
            timed(
                    "result",
                    () -> Result.merge(day.auction, new long[LOTS], cleared, List.of(revealed.tally()))
                            .summary()
                            .statement());
            timed("| charges", revealed::charges);
            long bytes = timed(
                    "for the store",
                    () -> IntStream.range(0, revealed.leaves())
                            .mapToObj(revealed.encoder())
                            .mapToLong(page -> page.length)
                            .sum());
            System.out.println(" (" + (bytes >> 20) + " MiB)");
        }
    }

    private static PerLot decide(MadeUpDay day, OpenedCut bids, Clearing.Pass pass, PerLot before) {
        Clearing clearing = new Clearing(day.auction, 1, pass, before);
        return clearing.decide(
                List.of(PerLot.concat(inParts(part -> bids.report(clearing, part)))), new long[LOTS], 0, 1);
    }

    private static List<Entry> entries(Shape shape, RandomGenerator random) {
        List<Entry> entries = new ArrayList<>();
        while (entries.size() < BIDS) {
            boolean starts =
                    entries.isEmpty() || shape == Shape.FIRST_BIDS || (shape != Shape.ONE_LINE && random.nextBoolean());
            long revision = Revision.LEAST + (shape == Shape.ONE_LINE ? random.nextInt(BIDS) : entries.size());
            if (starts) {
                // A tenth of the lines are on the busiest lot, and a twentieth are the busiest account's.
                int account = random.nextInt(20) == 0 ? 0 : random.nextInt(ACCOUNTS);
                int lot = random.nextInt(10) == 0 ? 0 : random.nextInt(LOTS);
                entries.add(bid(account, lot, Optional.of(new Digest(0, 1 + entries.size(), 0, 0)), revision, random));
            } else {
                Entry earlier = entries.get(random.nextInt(entries.size()));
                entries.add(bid(earlier.account(), earlier.lot(), earlier.replaces(), revision, random));
            }
        }
        return entries;
    }

    private static List<Entry> sweeps(RandomGenerator random) {
        List<Entry> entries = new ArrayList<>();
        while (entries.size() < BIDS) {
            Optional<Digest> line = Optional.of(new Digest(0, 1 + entries.size(), 0, 0));
            entries.add(bid(0, random.nextInt(LOTS), line, Revision.LEAST + random.nextInt(BIDS), random));
            entries.add(new Entry(
                    0,
                    random.nextInt(LOTS),
                    0,
                    0,
                    line,
                    Revision.LEAST + random.nextInt(BIDS),
                    true,
                    true,
                    MadeUpDay.slot(random)));
            SET_FIELDS.put(entries.getLast().slot(), bytes -> bytes.put(Entries.KIND_AT, (byte) 18));
        }
        return entries;
    }

    private static List<Entry> books(RandomGenerator random) {
        int desks = 10;
        int rows = 10_000;
        List<Entry> entries = new ArrayList<>();
        for (int book = 0; book < BIDS / rows; book++) {
            List<Digest> slots = new ArrayList<>();
            for (int row = 0; row < rows; row++) {
                int index = row;
                entries.add(bid(
                        book % desks,
                        row % LOTS,
                        Optional.of(new Digest(0, 1 + row, 0, 0)),
                        Revision.LEAST + book,
                        random));
                slots.add(entries.getLast().slot());
                SET_FIELDS.put(
                        slots.getLast(),
                        bytes -> bytes.putLong(Entries.TAG_AT, 1).putInt(Entries.INDEX_AT, index));
            }
            if (book < BIDS / rows - desks) {
                entries.add(bid(book % desks, 0, Optional.of(Commit.of(slots).slots()), Revision.LEAST + book, random));
                SET_FIELDS.put(
                        entries.getLast().slot(),
                        bytes -> bytes.put(Entries.KIND_AT, (byte) 19)
                                .putLong(Entries.TAG_AT, 1)
                                .putInt(Entries.INDEX_AT, rows)
                                .putLong(Entries.DEPOSIT_AT, 0)
                                .put(Entries.LINE_AT, Commit.of(slots).slots().bytes()));
            }
        }
        return entries;
    }

    private static Entry bid(int account, int lot, Optional<Digest> line, long revision, RandomGenerator random) {
        return new Entry(
                account,
                lot,
                100_000,
                random.nextInt(1000) * 100L,
                line,
                revision,
                false,
                true,
                MadeUpDay.slot(random));
    }

    private static long usedBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    private static <T> List<T> inParts(IntFunction<T> job) {
        return IntStream.range(0, PARTS).mapToObj(job).toList();
    }

    private static <T> T timed(String step, Supplier<T> work) {
        long startNs = THREADS.getCurrentThreadCpuTime();
        T value = work.get();
        System.out.print(" " + step + " " + (THREADS.getCurrentThreadCpuTime() - startNs) / 1_000_000);
        return value;
    }
}
