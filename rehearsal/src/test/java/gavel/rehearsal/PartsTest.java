package gavel.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.rehearsal.check.Findings;
import gavel.rehearsal.files.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartsTest {
    @TempDir
    Path folder;

    @Test
    void aHostsReportCarriesItsVersion() throws IOException {
        Path file = folder.resolve("report.json");
        JsonFiles.write(file, new Parts.HostReport(List.of(), List.of()));
        assertThat(JsonFiles.read(file, Parts.HostReport.class).version()).isEqualTo(1);
    }

    @Test
    void oneFromBeforeItDidIsRead() throws IOException {
        Path file = report("{\"faults\": [], \"usage\": []}");
        assertThat(JsonFiles.read(file, Parts.HostReport.class).usage()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(classes = {Parts.HostReport.class, Findings.class})
    void aLaterReleasesReportIsRefused(Class<?> type) throws IOException {
        Path file = report("{\"version\": 3}");
        assertThatThrownBy(() -> JsonFiles.read(file, type)).hasMessageContaining("version 3 is newer");
    }

    private Path report(String json) throws IOException {
        return Files.writeString(folder.resolve("report.json"), json);
    }
}
