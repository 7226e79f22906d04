package gavel.protocol.close;

import gavel.protocol.Cluster;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.quorum.Checks;
import gavel.protocol.quorum.Voice;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Certified tips that reach as far as a quorum's reports do. Every receipt's batch is under them, because the quorum
 * that holds its certificate shares an honest validator with the one that reported.
 */
public record CutProof(Digest auction, int shard, List<CertifiedHeader> tips, List<Report> reports) {
    /** The cut that this proves, if {@link #verify} passes. */
    public Cut cut(Cluster cluster) {
        return Cut.of(cluster, tips);
    }

    public boolean verify(Cluster cluster) {
        Cut cut;
        try {
            cut = cut(cluster);
        } catch (IllegalArgumentException e) {
            return false;
        }
        if (!Voice.isQuorum(cluster, reports.stream().map(Report::vote).toList())
                || !reports.stream().allMatch(report -> cut.covers(report.claims()))
                || !tips.stream()
                        .allMatch(tip -> tip.header().auction().equals(auction)
                                && tip.header().shard() == shard)) {
            return false;
        }
        Checks checks = new Checks(cluster);
        List<BooleanSupplier> verdicts = new ArrayList<>();
        reports.forEach(
                report -> verdicts.add(checks.vote(shard, Report.statement(auction, report.claims()), report.vote())));
        tips.forEach(tip -> verdicts.add(tip.check(checks)));
        return Checks.all(verdicts).getAsBoolean();
    }
}
