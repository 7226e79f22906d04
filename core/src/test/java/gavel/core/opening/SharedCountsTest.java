package gavel.core.opening;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.wire.Digest;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SharedCountsTest {
    @Test
    void aLaterBootKnowsWhatHadSharesBeforeItHasGoneOverThem() {
        ManualHost disk = new ManualHost();
        var _ = new SharedCounts(disk, Digest.ZERO).update(Map.of(1, 90_000, 2, 50_000));
        disk.afterSync(() -> {});
        disk.runMs(100);
        assertThat(new SharedCounts(disk, Digest.ZERO).update(Map.of(2, 50_001, 3, 7)))
                .isEqualTo(Map.of(1, 90_000, 2, 50_001, 3, 7));
    }
}
