package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.trader.AccountFolder;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What the repeat of a suspension or a revocation says of an auction that has settled since the first attempt. */
class MissedBarTest extends Market {
    @Test
    void itNamesTheMissAndFailsThoughNoValidatorSawTheFirstAttempt() throws IOException {
        close = "+10m";
        for (String account : List.of("early", "late", "barred")) {
            enrol(account);
        }
        open("day");
        ok("exchange suspend early");
        List<String> orders = List.of(
                "exchange suspend barred",
                "exchange change-key day --revoke "
                        + json("account new-key").path("key").asText(),
                "exchange suspend early");
        List<Ran> attempts = weather.with(
                Weather.Fault.OUTAGE,
                () -> orders.stream()
                        .map(order -> CompletableFuture.supplyAsync(() -> run(order), Thread::startVirtualThread))
                        .toList()
                        .stream()
                        .map(CompletableFuture::join)
                        .toList());
        assertThat(attempts).map(Ran::exit).containsOnly(Exit.UNAVAILABLE.code());
        weather.advanceClocks(Duration.ofMinutes(10));
        ok("auction results --wait");
        // The machine's own clock has not jumped, and must not seem to have given the orders after the close.
        weather.advanceClocks(Duration.ZERO);

        // A refusal in between, as from a cluster that has handed over, says nothing of the first attempt.
        String taken = AccountFolder.open(folder.resolve("late"))
                .keys()
                .getFirst()
                .verifyingKey()
                .toString();
        assertThat(run("exchange change-key day --revoke " + taken).err()).contains("used before");
        for (String order : orders.subList(0, 2)) {
            Ran repeat = run(order);
            assertThat(repeat.out()).contains("It did NOT reach day");
            assertThat(repeat.exit()).isEqualTo(Exit.FAILED.code());
        }
        assertThat(ok(orders.getLast())).contains("It reached day");

        weather.advanceClocks(Duration.ofMinutes(20));
        assertThat(ok("exchange suspend late")).contains("It came after the close of day");
    }
}
