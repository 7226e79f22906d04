package gavel.cli.validator;

import gavel.cli.Exit;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The control room has its own copy of the old cluster file, and has given no command since the handover. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MissedBarAfterHandoverTest {
    private static final List<String> MEMBERS = List.of("a", "b");
    private static final String[] CONFIGS = {
        "1/a/validator-0.json", "1/b/validator-0.json", "2/a/validator-0.json", "2/b/validator-0.json"
    };
    private static final String CLUSTER = " --cluster @1/a/cluster.json";
    private static final String EXCHANGE = " --key @exchange.key" + CLUSTER;
    private static final String HAND_OVER = "exchange hand-over --to @2/a/cluster.json" + EXCHANGE;
    private static final String SUSPEND = "exchange suspend anna --key @exchange.key --cluster @1/b/cluster.json";

    @Test
    void aSuspensionThatMissedACloseFails(@TempDir Path folder) throws Exception {
        try (Administrator admin = new Administrator(folder)) {
            start(admin, folder);
            admin.ok(HAND_OVER);
            missAClose(admin, folder);
            admin.refused(SUSPEND, Exit.FAILED.code(), "It did NOT reach monday");
        }
    }

    @Test
    void alsoIfThatCloseCameBeforeTheHandover(@TempDir Path folder) throws Exception {
        try (Administrator admin = new Administrator(folder)) {
            start(admin, folder);
            Files.writeString(folder.resolve("bert.csv"), admin.ok("account create bert --dir @bert"));
            admin.ok("exchange enrol @bert.csv" + EXCHANGE);
            missAClose(admin, folder);
            admin.ok("exchange readmit bert" + EXCHANGE);
            admin.ok(HAND_OVER);
            Path note = folder.resolve(".gavel-unconfirmed/anna.suspend");
            byte[] attempt = Files.readAllBytes(note);
            // As on a machine that did not give that readmission.
            Files.write(note.resolveSibling("bert.suspend"), attempt);
            admin.ok(SUSPEND.replace("anna", "bert"));
            admin.refused(SUSPEND, Exit.FAILED.code(), "It did NOT reach monday");

            Files.write(note, attempt);
            admin.refused(SUSPEND.replace("@1", "@2"), Exit.FAILED.code(), "It may NOT have reached the last auctions");
        }
    }

    private static void start(Administrator admin, Path folder) throws Exception {
        String exchange = admin.ok("exchange create-key @exchange.key").strip();
        MEMBERS.forEach(name -> admin.init(1, name, 1, ""));
        admin.holdCeremony(1, MEMBERS, "--threshold 2 --name grid --exchange " + exchange);
        MEMBERS.forEach(name -> admin.init(2, name, 1, ""));
        admin.accept(admin.holdCeremony(2, MEMBERS, "--threshold 2 --after @1/a/cluster.json"));
        admin.start(CONFIGS);
        Files.writeString(folder.resolve("anna.csv"), admin.ok("account create anna --dir @anna"));
        admin.ok("exchange enrol @anna.csv" + EXCHANGE);
    }

    private static void missAClose(Administrator admin, Path folder) throws Exception {
        Files.writeString(folder.resolve("lots.csv"), "lot,reserve,deposit\nnorth,1,50\n");
        Instant close = Instant.now().plusSeconds(600).truncatedTo(ChronoUnit.SECONDS);
        admin.ok("exchange list @lots.csv --name monday --close " + close + EXCHANGE);
        admin.stop(CONFIGS);
        admin.refused(SUSPEND, Exit.UNAVAILABLE.code(), "held by 0");
        admin.restartAt(close, CONFIGS);
        admin.ok("auction results --wait --auction monday" + CLUSTER);
    }
}
