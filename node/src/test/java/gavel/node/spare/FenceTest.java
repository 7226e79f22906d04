package gavel.node.spare;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class FenceTest {
    @TempDir
    Path folder;

    @Test
    void argumentsArriveAsTheyAreWritten() throws Exception {
        String odd = folder + "/a b; $(id) * {host}-{shard}";

        new Fence(List.of("/usr/bin/env", "touch", odd), Duration.ofSeconds(30)).confirm("east", 3);

        assertThat(folder.toFile().list()).containsExactly("a b; $(id) * east-3");
    }

    @Test
    void onlyExitZeroConfirms() {
        assertThatIOException()
                .isThrownBy(() -> new Fence(List.of("/bin/sh", "-c", "exit 2"), Duration.ofSeconds(30)).confirm("a", 0))
                .withMessage("/bin/sh exited with 2");
        assertThatIOException()
                .isThrownBy(() -> new Fence(List.of(folder + "/missing"), Duration.ofSeconds(30)).confirm("a", 0));
    }

    @Test
    void oneThatHangsIsEndedWithItsChildren() throws Exception {
        Path pid = folder.resolve("pid");
        Fence fence = new Fence(
                List.of("/bin/sh", "-c", "sleep 600 & echo $! >\"$0\"; wait", pid.toString()), Duration.ofSeconds(2));

        assertThatIOException().isThrownBy(() -> fence.confirm("a", 0)).withMessage("/bin/sh did not finish in 2 s");

        long child = Long.parseLong(Files.readString(pid).strip());
        while (ProcessHandle.of(child).flatMap(it -> it.info().command()).isPresent()) {
            Thread.sleep(20);
        }
    }
}
