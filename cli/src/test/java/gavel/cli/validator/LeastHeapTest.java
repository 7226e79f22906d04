package gavel.cli.validator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.cli.Gavel;
import gavel.node.Jvm;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeastHeapTest {
    /** With enough heap it goes on to read its config, which is missing. */
    @ParameterizedTest
    @CsvSource({"-Xmx128m, 'needs a heap of 256 MB, and this one has 128'", "-Xmx256m, missing.json"})
    void aValidatorDoesNotStartWithLess(String heap, String complaint, @TempDir Path folder) throws Exception {
        List<String> command = new ArrayList<>(Jvm.validatorCommand(List.of(heap)));
        command.addAll(List.of(
                Gavel.class.getName(),
                "validator",
                "run",
                folder.resolve("missing.json").toString()));

        Process validator =
                new ProcessBuilder(command).redirectErrorStream(true).start();

        assertThat(validator.inputReader().readAllAsString()).contains(complaint);
        assertThat(validator.waitFor()).isEqualTo(2);
    }
}
