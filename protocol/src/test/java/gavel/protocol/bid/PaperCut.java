package gavel.protocol.bid;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.crypto.group.Element;
import gavel.crypto.group.Group;
import gavel.crypto.group.Scalar;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Receipt;
import gavel.protocol.lane.ReceiptHeader;
import gavel.protocol.lane.StampedBatch;
import gavel.protocol.opening.ChunkId;
import gavel.protocol.opening.Envelope;
import gavel.protocol.opening.HeadTable;
import gavel.protocol.opening.Opened;
import gavel.protocol.opening.OpenedHeads;
import gavel.protocol.opening.Unwinding;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.tally.WireVectorsTest;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;

/** A cut that is put together by hand, and whose heads are opened with the whole key. */
final class PaperCut {
    private static final Digest AUCTION = new Digest(1, 2, 3, 4);

    /** Of the vectors' cluster. */
    private static final Scalar KEY = Scalar.of(7);

    final Random random = new Random(1);
    final Sealer sealer = new Sealer(WireVectorsTest.cluster(), AUCTION);
    private final TreeMap<LaneId, List<CheckedBatch>> lanes = new TreeMap<>();
    private int keysUsed;

    Sealer.Bidder bidder() {
        return new Sealer.Bidder(SigningKey.generate(random), 0);
    }

    /** Returns the first entry's receipt, with no votes. */
    Receipt add(LaneId id, Entries entries) {
        List<CheckedBatch> lane = lanes.computeIfAbsent(id, _ -> new ArrayList<>());
        BatchHeader header = new BatchHeader(
                AUCTION,
                0,
                id,
                lane.size() + 1,
                Opened.length(lane),
                entries.count(),
                entries.tree().root(),
                Digest.ZERO,
                BatchHeader.NO_AIM,
                List.of());
        lane.addAll(CheckedBatch.check(List.of(new StampedBatch(header, 1, entries))));
        return new Receipt(
                new CertifiedHeader(ReceiptHeader.acknowledging(header, Digest.ZERO, 1), new Certificate(List.of())),
                entries.tree().path(0));
    }

    /** How many ciphertexts need shares. */
    int headCount() {
        var _ = open();
        return keysUsed;
    }

    Opened open() {
        return open(lanes.values());
    }

    /** Lane by lane. It checks that the order of filing makes no difference. */
    long[] cents() {
        long[] cents = cents(open());
        assertThat(cents(open(lanes.reversed().values()))).isEqualTo(cents);
        return cents;
    }

    private long[] cents(Opened opened) {
        return lanes.keySet().stream()
                .map(opened::amounts)
                .flatMapToLong(Arrays::stream)
                .toArray();
    }

    private Opened open(Collection<List<CheckedBatch>> filed) {
        Unwinding unwinding = new Unwinding(HeadTable.of(filed, _ -> false), 0);
        keysUsed = 0;
        lanes.forEach((lane, batches) -> {
            Entries all = Entries.concat(
                    batches.stream().map(checked -> checked.batch().entries()).toList());
            ChunkId chunk = ChunkId.first(Optional.of(lane));
            unwinding.follow(Map.of(
                    chunk,
                    OpenedHeads.of(
                            Arrays.stream(unwinding.heads().needless(chunk).rest(all.count()))
                                    .mapToObj(place -> head(all, place))
                                    .toList())));
        });
        return unwinding.opened();
    }

    private OpenedHeads.Head head(Entries all, int place) {
        return Envelope.bid(AUCTION, 0, all, place, all.wellSigned(AUCTION, 0))
                .map(bid -> {
                    keysUsed++;
                    Element k = Group.standard()
                            .decode(bid.ciphertext().u().bytes())
                            .multiply(KEY)
                            .element();
                    return new OpenedHeads.Head(bid.open(k), bid.linkKey(k));
                })
                .orElse(new OpenedHeads.Head(Content.NONE, Optional.empty()));
    }
}
