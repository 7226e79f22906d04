package gavel.core;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.Cluster;
import gavel.protocol.quorum.Ballot;
import gavel.protocol.quorum.Boots;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.quorum.Checks;
import gavel.protocol.quorum.Vote;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CertificateTest {
    private static final TestCluster ALL = TestCluster.of(21, 14, 1);
    private static final Cluster CLUSTER = ALL.cluster();
    private static final Digest STATEMENT = new Digest(1, 2, 3, 4);

    private static List<Vote> votes(int count) {
        return new ArrayList<>(IntStream.rangeClosed(1, count)
                .mapToObj(v -> ALL.vote(v, STATEMENT, 100L * v))
                .toList());
    }

    private static boolean certifies(List<Vote> votes) {
        return Checks.certifies(CLUSTER, 0, STATEMENT, Certificate.of(votes));
    }

    @Test
    void needsFourteenDistinctVotesOnThisStatementInThisShard() {
        assertThat(certifies(votes(14))).isTrue();
        assertThat(certifies(votes(13))).isFalse();
        List<Vote> repeated = votes(13);
        repeated.add(ALL.vote(13, STATEMENT, 7));
        assertThat(certifies(repeated)).isFalse();
        assertThat(Checks.certifies(CLUSTER, 1, STATEMENT, Certificate.of(votes(14))))
                .isFalse();
        assertThat(Checks.certifies(CLUSTER, 0, Digest.ZERO, Certificate.of(votes(14))))
                .isFalse();
    }

    @Test
    void theStampIsTheSeventhLatestTime() {
        assertThat(Certificate.of(votes(14)).stampNs(CLUSTER)).isEqualTo(800);
    }

    @Test
    void aVoteDoesNotCountWithOneThatKnowsOfItsVotersLaterBoot() {
        List<Vote> votes = votes(13);
        votes.add(ALL.vote(14, STATEMENT, 0, Boots.none(21).with(1, 1)));
        assertThat(certifies(votes)).isFalse();
        votes.set(0, ALL.vote(1, STATEMENT, 0, Boots.none(21).with(1, 1)));
        assertThat(certifies(votes)).isTrue();
    }

    @Test
    void forgeriesAndFalseBootsDoNotKeepFourteenHonestVotesFromCounting() {
        Ballot ballot = new Ballot(CLUSTER, 0, STATEMENT);
        for (int liar = 15; liar <= 18; liar++) {
            ballot.add(liar, ALL.vote(liar, STATEMENT, 0, new Boots(Collections.nCopies(21, 9))));
        }
        ballot.add(19, ALL.vote(19, Digest.ZERO, 0));
        for (Vote vote : votes(13)) {
            assertThat(ballot.add(vote.validator(), vote)).isEmpty();
            assertThat(ballot.add(20, ALL.vote(vote.validator(), Digest.ZERO, 0)))
                    .isEmpty();
        }
        Certificate certificate = ballot.add(14, ALL.vote(14, STATEMENT, 0)).orElseThrow();
        assertThat(Checks.certifies(CLUSTER, 0, STATEMENT, certificate)).isTrue();
    }
}
