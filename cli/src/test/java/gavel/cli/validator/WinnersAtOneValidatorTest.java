package gavel.cli.validator;

import static gavel.cli.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.host.Archived;
import gavel.node.store.Database;
import gavel.rehearsal.cluster.Folders;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Among four validators it takes two to vouch for an account's rows, but the pages that hold them prove themselves. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WinnersAtOneValidatorTest {
    private static final List<String> MEMBERS = List.of("a", "b", "c", "d");
    private static final String[] UP = {"1/a/validator-0.json", "1/b/validator-0.json", "1/c/validator-0.json"};
    private static final String CLUSTER = " --cluster @1/a/cluster.json";
    private static final String EXCHANGE = CLUSTER + " --key @exchange.key";
    private static final String ANNA = CLUSTER + " --account @anna";
    private static final String WINNINGS = "account winnings --csv" + ANNA + " --auction ";
    private static final Map<String, String> BEFORE = new HashMap<>();

    @TempDir
    static Path folder;

    private static Administrator admin;

    @BeforeAll
    @Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    static void leaveTheRowsAtOne() throws Exception {
        admin = new Administrator(folder);
        String exchange = admin.ok("exchange create-key @exchange.key").strip();
        MEMBERS.forEach(name -> admin.init(1, name, 1, ""));
        admin.holdCeremony(1, MEMBERS, "--threshold 3 --name grid --exchange " + exchange);
        admin.start(UP);
        Files.writeString(folder.resolve("anna.csv"), admin.ok("account create anna --dir @anna"));
        admin.ok("exchange enrol @anna.csv" + EXCHANGE);
        Files.writeString(folder.resolve("money.csv"), "account,amount\nanna,1000\n");
        admin.ok("exchange credit @money.csv --reference first" + EXCHANGE);
        Files.writeString(folder.resolve("lots.csv"), "lot,quantity,deposit,reserve\ncable,100,20,0.20\n");
        List<String> auctions = List.of("public", "confidential");
        for (String name : auctions) {
            admin.ok("exchange list @lots.csv --close +1h --name %s --disclosure %1$s".formatted(name) + EXCHANGE);
            admin.ok("bid place cable 1 --quantity 5 --auction " + name + ANNA);
        }
        admin.restartAt(Instant.now().plus(Duration.ofHours(2)), UP);
        auctions.forEach(name -> admin.ok("exchange settlement --auction " + name + EXCHANGE));
        auctions.forEach(name -> BEFORE.put(name, admin.ok(WINNINGS + name)));
        assertThat(BEFORE.values()).allMatch(text -> text.contains("cable"));

        for (String config : List.of(UP[0], UP[1])) {
            eventually(() -> assertThat(admin.ok("validator archive --to @shelf --keep 0 @" + config))
                    .contains("confidential"));
            admin.stop(config);
            // As 4.0.0 leaves a store.
            try (Database store = new Database(folder.resolve(config).resolveSibling("data/shard-0/epoch-1"))) {
                store.write(List.of(new Database.Delete(Archived.WITH_ROWS.key())), true);
            }
            admin.start(config);
        }

        Folders.delete(folder.resolve("anna/auctions"));
    }

    @AfterAll
    static void stop() {
        admin.close();
    }

    @Test
    void aTraderReadsItsWinnings() {
        assertThat(admin.ok(WINNINGS + "public")).isEqualTo(BEFORE.get("public"));
    }

    @Test
    @ExpectedToFail(
            value = "a trader may not see those pages, and does not ask for proofs of its own rows",
            withExceptions = AssertionError.class)
    void alsoInAConfidentialAuction() {
        assertThat(admin.ok(WINNINGS + "confidential")).isEqualTo(BEFORE.get("confidential"));
    }
}
