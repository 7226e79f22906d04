package gavel.client.audit;

import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.StampedBatch;
import gavel.protocol.lane.Tip;
import gavel.protocol.opening.EvidenceCheck;
import gavel.protocol.opening.Opened;
import gavel.protocol.opening.OpenedChunk;
import gavel.protocol.tally.OpenedCut;
import gavel.protocol.tally.PerLot;
import gavel.protocol.tally.Register;
import gavel.protocol.tally.Revealed;
import gavel.protocol.tally.Standings;
import gavel.protocol.tally.Tally;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Works one shard's tally out again from its lanes, and holds the published rows against it. */
final class ShardAudit {
    /** What a shard whose lanes and openings are sound comes to. */
    record Outcome(Tally tally, long batches, long entries, RowList rows) {}

    /** Such a shard's bids. What they win of a divisible lot depends on every other shard's. */
    record Bids(ShardAudit audit, OpenedCut cut, long batches, long entries) {
        Outcome judge(PerLot cleared, PerLot bulletins) {
            audit.progress.begin(audit.day.task("statuses", audit.shard), 1);
            Revealed revealed = cut.reveal(cleared, audit.shard == 0 ? bulletins : PerLot.NOTHING);
            RowList rows = audit.compare(revealed);
            audit.progress.step(1);
            return new Outcome(revealed.tally(), batches, entries, rows);
        }
    }

    private final Settled day;
    private final Export export;
    private final int shard;
    private final Findings findings;
    private final Progress progress;
    private final Optional<RowList> published;
    private final boolean publishedIsSigned;

    ShardAudit(Settled day, Export export, int shard, Findings findings, Progress progress) {
        this.day = day;
        this.export = export;
        this.shard = shard;
        this.findings = findings;
        this.progress = progress;
        this.published = findings.attempt(() -> new RowList(day.result(), export.read(Export.rows(shard))));
        this.publishedIsSigned =
                published.filter(rows -> rows.isSigned(day.summary(), shard)).isPresent();
        if (published.isPresent() && !publishedIsSigned) {
            findings.add(Finding.of(
                    Finding.Kind.FILE, Export.rows(shard).name() + " is not the list that the validators signed"));
        }
    }

    Optional<Bids> read() {
        List<Tip> cut = day.cut(shard);
        progress.begin(
                day.task("certificates", shard),
                cut.stream().mapToLong(Tip::number).sum());
        List<Lane> lanes = each(cut, tip -> {
            Lane lane = Lane.read(day, export, shard, tip);
            lane.checkCertificates(findings);
            progress.step(lane.batches());
            return lane;
        });
        long entries = lanes.stream().mapToLong(Lane::length).sum();
        progress.begin(day.task("signatures", shard), entries);
        List<List<CheckedBatch>> checked = each(lanes, lane -> Lane.check(batches(lane), progress));
        progress.begin(day.task("shares", shard), entries);
        EvidenceCheck shares = new EvidenceCheck(
                day.cluster().key(), day.id(), checked, day.auction().barredIn(shard), List.of());
        // Which entries need shares follows from the whole cut.
        if (checked.size() < cut.size()
                || each(checked, lane -> open(shares, lane)).size() < cut.size()) {
            return Optional.empty();
        }
        Register register = new Register(
                        day.result().lots().size(), day.auction().rules(), new SecureRandom().nextLong())
                .add(checked.stream().flatMap(List::stream).toList());
        OpenedCut bids = OpenedCut.of(
                Standings.of(register, day.auction(), shard),
                shares.opened(),
                Runtime.getRuntime().availableProcessors());
        return Optional.of(
                new Bids(this, bids, lanes.stream().mapToLong(Lane::batches).sum(), entries));
    }

    private List<StampedBatch> batches(Lane lane) {
        String file = Export.entries(shard, lane.id());
        byte[] entries = export.read(file);
        List<StampedBatch> batches = lane.stamped(entries).orElseThrow(() -> {
            if (publishedIsSigned) {
                Tampering.name(lane, entries, published.orElseThrow()).forEach(findings::add);
            }
            return new Fault(Finding.Kind.FILE, file + " is not what the validators certified");
        });
        for (StampedBatch batch : batches) {
            Fault.unless(
                    IntStream.range(0, batch.entries().count())
                            .allMatch(i ->
                                    batch.entries().lot(i) < day.result().lots().size()),
                    Finding.Kind.CUT,
                    lane.name(batch.header().number()) + " has an entry for a lot that is not listed");
            Fault.unless(
                    !day.auction().hasLines()
                            || batch.entries().isAdmissible(day.auction().rules()),
                    Finding.Kind.CUT,
                    lane.name(batch.header().number()) + " has an entry in a form that this auction does not take");
        }
        return batches;
    }

    private LaneId open(EvidenceCheck shares, List<CheckedBatch> batches) {
        LaneId lane = batches.getFirst().batch().header().lane();
        Export.Parts<OpenedChunk> file = Export.keys(shard, lane);
        return Fault.ifRefused(Finding.Kind.SHARES, file.name(), () -> {
            shares.lane(lane, batches, export.read(file));
            progress.step(Opened.length(batches));
            return lane;
        });
    }

    /** Returns the true rows. Equal roots mean equal rows, so they are compared one by one only to name a fault. */
    private RowList compare(Revealed revealed) {
        boolean right =
                revealed.tally().revealed().equals(day.summary().revealed().get(shard));
        if (right && publishedIsSigned) {
            return published.orElseThrow();
        }
        if (!right) {
            findings.add(Finding.of(
                    Finding.Kind.CUT,
                    "the rows that the validators signed for shard " + shard + " do not follow from its cut"));
        }
        RowList truth = new RowList(
                day.result(),
                IntStream.range(0, revealed.leaves())
                        .parallel()
                        .mapToObj(revealed::page)
                        .toList());
        published.ifPresent(rows -> findings.attempt(() -> {
            rows.compare(truth, findings);
            return rows;
        }));
        return truth;
    }

    /** What {@code work} gives for each item that it finds no fault with. */
    private <T, R> List<R> each(List<T> items, Function<T, R> work) {
        return items.parallelStream()
                .flatMap(item -> findings.attempt(() -> work.apply(item)).stream())
                .toList();
    }
}
