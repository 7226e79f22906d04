package gavel.protocol.quorum;

import gavel.crypto.sign.Signature;
import gavel.protocol.Cluster;
import gavel.protocol.Roster;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A quorum's votes on one statement. Votes with the same boots, which is nearly always all of them, share one copy.
 * Holding a certificate proves nothing until {@link Checks} has passed it.
 */
public record Certificate(List<Cohort> cohorts) {
    public record Signer(int validator, long timeNs, Signature signature) {}

    public record Cohort(Boots boots, List<Signer> signers) {
        public Cohort {
            if (signers.isEmpty()) {
                throw new IllegalArgumentException("a cohort has no signer");
            }
        }
    }

    public Certificate {
        if (cohorts.stream().mapToLong(cohort -> cohort.signers().size()).sum() > Roster.MAX_VALIDATORS) {
            throw new IllegalArgumentException("a certificate has at most " + Roster.MAX_VALIDATORS + " votes");
        }
    }

    public static Certificate of(List<Vote> votes) {
        Map<Boots, List<Signer>> byBoots = new LinkedHashMap<>();
        for (Vote vote : votes) {
            byBoots.computeIfAbsent(vote.boots(), _ -> new ArrayList<>())
                    .add(new Signer(vote.validator(), vote.timeNs(), vote.signature()));
        }
        List<Cohort> cohorts = new ArrayList<>();
        byBoots.forEach((boots, signers) -> cohorts.add(new Cohort(boots, List.copyOf(signers))));
        return new Certificate(List.copyOf(cohorts));
    }

    public List<Vote> votes() {
        List<Vote> votes = new ArrayList<>();
        for (Cohort cohort : cohorts) {
            for (Signer signer : cohort.signers()) {
                votes.add(new Vote(signer.validator(), signer.timeNs(), cohort.boots(), signer.signature()));
            }
        }
        return votes;
    }

    /**
     * The 7th latest of 14 vote times (in general, number 2q - n). Liars cannot put it outside the honest times, and
     * any later quorum has that many voters who already hold it. It is 0 if there are too few votes.
     */
    public long stampNs(Cluster cluster) {
        List<Vote> votes = votes();
        long[] times = new long[votes.size()];
        Arrays.setAll(times, i -> votes.get(i).timeNs());
        return stampNs(cluster, times);
    }

    /** The stamp that votes at these times give. It sorts them. */
    public static long stampNs(Cluster cluster, long[] times) {
        Arrays.sort(times);
        return times.length < cluster.overlap() ? 0 : times[times.length - cluster.overlap()];
    }
}
