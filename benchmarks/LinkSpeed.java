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
 * One thread's processor time to follow the links of 1.5 million bids of 40,000 accounts, a few of which are busy.
 *
 * <pre>java -Xmx3g --add-modules=jdk.incubator.vector -cp 'target/gavel/lib/*' benchmarks/LinkSpeed.java</pre>
 */
public class LinkSpeed {
    static final int ACCOUNTS = 40_000;
    static final int LANES = 21;
    static final int BATCH = 64;
    static final int BATCHES = 1_116;

    record Target(long position, BidKey key) {}

    public static void main(String[] args) {
        ShortHashes.warmUp();
        Random random = new Random();
        Sealer.Bidder bidder = new Sealer.Bidder(SigningKey.generate(random), 0);
        byte[] model = new Sealer(Keys.of(new Size(4, 3, 1)).cluster(), Digest.ZERO)
                .seal(List.of(Sealer.Value.onNewLine(bidder, 0, Revision.EARLIEST, new Money(5), new Money(9), random)), random)
                .bytes();
        Target[] latest = new Target[ACCOUNTS];
        Map<Long, OpenedHeads.Head> heads = new HashMap<>();
        List<CheckedBatch> batches = new ArrayList<>();
        long total = 0;
        for (int number = 0; number < BATCHES * LANES; number++) {
            LaneId lane = new LaneId(number % LANES + 1, 1);
            int first = number / LANES * BATCH;
            ByteBuffer bytes = ByteBuffer.allocate(BATCH * Entries.SIZE);
            for (int index = 0, at = 0; index < BATCH; index++, at += Entries.SIZE) {
                int account = (int) (ACCOUNTS * Math.pow(random.nextDouble(), 2));
                BidKey key = new BidKey(random.nextLong(), random.nextLong());
                Content content = new Content(random.nextInt(1_000_000), 0);
                total += content.cents();
                bytes.put(at, model).putInt(at + Entries.KEY_AT, account);
                bytes.put(at + Entries.BODY_AT, key.mask(bytes.getInt(at + Entries.U_AT), content.encode()));
                Target target = random.nextInt(30) == 0 ? null : latest[account];
                if (target != null) {
                    BidKey masked = key.follow(new Link(target.position(), target.key().high(), target.key().low()));
                    bytes.position(at + Entries.LINK_AT).putLong(target.position()).putLong(masked.high()).putLong(masked.low());
                    heads.remove(target.position());
                }
                latest[account] = new Target(Link.position(lane, first + index), key);
                heads.put(latest[account].position(), new OpenedHeads.Head(content, Optional.of(key)));
            }
            BatchHeader header = new BatchHeader(Digest.ZERO, 0, lane, number / LANES + 1, first, BATCH, Digest.ZERO, Digest.ZERO, BatchHeader.NO_AIM, List.of());
            batches.add(CheckedBatch.vouchedFor(new StampedBatch(header, number, new Entries(bytes.array()))));
        }
        List<Map<ChunkId, OpenedHeads>> jobs = jobs(heads);
        for (int round = 0; round < 6; round++) {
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
            if (sum != total) {
                throw new AssertionError("wrong amounts");
            }
        }
    }

    /** Sixteen chunks each, from all over the day. */
    static List<Map<ChunkId, OpenedHeads>> jobs(Map<Long, OpenedHeads.Head> heads) {
        List<Map.Entry<ChunkId, OpenedHeads>> chunks = new ArrayList<>();
        for (int owner = 1; owner <= LANES; owner++) {
            LaneId lane = new LaneId(owner, 1);
            for (ChunkId id : ChunkId.covering(Optional.of(lane), BATCHES * BATCH)) {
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
