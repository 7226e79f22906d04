package gavel.core.tally;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.core.host.Host;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class PacedWritesTest {
    private static final int STEPS = 5;

    private final ManualHost host = new ManualHost();
    private int given;
    private int ended;

    @Test
    void oneStepIsPreparedWhileTheLastIsSyncedAndNoMore() {
        host.diskStalled = true;
        PacedWrites.write(host, Host.Priority.NORMAL, this::next, () -> ended++);
        host.runMs(1_000);
        assertThat(given).isEqualTo(2);
        assertThat(ended).isZero();

        host.diskStalled = false;
        host.runMs(1_000);
        assertThat(ended).isEqualTo(1);
        assertThat(host.get(new byte[] {STEPS})).isPresent();
    }

    /** Each is a whole step. */
    private Optional<StoredRows.Put> next() {
        return given == STEPS
                ? Optional.empty()
                : Optional.of(new StoredRows.Put(new byte[] {(byte) ++given}, new byte[2 << 20]));
    }
}
