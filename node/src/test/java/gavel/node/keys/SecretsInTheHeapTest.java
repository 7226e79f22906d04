package gavel.node.keys;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.file.KeyFile;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(120)
class SecretsInTheHeapTest {
    /** Reads a key, lets go of it, and dumps its heap with the garbage. */
    static final class Forgetful {
        private Forgetful() {}

        static void main(String[] files) throws IOException {
            var _ = KeyFile.read(Path.of(files[0]));
            ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class).dumpHeap(files[1], false);
        }
    }

    /** In a JVM that never collects, so that no collection can overwrite the key by luck. */
    @Test
    @ExpectedToFail(value = "secrets are not wiped from the heap", withExceptions = AssertionError.class)
    void aKeyThatIsNoLongerUsedIsGone(@TempDir Path folder) throws Exception {
        SigningKey key = SigningKey.generate(new Random(1));
        Path file = folder.resolve("key.json");
        Path dump = folder.resolve("heap.hprof");
        KeyFile.write(file, key);
        new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-XX:+UnlockExperimentalVMOptions",
                        "-XX:+UseEpsilonGC",
                        "-Xmx512m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Forgetful.class.getName(),
                        file.toString(),
                        dump.toString())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start()
                .waitFor();

        boolean found = Files.readString(dump, ISO_8859_1).contains(new String(key.seed(), ISO_8859_1));
        assertThat(found).as("the heap has the key's seed").isFalse();
    }
}
