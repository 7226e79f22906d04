package gavel.protocol.opening;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.SlotTable;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.wire.Digest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Works out a shard's {@link Heads} as its batches come. The entries of a barred key are none. For one thread at a time. */
public final class HeadTable {
    private static final class Lane {
        final BitSet forbidden = new BitSet();
        int[] keys = {};
        int length;
    }

    private final Predicate<VerifyingKey> isBarred;
    private final SlotTable keyNumbers;
    private final BitSet barred = new BitSet();
    private final Map<LaneId, Lane> lanes = new HashMap<>();

    /** @param salt secret from bidders. It changes no outcome. */
    public HeadTable(Predicate<VerifyingKey> isBarred, long salt) {
        this.isBarred = isBarred;
        this.keyNumbers = new SlotTable(0, salt);
    }

    /** Of a whole cut. */
    public static HeadTable of(Collection<List<CheckedBatch>> lanes, Predicate<VerifyingKey> isBarred) {
        HeadTable table = new HeadTable(isBarred, new SecureRandom().nextLong());
        lanes.forEach(lane -> lane.forEach(table::add));
        return table;
    }

    /** Each lane's batches must come in their order. */
    public void add(CheckedBatch checked) {
        Entries entries = checked.batch().entries();
        Lane lane = lanes.computeIfAbsent(checked.batch().header().lane(), _ -> new Lane());
        if (lane.keys.length < lane.length + entries.count()) {
            lane.keys = Arrays.copyOf(lane.keys, 2 * lane.length + entries.count());
        }
        for (int index = 0; index < entries.count(); index++, lane.length++) {
            lane.keys[lane.length] = number(entries.key(index));
            lane.forbidden.set(lane.length, barred.get(lane.keys[lane.length]));
        }
    }

    /** Asks again which keys are barred. */
    public void reviewBars() {
        for (int number = 0; number < keyNumbers.size(); number++) {
            Digest words = keyNumbers.slot(number);
            barred.set(number, isBarred.test(new VerifyingKey(words.w0(), words.w1(), words.w2(), words.w3())));
        }
        for (Lane lane : lanes.values()) {
            IntStream.range(0, lane.length)
                    .filter(place -> barred.get(lane.keys[place]))
                    .forEach(lane.forbidden::set);
        }
    }

    public Heads heads() {
        Map<LaneId, Heads.OfLane> copies = new HashMap<>();
        lanes.forEach((id, lane) -> {
            BitSet forbidden = (BitSet) lane.forbidden.clone();
            copies.put(id, new Heads.OfLane(lane.length, forbidden, forbidden));
        });
        return new Heads(copies);
    }

    private int number(VerifyingKey key) {
        int known = keyNumbers.size();
        int number = keyNumbers.add(new Digest(key.w0(), key.w1(), key.w2(), key.w3()));
        if (number == known) {
            barred.set(number, isBarred.test(key));
        }
        return number;
    }
}
