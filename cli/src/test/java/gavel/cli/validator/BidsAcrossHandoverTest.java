package gavel.cli.validator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A command to a successor may be a repeat of one for its predecessor's auctions. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BidsAcrossHandoverTest {
    private static final List<String> MEMBERS = List.of("a", "b");
    private static final String OLD = " --cluster @1/a/cluster.json";
    private static final String NEXT = " --cluster @2/a/cluster.json";
    private static final String KEY = " --key @exchange.key";
    private static final String BID = "bid place north 20 --account @anna";

    @TempDir
    static Path folder;

    private static Administrator admin;

    @BeforeAll
    static void bidAndHandOver() throws Exception {
        admin = new Administrator(folder);
        String exchange = admin.ok("exchange create-key @exchange.key").strip();
        start(1, "--name grid --exchange " + exchange);
        start(2, "--after @1/a/cluster.json");
        Files.writeString(folder.resolve("money.csv"), "account,amount\nanna,1000\nboris,1000\n");
        Files.writeString(folder.resolve("lots.csv"), "lot,reserve,deposit\nnorth,1,100\n");
        for (String name : List.of("anna", "boris")) {
            Files.writeString(folder.resolve("row.csv"), admin.ok("account create " + name + " --dir @" + name));
            admin.ok("exchange enrol @row.csv" + KEY + OLD);
        }
        admin.ok("exchange credit @money.csv --reference first" + KEY + OLD);
        admin.ok("exchange list @lots.csv --name daily --close +1h" + KEY + OLD);
        admin.ok(BID + " --auction daily" + OLD);
        admin.ok("exchange cancel daily --reason Moving" + KEY + OLD);
        admin.ok("exchange hand-over --to @2/a/cluster.json" + KEY + OLD);
        admin.ok("exchange list @lots.csv --name weekly --close +1h" + KEY + NEXT);
    }

    @AfterAll
    static void stop() {
        admin.close();
    }

    @Test
    void noCommandForThePredecessorsAuctionReachesOneOfTheSuccessors() {
        admin.refused("exchange list @lots.csv --name daily --close +1h" + KEY + NEXT, 1, "an earlier cluster had");
        admin.refused("exchange cancel daily --reason Moving" + KEY + NEXT, 1, "daily");
        admin.refused("exchange postpone @lots.csv --name daily --reason Fog --close +2h" + KEY + NEXT, 1, "daily");
        admin.refused(BID + " --auction daily" + NEXT, 1, "daily");
        admin.refused("bid again --account @anna --auction daily" + NEXT, 1, "daily");
        admin.refused(BID + NEXT, 2, "give --auction weekly");
        admin.refused("bid place north 20 --account @boris" + NEXT, 2, "give --auction weekly");
        assertThat(admin.ok(BID + " --auction weekly" + NEXT)).contains("acknowledged");
    }

    @Test
    void norDoesOneThatFollowsTheHandover() {
        admin.refused(BID + OLD, 2, "give --auction weekly");
        admin.refused(BID + " --auction daily" + OLD, 1, "has handed over");
        admin.refused("bid withdraw north --account @boris --auction daily" + OLD, 1, "has handed over");
        admin.refused("exchange list @lots.csv --name daily --close +1h" + KEY + OLD, 1, "an earlier cluster had");
    }

    @Test
    void theOldClustersLastAuctionDoesNotPassForTheLatest() {
        admin.refused("account winnings --account @anna" + OLD, 3, "weekly is sealed");
    }

    private static void start(int epoch, String options) throws Exception {
        MEMBERS.forEach(name -> admin.init(epoch, name, 1, ""));
        admin.accept(admin.holdCeremony(epoch, MEMBERS, options + " --threshold 2"));
        admin.start(MEMBERS.stream()
                .map(name -> epoch + "/" + name + "/validator-0.json")
                .toArray(String[]::new));
    }
}
