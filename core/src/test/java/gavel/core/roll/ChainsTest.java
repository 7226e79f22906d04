package gavel.core.roll;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.bidding.Batches;
import gavel.core.lane.Held;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.lane.BatchBody;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.LaneId;
import gavel.protocol.roll.EntryChain;
import gavel.wire.Digest;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChainsTest {
    private static final int KEYS = 40;
    private static final Entries SAMPLE = Batches.SEALER.seal(
            List.of(Sealer.Value.withdrawal(
                    new Sealer.Bidder(SigningKey.generate(new SecureRandom()), 0),
                    0,
                    Line.FIRST,
                    Revision.at(1L << 60),
                    Entries.NO_MARK)),
            new SecureRandom());

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 8, 30})
    void eachKeysChainsAreThoseOfAPlainWalkOverTheBatches(int lanes) {
        Random random = new Random(lanes);
        Chains chains = new Chains(random.nextLong(), PagedRows.Overflow.NONE);
        Map<LaneId, List<Held>> all = new TreeMap<>();
        for (int step = 0; step < 200; step++) {
            LaneId lane = new LaneId(1 + random.nextInt(lanes), 1);
            List<Held> earlier = all.computeIfAbsent(lane, _ -> new ArrayList<>());
            // Empty batches are never added, so the numbers have gaps.
            earlier.add(batch(lane, 2 * earlier.size() + 1, random));
            chains.add(earlier.getLast());
        }
        Map<LaneId, Integer> heights = new TreeMap<>();
        all.forEach((lane, batches) -> heights.put(lane, random.nextInt(2 * batches.size() + 2)));

        for (int number = 0; number <= KEYS; number++) {
            VerifyingKey key = entry(number, random).key(0);
            List<EntryChain> expected = new ArrayList<>();
            all.forEach((lane, batches) -> {
                List<Entries> own = batches.stream()
                        .filter(batch -> batch.number() <= heights.get(lane))
                        .flatMap(batch ->
                                IntStream.range(0, batch.entries().count()).mapToObj(batch.entries()::only))
                        .filter(entry -> entry.key(0).equals(key))
                        .toList();
                Digest head = Digest.ZERO;
                for (Entries entry : own) {
                    head = EntryChain.link(head, entry, 0);
                }
                if (!own.isEmpty()) {
                    expected.add(new EntryChain(0, lane, own.size(), head));
                    assertThat(chains.read(key, expected.getLast(), 1)).isEqualTo(own.subList(1, own.size()));
                }
            });
            assertThat(chains.upTo(heights).of(List.of(key))).isEqualTo(expected);
        }
    }

    private static Held batch(LaneId lane, int number, Random random) {
        Entries entries = Entries.concat(random.ints(1 + random.nextInt(40), 0, KEYS)
                .mapToObj(key -> entry(key, random))
                .toList());
        BatchHeader header = new BatchHeader(
                Digest.ZERO,
                0,
                lane,
                number,
                0,
                entries.count(),
                Digest.ZERO,
                Digest.ZERO,
                BatchHeader.NO_AIM,
                List.of());
        return new Held(new BatchId(lane, number, Digest.ZERO), header, new BatchBody(header, entries), 0);
    }

    /** A chain takes an entry whatever its signature. */
    private static Entries entry(int key, Random random) {
        byte[] bytes = SAMPLE.bytes().clone();
        bytes[Entries.KEY_AT] = (byte) key;
        bytes[Entries.SIGNATURE_AT] = (byte) random.nextInt();
        return new Entries(bytes);
    }
}
