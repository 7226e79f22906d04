import gavel.rehearsal.workload.BidRow;
import gavel.rehearsal.workload.Recipe;
import gavel.rehearsal.workload.Scenario;
import gavel.rehearsal.workload.StandardDay;
import gavel.rehearsal.workload.Workload;
import gavel.crypto.field.ShortHashes;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Money;
import gavel.protocol.bid.*;
import gavel.protocol.lane.*;
import gavel.protocol.opening.*;
import gavel.sim.cast.Keys;
import gavel.sim.cast.Size;
import gavel.wire.Digest;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.*;

/**
 * One thread's processor time to follow the links of the standard day.
 *
 * <pre>java -Xmx3g --add-modules=jdk.incubator.vector -cp 'target/gavel/lib/*' benchmarks/LinkSpeed.java</pre>
 */
public class LinkSpeed {
    static final int LANES = 21;
    static final int TICK_MS = 20;
    static final int RECEIPT_TICKS = 6;

    record Target(int account, int tick, long position, BidKey key) {}

    public static void main(String[] args) {
        ShortHashes.warmUp();
        Random random = new Random();
        Sealer.Bidder bidder = new Sealer.Bidder(SigningKey.generate(random), 0);
        byte[] model = new Sealer(Keys.of(new Size(4, 3, 1)).cluster(), Digest.ZERO)
                .seal(List.of(Sealer.Value.onNewLine(bidder, 0, Revision.EARLIEST, new Money(5), new Money(9), random)), random)
                .bytes();
        SortedMap<Integer, Map<LaneId, List<BidRow>>> ticks = new TreeMap<>();
        StandardDay.make(Recipe.standard(1, 1), 21, 14, Scenario.CALM).bids().forEach((BidRow row) -> ticks
                .computeIfAbsent(Math.floorDiv(row.atMs(), TICK_MS), _ -> new TreeMap<>())
                .computeIfAbsent(new LaneId(row.account() % LANES + 1, 1), _ -> new ArrayList<>()).add(row));
        Map<Integer, Deque<Target>> receipted = new HashMap<>();
        Queue<Target> unanswered = new ArrayDeque<>();
        Map<Long, OpenedHeads.Head> heads = new HashMap<>();
        Map<LaneId, Integer> lengths = new HashMap<>();
        List<CheckedBatch> batches = new ArrayList<>();
        long[] total = {0};
        ticks.headMap(0).forEach((tick, byLane) -> byLane.forEach((lane, rows) -> {
            while (!unanswered.isEmpty() && unanswered.element().tick() <= tick - RECEIPT_TICKS) {
                receipted.computeIfAbsent(unanswered.element().account(), _ -> new ArrayDeque<>()).add(unanswered.remove());
            }
            int count = Math.min(rows.size(), 2048);
            int first = lengths.merge(lane, count, Integer::sum) - count;
            ByteBuffer bytes = ByteBuffer.allocate(count * Entries.SIZE);
            for (int index = 0, at = 0; index < count; index++, at += Entries.SIZE) {
                int account = rows.get(index).account();
                BidKey key = new BidKey(random.nextLong(), random.nextLong());
                Content content = new Content(random.nextInt(1_000_000), 0);
                total[0] += content.cents();
                bytes.put(at, model).putInt(at + Entries.KEY_AT, account);
                bytes.put(at + Entries.BODY_AT, key.mask(bytes.getInt(at + Entries.U_AT), content.encode()));
                Target target = receipted.getOrDefault(account, new ArrayDeque<>()).pollLast();
                if (target != null) {
                    BidKey masked = key.follow(new Link(target.position(), target.key().high(), target.key().low()));
                    bytes.position(at + Entries.LINK_AT).putLong(target.position()).putLong(masked.high()).putLong(masked.low());
                    heads.remove(target.position());
                }
                unanswered.add(new Target(account, tick, Link.position(lane, first + index), key));
                heads.put(Link.position(lane, first + index), new OpenedHeads.Head(content, Optional.of(key)));
            }
            BatchHeader header = new BatchHeader(Digest.ZERO, 0, lane, batches.size() + 1, first, count, Digest.ZERO, Digest.ZERO, BatchHeader.NO_AIM, List.of());
            batches.add(CheckedBatch.vouchedFor(new StampedBatch(header, batches.size(), new Entries(bytes.array()))));
        }));
        List<Map<ChunkId, OpenedHeads>> jobs = jobs(heads, lengths);
        for (int round = 0; round < 10; round++) {
            long beganNs = cpuNs();
            HeadTable table = HeadTable.of(List.of(batches), _ -> false);
            long filedNs = cpuNs();
            Unwinding links = new Unwinding(table, 0);
            for (Map<ChunkId, OpenedHeads> job : jobs) {
                links.begin(job);
                links.takeTurn(false);
            }
            links.follow(Map.of());
            Opened opened = links.opened();
            System.out.printf("%d heads: filed in %d ms, followed in %d ms%n", heads.size(), (filedNs - beganNs) / 1_000_000, (cpuNs() - filedNs) / 1_000_000);
            long sum = 0;
            for (int owner = 1; owner <= LANES; owner++) {
                sum += Arrays.stream(opened.amounts(new LaneId(owner, 1))).sum();
            }
            if (sum != total[0]) {
                throw new AssertionError("wrong amounts");
            }
        }
    }

    /** Sixteen chunks each, from all over the day. */
    static List<Map<ChunkId, OpenedHeads>> jobs(Map<Long, OpenedHeads.Head> heads, Map<LaneId, Integer> lengths) {
        List<Map.Entry<ChunkId, OpenedHeads>> chunks = new ArrayList<>();
        for (int owner = 1; owner <= LANES; owner++) {
            LaneId lane = new LaneId(owner, 1);
            for (ChunkId id : ChunkId.covering(Optional.of(lane), lengths.get(lane))) {
                chunks.add(Map.entry(id, OpenedHeads.of(java.util.stream.IntStream.range(id.start(), id.end())
                        .mapToObj(place -> heads.get(Link.position(lane, place))).filter(Objects::nonNull).toList())));
            }
        }
        Collections.shuffle(chunks);
        return chunks.stream().gather(java.util.stream.Gatherers.windowFixed(16))
                .map(some -> some.stream().collect(java.util.stream.Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue))).toList();
    }

    static long cpuNs() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
