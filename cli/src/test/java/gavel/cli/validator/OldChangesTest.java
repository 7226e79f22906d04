package gavel.cli.validator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.audit.Audit;
import gavel.client.audit.Export;
import gavel.client.audit.Progress;
import gavel.protocol.file.ClusterFile;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The audit passes only if the frozen rules give, byte for byte, the rows and winners that 3.0.0's validators signed. */
class OldChangesTest {
    private static final Path FOLDER = ReleasesTest.RELEASES.resolve("3.0.0/changes");

    @Test
    void anExportWithAffirmationsAndEveryKindOfChangePassesTheAudit() {
        Audit audit = Audit.of(
                ClusterFile.read(FOLDER.resolve("cluster.json")), new Export(FOLDER.resolve("export")), Progress.NONE);
        assertThat(audit.findings()).isEmpty();
        assertThat(audit.verdict()).isEqualTo(Audit.Verdict.PASSED);
        assertThat(audit.totals().orElseThrow().rows())
                .isEqualTo(Map.of("unfunded", 3L, "withdrawn", 5L, "applied", 3L, "void", 2L, "won", 5L, "lost", 7L));
    }
}
