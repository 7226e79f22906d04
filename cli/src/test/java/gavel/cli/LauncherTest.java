package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.rehearsal.cluster.Folders;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LauncherTest {
    @Test
    void aReleaseUnpackedOverAnotherIsRefused(@TempDir Path home) throws Exception {
        Folders.copy(Path.of("src/dist"), home);
        Path lib = Files.createDirectory(home.resolve("lib"));
        Files.createFile(lib.resolve("gavel-cli-1.0.0.jar"));
        Files.createFile(lib.resolve("gavel-cli-1.1.0.jar"));

        Process gavel = new ProcessBuilder("bash", home.resolve("bin/gavel").toString(), "--version").start();

        assertThat(gavel.errorReader().readAllAsString()).contains("more than one release", "an empty folder");
        assertThat(gavel.waitFor()).isEqualTo(2);
    }
}
