package gavel.protocol.legacy;

import gavel.protocol.Cluster;
import gavel.protocol.close.Cut;
import gavel.protocol.close.Report;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.Tip;
import gavel.protocol.quorum.Checks;
import gavel.protocol.quorum.Voice;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** A cut in a stored log of version 1: certified tips that reach as far as a quorum's reports do. */
public record CutProofV1(Digest auction, int shard, List<CertifiedHeader> tips, List<Report> reports) {
    /** No report has been signed under this since, so a new one cannot go into such a proof. */
    private static final Domain REPORT = new Domain("report");

    /** The cut that this proves, if {@link #verify} passes. */
    public Cut cut(Cluster cluster) {
        return new Cut(tips.stream().map(tip -> tip.tip(cluster)).toList());
    }

    public boolean verify(Cluster cluster) {
        Cut cut;
        try {
            cut = cut(cluster);
        } catch (IllegalArgumentException e) {
            return false;
        }
        if (!Voice.isQuorum(cluster, reports.stream().map(Report::vote).toList())
                || cut.tips().size() != tips.size()
                || !reports.stream()
                        .flatMap(report -> report.claims().points().stream())
                        .allMatch(reported -> covers(cut, reported))) {
            return false;
        }
        Checks checks = new Checks(cluster);
        List<BooleanSupplier> verdicts = new ArrayList<>();
        reports.forEach(
                report -> verdicts.add(checks.vote(shard, REPORT.hash(auction, report.claims()), report.vote())));
        tips.forEach(tip -> verdicts.add(tip.checkBatch(auction, shard, checks)));
        return Checks.all(verdicts).getAsBoolean();
    }

    private static boolean covers(Cut cut, Tip reported) {
        return cut.tip(reported.lane())
                .filter(tip -> tip.number() != reported.number()
                        ? tip.number() > reported.number()
                        : tip.stampNs() <= reported.stampNs())
                .isPresent();
    }
}
