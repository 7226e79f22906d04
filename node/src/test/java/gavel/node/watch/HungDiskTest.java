package gavel.node.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HungDiskTest {
    @Test
    void theDoctorFailsACheckOfTheDiskThatDoesNotEnd() {
        CompletableFuture<Finding> disk = new CompletableFuture<>();
        try {
            assertThat(Doctor.within(Duration.ofMillis(10), disk::join).level()).isEqualTo(Finding.Level.FAIL);
        } finally {
            disk.cancel(false);
        }
    }
}
