package gavel.cli.validator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A root of two keys hands over by a draft, and the next cluster has the same keys. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HandoverWithRootTest {
    private static final List<String> MEMBERS = List.of("a", "b");
    private static final String OLD = " --cluster @1/a/cluster.json";
    private static final String HAND_OVER = "exchange hand-over --to @2/a/cluster.json --key @money.key" + OLD;

    @Test
    void theNextRostersKeySignsOnlyTheInheritance(@TempDir Path folder) throws Exception {
        try (Administrator admin = new Administrator(folder)) {
            Map<String, String> keys = Stream.of("first", "next", "x", "y", "money", "later")
                    .collect(Collectors.toMap(
                            name -> name,
                            name -> admin.ok("exchange create-key @" + name + ".key")
                                    .strip()));
            MEMBERS.forEach(name -> admin.init(1, name, 1, ""));
            admin.holdCeremony(1, MEMBERS, "--threshold 2 --name grid --exchange " + keys.get("first"));
            MEMBERS.forEach(name -> admin.init(2, name, 1, ""));
            admin.accept(admin.holdCeremony(
                    2, MEMBERS, "--threshold 2 --after @1/a/cluster.json --exchange " + keys.get("next")));
            admin.start("1/a/validator-0.json", "1/b/validator-0.json", "2/a/validator-0.json", "2/b/validator-0.json");
            Files.writeString(folder.resolve("anna.csv"), admin.ok("account create anna --dir @anna"));
            admin.ok("exchange enrol @anna.csv --key @first.key" + OLD);
            admin.ok("exchange grant-key money " + keys.get("money") + " --role money --key @first.key" + OLD);
            admin.ok("exchange set-root %s %s --threshold 2 --draft @root.order".formatted(keys.get("x"), keys.get("y"))
                    + OLD);
            send(admin, "root", "", "first", "x", "y");

            assertThat(admin.gavel(HAND_OVER).text()).contains("--next-key");
            assertThat(admin.gavel(HAND_OVER + " --next-key @next.key").text()).contains("lacks the role");
            admin.ok(HAND_OVER + " --next-key @next.key --draft @over.order");
            assertThat(send(admin, "over", " --next-key @next.key", "x", "y")).contains("Every account and balance");
            admin.ok(HAND_OVER + " --next-key @next.key");

            Files.writeString(folder.resolve("money.csv"), "account,amount\nanna,100\n");
            String credit = "exchange credit @money.csv --reference first" + OLD;
            assertThat(admin.gavel(credit + " --key @next.key").text()).contains("replaced");
            assertThat(admin.ok(credit + " --key @money.key")).contains("Credited");
            assertThat(admin.ok("exchange keys" + OLD)).contains("2 of its 2 keys", keys.get("x"), keys.get("next"));
            assertThat(admin.ok("audit handover --key @money.key --chain @1.json --next-chain @2.json" + OLD))
                    .contains("1 HandOver", "PASSED");

            admin.ok("exchange grant-key later " + keys.get("later") + " --role read --draft @later.order" + OLD);
            send(admin, "later", "", "x", "y");
            admin.ok("exchange revoke-key money --key @money.key" + OLD);
            String again = "audit handover --chain @3.json --next-chain @4.json" + OLD;
            assertThat(admin.gavel(again + " --key @money.key").text())
                    .contains("revoked")
                    .doesNotContain("PASSED");
            assertThat(admin.ok(again + " --key @later.key")).contains("PASSED");
        }
    }

    private static String send(Administrator admin, String order, String options, String... signers) {
        Stream.of(signers).forEachOrdered(key -> admin.ok("exchange sign @" + order + ".order --key @" + key + ".key"));
        return admin.ok("exchange send @" + order + ".order" + options + OLD);
    }
}
