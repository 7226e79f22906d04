package gavel.client.audit;

import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.BatchV1;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.ReceiptHeader;
import gavel.protocol.lane.StampedBatch;
import gavel.protocol.lane.Tip;
import gavel.protocol.quorum.Checks;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * One lane of the export, with headers that are proved to be those of the cut.
 *
 * @param links the certificates that a lane of stored format version 1 has between its batches
 */
record Lane(
        Settled day, int shard, LaneId id, List<BatchHeader> headers, long[] stampsNs, List<CertifiedHeader> links) {

    /** Follows the hashes down from the cut's tip. Throws {@link Fault}. */
    static Lane read(Settled day, Export export, int shard, Tip tip) {
        Export.Parts<CertifiedHeader> fileV1 = Export.batchesV1(shard, tip.lane());
        List<CertifiedHeader> links = export.has(fileV1) ? export.read(fileV1) : List.of();
        List<BatchHeader> headers = new ArrayList<>();
        List<Digest> digests = new ArrayList<>(List.of(Digest.ZERO));
        String file = links.isEmpty() ? Export.headers(shard, tip.lane()).name() : fileV1.name();
        for (int i = 0; i < links.size(); i++) {
            ReceiptHeader signed = links.get(i).header();
            boolean follows = i == 0 || links.get(i - 1).link(day.cluster()).equals(signed.previous());
            headers.add(BatchV1.header(signed, follows ? digests.getLast() : Digest.ZERO));
            digests.add(signed.digest());
        }
        if (links.isEmpty()) {
            headers.addAll(export.read(Export.headers(shard, tip.lane())));
            headers.forEach(header -> digests.add(Batch.id(header).digest()));
        }
        Fault.unless(
                headers.size() == tip.number() && digests.getLast().equals(tip.digest()),
                Finding.Kind.CUT,
                file + " does not end at batch " + tip.number() + ", as the cut has it");
        for (int above = headers.size() - 1; above > 0; above--) {
            Fault.unless(
                    headers.get(above).parent().equals(digests.get(above)),
                    Finding.Kind.CUT,
                    "batch " + above + " in " + file + " is not the one that batch " + (above + 1) + " follows");
            Fault.unless(
                    headers.get(above).number() == above + 1
                            && headers.get(above - 1).number() == above,
                    Finding.Kind.CUT,
                    "batch " + above + " in " + file + " belongs somewhere else");
        }
        Fault.unless(headers.getFirst().number() == 1, Finding.Kind.CUT, file + " does not begin with batch 1");
        Lane lane = new Lane(day, shard, tip.lane(), headers, day.stampsNs(shard, tip.lane(), headers), links);
        IntStream.rangeClosed(1, headers.size()).forEach(lane::checkPlace);
        return lane;
    }

    int batches() {
        return headers.size();
    }

    /** How many entries it has. */
    int length() {
        return headers.getLast().end();
    }

    /** By its number, from 1. */
    BatchHeader header(int number) {
        return headers.get(number - 1);
    }

    /** Verifies any certificates between the batches. The tip's is the log's to prove, and vouches for all below it. */
    void checkCertificates(Findings findings) {
        Runs.of(
                        links.subList(0, Math.max(0, links.size() - 1)),
                        link -> link.certificate().votes().size())
                .parallelStream()
                .forEach(run -> {
                    Checks checks = new Checks(day.cluster());
                    List<BooleanSupplier> verdicts =
                            run.stream().map(link -> link.check(checks)).toList();
                    for (int i = 0; i < run.size(); i++) {
                        if (!verdicts.get(i).getAsBoolean()) {
                            findings.add(Finding.of(
                                    Finding.Kind.CERTIFICATE,
                                    name(run.get(i).header().number()) + " has no quorum of valid votes"));
                        }
                    }
                });
    }

    /** The batches, unless {@code entries} differs in any way from what was certified. */
    Optional<List<StampedBatch>> stamped(byte[] entries) {
        List<StampedBatch> batches = IntStream.rangeClosed(1, batches())
                .parallel()
                .mapToObj(number -> stamped(entries, number))
                .flatMap(Optional::stream)
                .toList();
        return Optional.of(batches)
                .filter(_ ->
                        batches.size() == batches() && entries.length == (long) length() * Entries.sizeIn(entries));
    }

    /** One batch out of the lane's entries, unless it differs from what was certified. */
    Optional<StampedBatch> stamped(byte[] entries, int number) {
        BatchHeader header = header(number);
        return slice(entries, header.first(), header.end())
                .filter(found -> found.tree().root().equals(header.root()))
                .map(found -> new StampedBatch(header, stampsNs[number - 1], found));
    }

    /** The entries at these places in a lane's file, if they are there and well formed. */
    static Optional<Entries> slice(byte[] entries, int from, int to) {
        if ((long) to * Entries.sizeIn(entries) > entries.length) {
            return Optional.empty();
        }
        try {
            return Optional.of(new Entries(
                    Arrays.copyOfRange(entries, from * Entries.sizeIn(entries), to * Entries.sizeIn(entries))));
        } catch (IllegalArgumentException malformed) {
            return Optional.empty();
        }
    }

    /** Checks the entries' signatures, on all processors. */
    static List<CheckedBatch> check(List<StampedBatch> batches, Progress progress) {
        return Runs.of(batches, batch -> batch.entries().count()).parallelStream()
                .flatMap(run -> {
                    List<CheckedBatch> checked = CheckedBatch.check(run);
                    progress.step(run.stream()
                            .mapToInt(batch -> batch.entries().count())
                            .sum());
                    return checked.stream();
                })
                .toList();
    }

    String name(int number) {
        return "batch " + number + " of " + this;
    }

    @Override
    public String toString() {
        return "lane " + id + " in shard " + shard;
    }

    /** What honest voters check before they vote. */
    private void checkPlace(int number) {
        BatchHeader header = header(number);
        Fault.unless(
                header.auction().equals(day.id())
                        && header.shard() == shard
                        && header.lane().equals(id)
                        && header.first()
                                == (number == 1 ? 0 : header(number - 1).end()),
                Finding.Kind.CUT,
                name(number) + " belongs somewhere else");
        Fault.unless(
                stampsNs[number - 1] < day.auction().listing().closeNs(),
                Finding.Kind.CUT,
                name(number) + " is stamped after the close");
    }
}
