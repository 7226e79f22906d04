package gavel.cli.validator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.file.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A revocation shuts the thief out of the old cluster, and must not shut out the trader too. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NewKeyAfterHandoverTest {
    private static final List<String> MEMBERS = List.of("a", "b");
    private static final String CLUSTER = " --cluster @1/a/cluster.json";
    private static final String EXCHANGE = " --key @exchange.key" + CLUSTER;
    private static final String TRADER = " --account @anna --auction monday" + CLUSTER;

    private Administrator admin;

    @BeforeEach
    void settleAnAuction(@TempDir Path folder) throws Exception {
        admin = new Administrator(folder);
        String exchange = admin.ok("exchange create-key @exchange.key").strip();
        MEMBERS.forEach(name -> admin.init(1, name, 1, ""));
        admin.holdCeremony(1, MEMBERS, "--threshold 2 --name grid --exchange " + exchange);
        MEMBERS.forEach(name -> admin.init(2, name, 1, ""));
        admin.accept(admin.holdCeremony(2, MEMBERS, "--threshold 2 --after @1/a/cluster.json"));
        String[] old = {"1/a/validator-0.json", "1/b/validator-0.json"};
        admin.start(old);
        Files.writeString(folder.resolve("anna.csv"), admin.ok("account create anna --dir @anna"));
        admin.ok("exchange enrol @anna.csv" + EXCHANGE);
        Files.writeString(folder.resolve("money.csv"), "account,amount\nanna,100\n");
        admin.ok("exchange credit @money.csv --reference first" + EXCHANGE);
        Files.writeString(folder.resolve("lots.csv"), "lot,reserve,deposit,quantity\nnorth,1,50,\nborder,1,50,10\n");
        admin.ok("exchange list @lots.csv --name monday --close +2m --disclosure confidential" + EXCHANGE);
        admin.ok("bid place north 20" + TRADER);
        admin.restartAt(Instant.now().plusSeconds(120), old);
        admin.start("2/a/validator-0.json", "2/b/validator-0.json");
        admin.ok("auction results --wait --auction monday" + CLUSTER);
        admin.ok("exchange settlement --auction monday" + EXCHANGE);
    }

    @AfterEach
    void stop() {
        admin.close();
    }

    @Test
    void theTraderStillReadsWhatAnOldAuctionChargedIt() throws Exception {
        admin.ok("exchange hand-over --to @2/a/cluster.json" + EXCHANGE);
        String key = Json.mapper()
                .readTree(admin.ok("account new-key --account @anna --json"))
                .required("key")
                .asText();
        admin.ok("exchange change-key anna --revoke " + key + EXCHANGE);

        assertThat(admin.gavel("account winnings" + TRADER).text()).contains("owes 20.00");
    }

    @Test
    void soDoesOneThatIsReadmittedAfterTheHandover() {
        admin.ok("exchange suspend anna" + EXCHANGE);
        admin.ok("exchange hand-over --to @2/a/cluster.json" + EXCHANGE);
        admin.ok("exchange readmit anna" + EXCHANGE);

        assertThat(admin.gavel("account winnings" + TRADER).text()).contains("owes 20.00");
    }
}
