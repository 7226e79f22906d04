package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Validators that hear no quorum may have missed a listing or a readmission, so their word is not final. */
class StaleMinorityTest extends Market {
    @Test
    void aSettledAuctionMayHaveALaterNamesake() throws IOException {
        close = "+1m";
        open("reused");
        weather.advanceClocks(Duration.ofSeconds(61));
        ok("auction results --wait");
        ok("exchange settlement");

        assertThat(Stream.of("exchange settlement", "exchange rows --csv", "auction results", "account winnings")
                        .map(this::exitWithoutQuorum))
                .containsOnly(Exit.UNAVAILABLE.code());
    }

    @Test
    void aSuspendedAccountMayHaveBeenReadmitted() throws IOException {
        enrol("pardoned");
        ok("exchange suspend pardoned");

        assertThat(exitWithoutQuorum("account show")).isEqualTo(Exit.UNAVAILABLE.code());
    }

    private int exitWithoutQuorum(String command) {
        return weather.with(Weather.Fault.STALE, () -> run(command)).exit();
    }
}
