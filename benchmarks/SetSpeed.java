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
import java.util.*;
import java.util.stream.IntStream;

/**
 * One thread's processor time to open 210 books of 1,000 rows from their commits.
 *
 * <pre>java -Xmx3g --add-modules=jdk.incubator.vector -cp 'target/gavel/lib/*' benchmarks/SetSpeed.java</pre>
 */
public class SetSpeed {
    static final int LANES = 21;
    static final int BOOKS = 210;
    static final int ROWS = 1_000;

    record Book(Sealer.SealedSet set, OpenedHeads.Head commit) {}

    public static void main(String[] args) {
        ShortHashes.warmUp();
        Sealer sealer = new Sealer(Keys.of(new Size(4, 3, 1)).cluster(), Digest.ZERO);
        List<Book> books = IntStream.range(0, BOOKS).parallel().mapToObj(_ -> seal(sealer)).toList();
        List<CheckedBatch> batches = new ArrayList<>();
        Map<ChunkId, List<OpenedHeads.Head>> heads = new HashMap<>();
        int[] lengths = new int[LANES];
        for (int i = 0; i < BOOKS; i++) {
            LaneId lane = new LaneId(i % LANES + 1, 1);
            for (Entries entries : List.of(books.get(i).set().members(), books.get(i).set().commit())) {
                int count = entries.bytes().length / Entries.SIZE;
                BatchHeader header = new BatchHeader(Digest.ZERO, 0, lane, batches.size() + 1, lengths[i % LANES], count, Digest.ZERO, Digest.ZERO, BatchHeader.NO_AIM, List.of());
                batches.add(CheckedBatch.vouchedFor(new StampedBatch(header, batches.size(), entries)));
                lengths[i % LANES] += count;
            }
            heads.computeIfAbsent(ChunkId.covering(Optional.of(lane), lengths[i % LANES]).getLast(), _ -> new ArrayList<>()).add(books.get(i).commit());
        }
        Map<ChunkId, OpenedHeads> chunks = new HashMap<>();
        heads.forEach((id, some) -> chunks.put(id, OpenedHeads.of(some)));
        for (int round = 0; round < 30; round++) {
            Unwinding links = new Unwinding(HeadTable.of(List.of(batches), _ -> false), 0);
            long beganNs = cpuNs();
            links.follow(chunks);
            System.out.printf("followed in %d ms%n", (cpuNs() - beganNs) / 1_000_000);
            long opened = IntStream.rangeClosed(1, LANES)
                    .mapToLong(owner -> Arrays.stream(links.opened().amounts(new LaneId(owner, 1))).filter(cents -> cents == 5).count())
                    .sum();
            if (opened != BOOKS * ROWS) {
                throw new AssertionError("opened " + opened);
            }
        }
    }

    static Book seal(Sealer sealer) {
        Random random = new Random();
        SigningKey key = SigningKey.generate(random);
        Sealer.Bidder bidder = new Sealer.Bidder(key, 0);
        Sealer.SealedSet set = sealer.sealSet(IntStream.range(0, ROWS)
                .mapToObj(lot -> Sealer.Value.onNewLine(bidder, lot, Revision.EARLIEST, new Money(5), new Money(9), random)).toList(), random);
        return new Book(set, new OpenedHeads.Head(sealer.read(key, set.commit()).getFirst(), sealer.bidKeys(key, set.commit()).getFirst()));
    }

    static long cpuNs() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
