package gavel.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class JvmTest {
    /** Lower thresholds for all code double the time of a restart at the close. See journal/lean-tick.md. */
    @Test
    void aValidatorKeepsTheUsualThresholdsForCompiling() throws IOException, InterruptedException {
        Process java = new ProcessBuilder(Jvm.validatorCommand(List.of("-XX:+PrintFlagsFinal", "-version")))
                .redirectErrorStream(true)
                .start();
        String printed = new String(java.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(java.waitFor()).isZero();
        assertThat(printed)
                .containsPattern("Tier3InvocationThreshold += 200 ")
                .containsPattern("Tier4InvocationThreshold += 5000 ")
                .doesNotContain("CompileCommand:");
    }
}
