package gavel.node;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.Roster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpareConfigTest {
    @Test
    void readsTheManualsExample(@TempDir Path folder) throws IOException {
        String manual = Files.readString(Path.of("../docs/administrator.md"));
        int format = manual.indexOf("\"gavel-spare\"");
        String example = manual.substring(manual.lastIndexOf('{', format), manual.indexOf("\n\n", format));

        SpareConfig config = SpareConfig.read(Files.writeString(folder.resolve("spare.json"), example));

        assertThat(config.endpoint()).isEqualTo(new Roster.Endpoint("spare.nordnet.example", 7400, 7443));
        assertThat(config.fenceTimeout()).isEqualTo(Duration.ofSeconds(20));
    }
}
