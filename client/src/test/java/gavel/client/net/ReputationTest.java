package gavel.client.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReputationTest {
    private static final long MS = 1_000_000;

    private long nowNs;
    private final Reputation reputation = new Reputation(21, 14, () -> nowNs);

    @Test
    void patienceFollowsTheUsualWaitAndNotTheSlowFew() {
        serve(1, 18, 80);
        serve(19, 21, 900);
        assertThat(reputation.patienceNs()).isEqualTo(140 * MS);
        assertThat(reputation.shunned())
                .isEqualTo(ValidatorSet.NONE.with(19).with(20).with(21));
    }

    @Test
    void aValidatorIsSilentOnlyIfOthersServeLaterRequests() {
        serve(1, 21, 80);
        long sentNs = nowNs;
        nowNs += 500 * MS;
        assertThat(reputation.judgeSilence(1, sentNs)).isFalse();
        serve(2, 2, 80);
        assertThat(reputation.judgeSilence(2, sentNs)).isFalse();
        assertThat(reputation.judgeSilence(1, sentNs)).isTrue();
        assertThat(reputation.shunned()).isEqualTo(ValidatorSet.NONE.with(1));
    }

    @Test
    void aBusyValidatorIsStuckOnlyIfItServesNothingWhileOthersDo() {
        serve(1, 21, 80);
        assertThat(reputation.judgeRefusal(1)).isFalse();
        nowNs += 1_000 * MS;
        assertThat(reputation.judgeRefusal(1)).isFalse();
        serve(21, 21, 80);
        assertThat(IntStream.rangeClosed(1, 21).filter(reputation::judgeRefusal))
                .containsExactly(1, 2, 3, 4, 5, 6, 7);
    }

    @Test
    void aShunnedValidatorIsFailingUnlessItsLastDeedWasAReceipt() {
        serve(1, 20, 80);
        serve(21, 21, 900);
        assertThat(reputation.shunned()).isEqualTo(ValidatorSet.NONE.with(21));
        assertThat(reputation.failing()).isEqualTo(ValidatorSet.NONE);
        reputation.shun(21);
        assertThat(reputation.failing()).isEqualTo(ValidatorSet.NONE.with(21));
    }

    @Test
    void hedgesAgainstTheSlowAddATenth() {
        assertThat(reputation.affordHedge(1)).isFalse();
        reputation.served(1, nowNs, 1000);
        assertThat(IntStream.range(0, 1000)
                        .filter(_ -> reputation.affordHedge(1))
                        .count())
                .isEqualTo(100);
    }

    @Test
    void aQuietMorningBuysNoHedgesForTheRush() {
        reputation.served(1, nowNs, 1000);
        nowNs += 20_000 * MS;
        assertThat(reputation.affordHedge(1)).isFalse();
    }

    @Test
    void theShunnedAreProbedEverLessOften() {
        reputation.shun(5);
        assertThat(reputation.dueForProbe()).isEmpty();
        nowNs += 500 * MS;
        assertThat(reputation.dueForProbe()).contains(5);
        nowNs += 999 * MS;
        assertThat(reputation.dueForProbe()).isEmpty();
        nowNs += MS;
        assertThat(reputation.dueForProbe()).contains(5);
        reputation.pardon(5);
        assertThat(reputation.shunned()).isEqualTo(ValidatorSet.NONE);
    }

    private void serve(int first, int last, long waitMs) {
        for (int validator = first; validator <= last; validator++) {
            nowNs += 10 * MS;
            reputation.served(validator, nowNs - waitMs * MS, 1);
        }
    }
}
