package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** What {@code exchange accounts} writes. */
class AccountsTableTest extends Market {
    @Test
    void aKeyThatSeesNoDepositsIsGivenNoFigureForThem() throws IOException {
        open("billed");
        ok("bid place north 300");
        Path key = folder.resolve("billing.key");
        ok(
                "exchange grant-key billing %s --role read",
                ok("exchange create-key %s", key).strip());

        assertThat(ok("exchange accounts --json --key %s", key))
                .contains("\"funds\"")
                .doesNotContain("\"held\"");
        assertThat(ok("exchange accounts --json")).contains("\"held\"");
    }

    @Test
    void itCanBeEditedAndEnrolled() throws IOException {
        enrol("edited");
        String table = ok("exchange accounts --csv").replaceFirst("(?m)^(edited,([^,]*,){5})", "$1250");

        ok("exchange enrol %s", file("accounts", table));

        assertThat(ok("exchange accounts --csv")).containsPattern("edited,([^,]*,){5}250.00,");
    }
}
