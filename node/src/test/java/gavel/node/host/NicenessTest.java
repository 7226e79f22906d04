package gavel.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class NicenessTest {
    /** The nineteenth field, counted from the third, which follows the name. */
    private static final int NICENESS_FIELD = 16;

    @Test
    void itIsSetForTheNamedThreadAndNoOther() throws Exception {
        int before = ownNiceness();
        FutureTask<Integer> named = new FutureTask<>(() -> {
            Niceness.setFor("niceness-te", 19);
            return ownNiceness();
        });
        Thread.ofPlatform().name("niceness-test").start(named);
        assertThat(named.get()).isEqualTo(19);
        assertThat(ownNiceness()).isEqualTo(before);
    }

    private static int ownNiceness() throws IOException {
        String stat = Files.readString(Path.of("/proc/thread-self/stat"));
        return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[NICENESS_FIELD]);
    }
}
