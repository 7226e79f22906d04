package gavel.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.crypto.sign.SigningKey;
import gavel.node.LocalRoster;
import gavel.protocol.Cluster;
import gavel.protocol.api.EntryQuestion;
import gavel.wire.Digest;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckedAskersTest {
    private static final SigningKey KEY = SigningKey.generate(new Random(1));
    private static final Digest AUCTION = new Digest(1, 2, 3, 4);

    @Test
    void aHundredQuestionsCostOneCheckAndABadOneIsNeverRemembered(@TempDir Path folder) throws Exception {
        Cluster cluster = LocalRoster.create(folder, 4, 3, 1).holdCeremony();
        AtomicInteger checks = new AtomicInteger();
        CheckedAskers askers = new CheckedAskers((auction, question) -> {
            checks.incrementAndGet();
            return question.verify(cluster, auction);
        });
        for (int salt = 0; salt < 100; salt++) {
            assertThat(askers.isSigned(AUCTION, question(cluster, salt))).isTrue();
        }
        assertThat(checks).hasValue(1);
        assertThat(askers.isSigned(Digest.ZERO, question(cluster, 0))).isFalse();
        assertThat(askers.isSigned(Digest.ZERO, question(cluster, 0))).isFalse();
    }

    private static EntryQuestion question(Cluster cluster, long salt) {
        return EntryQuestion.sign(
                cluster, AUCTION, KEY, new EntryQuestion.Body(1, false, false, salt, new byte[0], new byte[0]));
    }
}
