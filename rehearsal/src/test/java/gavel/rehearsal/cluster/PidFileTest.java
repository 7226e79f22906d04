package gavel.rehearsal.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PidFileTest {
    static final class Idle {
        public static void main(String[] arguments) throws IOException {
            System.in.readAllBytes();
        }
    }

    @Test
    void aProcessIsKnownByItsFileAndNotByATime(@TempDir Path dir) throws Exception {
        Path own = Files.createDirectory(dir.resolve("own"));
        PidFile file = new PidFile(own.resolve("process.json"));
        assertThat(file.running()).isEmpty();
        Process process = file.spawn(List.of(), List.of(Idle.class.getName()), dir.resolve("log"));
        try {
            Files.writeString(file.path(), "{\"pid\": %d, \"start_ms\": 1}".formatted(process.pid()));
            assertThat(file.running()).contains(process.toHandle());

            Path link = Files.createSymbolicLink(dir.resolve("link"), own);
            assertThat(new PidFile(link.resolve("process.json")).running()).contains(process.toHandle());

            PidFile withTheSameId = new PidFile(Files.copy(file.path(), dir.resolve("process.json")));
            assertThat(withTheSameId.running()).isEmpty();
        } finally {
            process.destroyForcibly().waitFor();
        }
        assertThat(file.running()).isEmpty();
    }
}
