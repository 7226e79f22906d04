package gavel.rehearsal.years;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class YearsTest {
    /** The run itself throws if an export, an audit, a balance or a reading is wrong. */
    @Test
    @Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void everyDayPassesItsAuditAfterAllDisksAreReplaced(@TempDir Path scratch) throws Exception {
        Years.Figures figures = Years.run(new Years.Plan(3, 2, 1, 2, 3, 100), scratch, _ -> {});

        assertThat(figures.emptyDisks()).hasSize(3);
    }
}
