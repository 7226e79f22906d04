package gavel.core.tally;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.core.TestCluster;
import gavel.core.host.Self;
import gavel.core.message.TallyMessage;
import gavel.protocol.quorum.Checks;
import gavel.protocol.tally.Summary;
import gavel.wire.Digest;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SeconderTest {
    private static final TestCluster KEYS = TestCluster.of(21, 14, 1);
    private static final Summary TRUE =
            new Summary(Digest.ZERO, List.of(new Digest(1, 0, 0, 0)), new Digest(2, 0, 0, 0));

    private final ManualHost host = new ManualHost();
    private final Self self = KEYS.self(21, host);
    private final Seconder seconder = new Seconder(
            self,
            Digest.ZERO,
            TallyMessage.Kind.RESULT,
            roots -> Summary.ofRoots(Digest.ZERO, 1, roots).map(Summary::statement));

    SeconderTest() {
        self.activate();
    }

    @Test
    void itSignsOnTheWordOfElevenAndNotOfTenWhoRepeatThemselves() {
        say(1, 10, TRUE.roots());
        say(1, 10, TRUE.roots());
        say(11, 15, TRUE.roots().reversed());
        assertThat(host.sent).isEmpty();

        say(16, 16, TRUE.roots());
        var signed = (TallyMessage.Signed) host.sent.getFirst().message();
        assertThat(new Checks(KEYS.cluster())
                        .vote(0, TRUE.statement(), signed.vote())
                        .getAsBoolean())
                .isTrue();
    }

    @Test
    void nobodyCanHaveItSignADigestOfTheirChoice() {
        say(1, 20, List.of(TRUE.statement()));
        assertThat(host.sent).isEmpty();
    }

    private void say(int first, int last, List<Digest> roots) {
        IntStream.rangeClosed(first, last).forEach(sender -> seconder.onWord(sender, roots));
    }
}
