package gavel.sim.check;

import static gavel.sim.check.Invariant.ANSWERS_VERIFY;
import static gavel.sim.check.Invariant.ONLY_THE_CUT_OPENS;

import gavel.core.opening.Shares;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Cluster;
import gavel.protocol.bid.Amounts;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Rank;
import gavel.protocol.lane.StampedBatch;
import gavel.protocol.opening.ChunkId;
import gavel.protocol.opening.LotShares;
import gavel.protocol.opening.Opened;
import gavel.protocol.opening.OpenedChunk;
import gavel.protocol.tally.RevealedRow;
import gavel.protocol.tally.Status;
import gavel.sim.cast.Bid;
import gavel.sim.cast.Sale;
import gavel.sim.check.NaiveTally.Copy;
import gavel.sim.world.Machine;
import gavel.wire.Digest;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Fetches from an honest process what lets an outsider open its shard's cut, and holds that against the model. */
record EvidenceWatch(Cluster cluster, Sale sale, NaiveTally model, List<Copy> cut, Machine machine, Shares served) {
    private static final Set<Status> SEALED =
            Set.of(Status.BAD_SIGNATURE, Status.REVOKED, Status.SUSPENDED, Status.INCOMPLETE, Status.LOT_WITHDRAWN);

    /** Each row that counts is on the share route, linked or not, and has a share just if its proof is valid. */
    void requireShares() {
        int shard = machine.peer().shard();
        Set<Digest> owed = model.rows(shard).stream()
                .filter(row -> !SEALED.contains(row.status()))
                .map(RevealedRow::slot)
                .collect(Collectors.toCollection(HashSet::new));
        Set<Digest> proved =
                cut.stream().map(Copy::bid).filter(Bid::proved).map(Bid::slot).collect(Collectors.toSet());
        IntStream.range(0, sale.reserves().size()).boxed().flatMap(this::pages).forEach(page -> {
            Entries entries = page.sealed().entries();
            List<Digest> slots = IntStream.range(0, entries.count())
                    .mapToObj(index -> entries.slot(sale.id(), shard, index))
                    .toList();
            slots.forEach(slot -> ONLY_THE_CUT_OPENS.require(
                    owed.remove(slot), () -> machine + " serves a share of " + slot + ", which must stay sealed"));
            boolean hasReserve = page.sealed().reserve().isPresent()
                    && sale.reserves().get(page.sealed().lot()).cents() != Amounts.UNOPENABLE;
            long sound = slots.stream().filter(proved::contains).count() + (hasReserve ? 1 : 0);
            int given = page.shares().shares().size();
            ANSWERS_VERIFY.require(
                    given == sound, () -> machine + " serves " + given + " shares for " + sound + " valid proofs");
            ANSWERS_VERIFY.require(page.verify(cluster), () -> machine + " serves shares that do not verify");
        });
        ANSWERS_VERIFY.require(owed.isEmpty(), () -> machine + " serves no share of " + owed.size() + " rows");
    }

    /** An audit of the evidence finds each copy's amount, and none where no true link leads. */
    void requireAudit(List<StampedBatch> batches) {
        Opened opened = audit(CheckedBatch.check(batches).stream()
                .sorted(Comparator.comparingInt(
                        checked -> checked.batch().header().number()))
                .collect(Collectors.groupingBy(
                        checked -> checked.batch().header().lane())));
        Map<Rank, Bid> byRank = cut.stream().collect(Collectors.toMap(Copy::rank, Copy::bid));
        for (StampedBatch batch : batches) {
            for (int index = 0; index < batch.header().count(); index++) {
                Bid bid = Objects.requireNonNull(byRank.get(batch.rank(index)));
                long cents =
                        opened.amounts(batch.header().lane())[batch.header().first() + index];
                if (bid.signed() && bid.entry().tag(0) == Entries.NO_TAG && !model.hasBarredKey(bid)) {
                    ANSWERS_VERIFY.require(
                            cents == bid.cents(), () -> "an audit of " + machine + " finds " + cents + " in " + bid);
                }
            }
        }
    }

    private Stream<LotShares> pages(int lot) {
        return Stream.iterate(0, page -> page + 1)
                .map(page -> served.lot(sale.id(), lot, page))
                .takeWhile(Optional::isPresent)
                .map(Optional::orElseThrow);
    }

    private Opened audit(Map<LaneId, List<CheckedBatch>> lanes) {
        Set<VerifyingKey> barred = cut.stream()
                .map(Copy::bid)
                .filter(model::hasBarredKey)
                .map(bid -> bid.entry().key(0))
                .collect(Collectors.toSet());
        List<OpenedChunk> evidence = lanes.entrySet().stream()
                .flatMap(lane -> ChunkId.covering(Optional.of(lane.getKey()), Opened.length(lane.getValue())).stream())
                .flatMap(chunk -> served.evidence(sale.id(), chunk).stream())
                .toList();
        try {
            return Opened.verify(cluster, sale.id(), lanes, barred::contains, List.of(), evidence);
        } catch (IllegalArgumentException refused) {
            throw new Violation(ANSWERS_VERIFY, "an audit of " + machine + " fails: " + refused.getMessage(), refused);
        }
    }
}
