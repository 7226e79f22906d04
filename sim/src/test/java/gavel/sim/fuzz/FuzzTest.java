package gavel.sim.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.Jazzer;
import gavel.rehearsal.lies.Records;
import gavel.sim.world.Dice;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Runs Jazzer on every parser: briefly, or for {@code -Dfuzz.seconds=N}. Findings are left in target/fuzz. */
class FuzzTest {
    private static final int QUICK_RUNS = 50_000;
    private static final int EXAMPLES = 3;

    private final Arbitrary arbitrary = new Arbitrary(new Dice(1));

    @Test
    void findsNothing() throws IOException, InterruptedException {
        Path folder = Files.createDirectories(Path.of("target", "fuzz"));
        Path corpus = Files.createTempDirectory(folder, "corpus");
        List<byte[]> examples = examples();
        for (int i = 0; i < examples.size(); i++) {
            Files.write(corpus.resolve("example-" + i), examples.get(i));
        }
        Integer seconds = Integer.getInteger("fuzz.seconds");
        Path log = folder.resolve("jazzer.log");
        Process jazzer = new ProcessBuilder(
                        // libFuzzer limits its peak memory, and on Linux a process that this JVM starts inherits this
                        // JVM's peak. One that a shell forks does not.
                        "sh",
                        "-c",
                        "\"$@\"; exit $?",
                        "sh",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-XX:+EnableDynamicAgentLoading",
                        "-XX:-OmitStackTraceInFastThrow",
                        // A short input that makes a parser allocate much more than this is a finding.
                        "-Xmx256m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Jazzer.class.getName(),
                        "--target_class=" + FuzzTarget.class.getName(),
                        "--instrumentation_includes=gavel.wire.**:gavel.protocol.**:gavel.core.message.**",
                        "--custom_hook_includes=gavel.**",
                        "-timeout=60",
                        seconds == null ? "-runs=" + QUICK_RUNS : "-max_total_time=" + seconds,
                        // libFuzzer takes 0 to mean a new seed each time.
                        "-seed=" + (seconds == null ? 1 : 0),
                        corpus.getFileName().toString())
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try {
            int exitCode = jazzer.waitFor();
            List<String> lines = Files.readAllLines(log, StandardCharsets.ISO_8859_1);
            assertThat(exitCode)
                    .as(String.join("\n", lines.subList(Math.max(0, lines.size() - 60), lines.size())))
                    .isZero();
            assertThat(lines).anyMatch(line -> line.matches("Done \\d+ runs.*"));
        } finally {
            jazzer.descendants().forEach(ProcessHandle::destroyForcibly);
        }
    }

    /** Sound inputs to start from: a few of each kind of message. */
    private List<byte[]> examples() {
        List<byte[]> examples = new ArrayList<>();
        for (int number = 0; number < FuzzTarget.PARSERS.size(); number++) {
            FuzzTarget.Parser parser = FuzzTarget.PARSERS.get(number);
            for (Class<?> member : Records.members(parser.type())) {
                for (int i = 0; i < EXAMPLES; i++) {
                    byte[] content = parser.example().apply(arbitrary.of(member));
                    examples.add(ByteBuffer.allocate(1 + content.length)
                            .put((byte) number)
                            .put(content)
                            .array());
                }
            }
        }
        return examples;
    }
}
