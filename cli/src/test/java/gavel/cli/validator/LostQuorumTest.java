package gavel.cli.validator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the exchange can do, and is told, while too few validators are up to log anything. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LostQuorumTest {
    private static final List<String> MEMBERS = List.of("a", "b", "c", "d");
    private static final String CLUSTER = " --cluster @1/a/cluster.json";
    private static final String EXCHANGE = CLUSTER + " --key @exchange.key";

    @Test
    void thePostponementWinsOverTheCloseWhenTheQuorumReturns(@TempDir Path folder) throws Exception {
        try (Administrator admin = new Administrator(folder)) {
            start(admin);
            Files.writeString(folder.resolve("lots.csv"), "lot,reserve\nnorth,100\n");
            Instant close = Instant.now().plusSeconds(15);
            String id = admin.ok("exchange list @lots.csv --name day --close " + close + EXCHANGE)
                    .replaceFirst("(?s).*id (\\w{64}).*", "$1");
            admin.stop(config("a"), config("b"));

            String postpone = "exchange postpone @lots.csv --name day --reason Outage --close "
                    + close.plusSeconds(7200) + EXCHANGE;
            // Advice to repeat it with a date would take off the guard against repeats.
            admin.refused(
                    postpone,
                    3,
                    "held by 2 of 4 validators. When a quorum returns the auction will be cancelled, unless one of them"
                            + " lies or loses its disk: to rule that out takes 3. Give the very same command again");
            admin.stop(config("c"), config("d"));
            admin.launch(config("c"));
            admin.refused("exchange cancel day --reason Outage" + EXCHANGE, 3, "give its id");
            admin.refused("exchange cancel " + id + " --reason Outage" + EXCHANGE, 3, "held by 1 of 4");
            admin.stop(config("c"));
            Thread.sleep(Math.max(0, Instant.now().until(close).toMillis()));
            admin.start(config("a"), config("c"), config("d"));

            admin.refused("auction results --wait --auction day" + CLUSTER, 1, "cancelled");
            assertThat(admin.ok(postpone)).contains("Listed day");
        }
    }

    @Test
    void soDoesASuspensionThoughItsRepeatComesAfterTheClose(@TempDir Path folder) throws Exception {
        try (Administrator admin = new Administrator(folder)) {
            Instant close = suspendInAnOutage(admin, folder, 600);
            admin.restartAt(close);
            admin.launch(config("c"));
            admin.launch(config("d"));
            admin.refused("exchange suspend hydro" + EXCHANGE, 3, "no quorum has logged the order yet");
            admin.restartAt(close, config("a"), config("c"), config("d"));

            assertThat(admin.ok("auction results --wait --auction day" + CLUSTER))
                    .doesNotContain("hydro");
            assertThat(admin.ok("auction rows north --auction day" + CLUSTER)).contains("suspended");
        }
    }

    @Test
    void soDoesOneWhoseQuorumReturnsMuchLater(@TempDir Path folder) throws Exception {
        try (Administrator admin = new Administrator(folder)) {
            Instant close = suspendInAnOutage(admin, folder, 20);
            Thread.sleep(Math.max(0, Instant.now().until(close.plusSeconds(10)).toMillis()));
            admin.start(config("a"));

            assertThat(admin.ok("auction results --wait --auction day" + CLUSTER))
                    .doesNotContain("hydro");
            assertThat(admin.ok("exchange suspend hydro" + EXCHANGE)).contains("It reached day");
        }
    }

    /** Returns the close. */
    private Instant suspendInAnOutage(Administrator admin, Path folder, int closesInS) throws Exception {
        start(admin);
        Files.writeString(folder.resolve("accounts.csv"), admin.ok("account create hydro --dir @hydro"));
        Files.writeString(folder.resolve("money.csv"), "account,amount\nhydro,500\n");
        Files.writeString(folder.resolve("lots.csv"), "lot,reserve,deposit\nnorth,10,500\n");
        admin.ok("exchange enrol @accounts.csv" + EXCHANGE);
        admin.ok("exchange credit @money.csv --reference first" + EXCHANGE);
        Instant close = Instant.now().plusSeconds(closesInS);
        admin.ok("exchange list @lots.csv --name day --close " + close + EXCHANGE);
        admin.ok("bid place north 400 --account @hydro" + CLUSTER);
        admin.stop(config("a"), config("b"));

        Administrator.Ran ran = admin.gavel("exchange suspend hydro" + EXCHANGE);
        assertThat(ran.exit()).isEqualTo(3);
        assertThat(ran.text())
                .contains(
                        "held by 2 of 4 validators. When a quorum returns",
                        "From 10 s after a close, that takes the word of 2 of these holders");
        return close;
    }

    @Test
    void validatorsThatRestartInTheOutageHoldEveryUrgentOrderHoweverLarge(@TempDir Path folder) throws Exception {
        try (Administrator admin = new Administrator(folder)) {
            start(admin);
            Files.writeString(folder.resolve("accounts.csv"), admin.ok("account create hydro --dir @hydro"));
            Files.writeString(folder.resolve("lots.csv"), "lot,reserve\nnorth,10\n");
            Files.writeString(
                    folder.resolve("border.csv"),
                    IntStream.range(0, 300)
                            .mapToObj(lot -> "lot" + lot + ",10,east\n")
                            .collect(Collectors.joining("", "lot,reserve,border\n", "")));
            admin.ok("exchange enrol @accounts.csv" + EXCHANGE);
            admin.ok("exchange list @border.csv --name cut --close +1h" + EXCHANGE);
            admin.ok("exchange list @lots.csv --name off --close +1h" + EXCHANGE);
            admin.ok("exchange list @lots.csv --name later --close +1h" + EXCHANGE);
            String key = admin.ok("account new-key --account @hydro").replaceFirst("(?s).*,(\\w{64}).*", "$1");
            // This order needs the votes of both survivors, which thus have every listing.
            admin.stop(config("a"));
            admin.ok("exchange enrol @accounts.csv" + EXCHANGE);
            admin.stop(config("b"), config("c"), config("d"));
            admin.launch(config("c"));
            admin.launch(config("d"));

            Stream.of(
                            "withdraw-lots cut --border east",
                            "cancel off --reason Storm",
                            "postpone @lots.csv --name later --close +2h --reason Fog",
                            "suspend hydro",
                            "change-key hydro --revoke " + key)
                    .map(order -> CompletableFuture.runAsync(
                            () -> admin.refused("exchange " + order + EXCHANGE, 3, "held by 2 of 4"),
                            Thread::startVirtualThread))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    @Test
    void aLedgerThatNoQuorumConfirmsIsNotPassedOffAsCurrent(@TempDir Path folder) throws Exception {
        try (Administrator admin = new Administrator(folder)) {
            start(admin);
            Files.writeString(folder.resolve("accounts.csv"), admin.ok("account create hydro --dir @hydro"));
            Files.writeString(folder.resolve("lots.csv"), "lot,reserve\nnorth,10\n");
            admin.ok("exchange enrol @accounts.csv" + EXCHANGE);
            List<String> reads = List.of(
                    "auction list" + CLUSTER,
                    "account show --account @hydro" + CLUSTER,
                    "exchange accounts" + EXCHANGE,
                    "exchange payouts" + EXCHANGE);
            reads.forEach(admin::ok);
            admin.refused("auction lots --auction day" + CLUSTER, 1, "no auction day is listed");
            admin.ok("exchange list @lots.csv --name eve --close +1h" + EXCHANGE);
            admin.ok("exchange cancel eve --reason Storm" + EXCHANGE);

            admin.stop(config("a"), config("b"));
            for (String read : reads) {
                Administrator.Ran ran = admin.gavel(read);
                assertThat(ran.exit()).as(read).isEqualTo(3);
                assertThat(ran.notes()).contains("may be out of date");
            }
            admin.refused("auction lots --auction day" + CLUSTER, 3, "as far as validators that hear no quorum know");
            admin.refused("auction results" + CLUSTER, 3, "may not know of an auction after eve");
        }
    }

    private static void start(Administrator admin) throws Exception {
        String key = admin.ok("exchange create-key @exchange.key").strip();
        MEMBERS.forEach(name -> admin.init(1, name, 1, ""));
        admin.holdCeremony(1, MEMBERS, "--name grid --threshold 3 --exchange " + key);
        admin.start(MEMBERS.stream().map(LostQuorumTest::config).toArray(String[]::new));
    }

    private static String config(String member) {
        return "1/" + member + "/validator-0.json";
    }
}
