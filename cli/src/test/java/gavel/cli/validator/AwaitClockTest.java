package gavel.cli.validator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The service's first step, against a stand-in for timedatectl. */
class AwaitClockTest {
    @TempDir
    Path dir;

    @Test
    void theServiceWaitsForTheClockOnceAfterEachBoot() throws Exception {
        assertThat(Path.of("src/dist/share/gavel-validator@.service"))
                .content()
                .containsPattern("ExecStartPre=.*/libexec/await-clock.sh");
        Path answer = Files.writeString(dir.resolve("answer"), "no");
        Path timedatectl = Files.writeString(dir.resolve("timedatectl"), "#!/bin/sh\ncat '" + answer + "'\n");
        Files.setPosixFilePermissions(timedatectl, PosixFilePermissions.fromString("rwx------"));

        Process first = start();
        try {
            assertThat(first.errorReader().readLine()).contains("waiting for the clock");
            assertThat(first.waitFor(1_500, TimeUnit.MILLISECONDS)).isFalse();
        } finally {
            Files.writeString(answer, "yes");
        }
        assertThat(first.waitFor()).isZero();

        Files.writeString(answer, "no");
        Process restart = start();
        assertThat(restart.errorReader().readLine()).isNull();
        assertThat(restart.waitFor()).isZero();
    }

    private Process start() throws IOException {
        ProcessBuilder script = new ProcessBuilder(
                "/bin/sh",
                "src/dist/libexec/await-clock.sh",
                dir.resolve("clock-set").toString());
        script.environment().compute("PATH", (_, path) -> dir + ":" + path);
        return script.start();
    }
}
