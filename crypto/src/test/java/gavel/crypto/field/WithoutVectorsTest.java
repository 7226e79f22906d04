package gavel.crypto.field;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.crypto.group.Group;
import gavel.crypto.sign.SignatureBatch;
import gavel.crypto.sign.SigningKey;
import gavel.wire.Digest;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A program that embeds the client may run on any JVM. Where vectors would be slow or absent, longs must take over. */
class WithoutVectorsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "-Xshare:auto",
                "--add-modules=jdk.incubator.vector -XX:-UseFMA",
                "--add-modules=jdk.incubator.vector -XX:TieredStopAtLevel=1",
                "--add-modules=jdk.incubator.vector -XX:MaxVectorSize=16"
            })
    void theWarmerGivesUpAndBatchesStillWork(String flags) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(List.of(flags.split(" ")));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), Program.class.getName()));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        assertThat(output).contains("20 valid, vectors false").doesNotContain("Exception");
    }

    static final class Program {
        public static void main(String[] arguments) throws InterruptedException {
            Group.warmUp();
            for (Thread thread : Thread.getAllStackTraces().keySet()) {
                if (thread.getName().equals(Warmer.THREAD_NAME)) {
                    thread.join(60_000);
                    assertThat(thread.isAlive())
                            .as("the warmer is still trying")
                            .isFalse();
                }
            }
            SignatureBatch batch = new SignatureBatch();
            Random random = new Random(1);
            for (int i = 0; i < 20; i++) {
                SigningKey key = SigningKey.generate(random);
                batch.add(key.verifyingKey(), Digest.ZERO, key.sign(Digest.ZERO));
            }
            System.out.println(batch.verify().cardinality() + " valid, vectors " + Group.usesVectors());
        }
    }
}
