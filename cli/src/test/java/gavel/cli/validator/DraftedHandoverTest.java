package gavel.cli.validator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Futures;
import gavel.client.Network;
import gavel.protocol.Cluster;
import gavel.protocol.file.FileFormat;
import gavel.protocol.ledger.Draft;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A root of two keys, with no granted key beside it, has signed a handover. Whatever happens next, the balances stay within reach. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DraftedHandoverTest {
    private static final List<String> MEMBERS = List.of("a", "b");
    private static final String OLD = " --cluster @1/a/cluster.json";
    private static final String SEND = "exchange send @over.order --next-key @next.key" + OLD;
    private static final String BALANCE = "account show --account @anna" + OLD;

    @TempDir
    Path folder;

    private Administrator admin;
    private Cluster old;
    private String nextKey;

    @BeforeEach
    void signAHandover() throws Exception {
        admin = new Administrator(folder);
        String first = newKey("first");
        nextKey = newKey("next");
        MEMBERS.forEach(name -> admin.init(1, name, 1, ""));
        old = admin.holdCeremony(1, MEMBERS, "--threshold 2 --name grid --exchange " + first);
        holdNextCeremony(2);
        admin.start(configs(1));
        admin.start(configs(2));
        Files.writeString(folder.resolve("anna.csv"), admin.ok("account create anna --dir @anna"));
        Files.writeString(folder.resolve("money.csv"), "account,amount\nanna,123\n");
        admin.ok("exchange enrol @anna.csv --key @first.key" + OLD);
        admin.ok("exchange credit @money.csv --reference first --key @first.key" + OLD);
        admin.ok("exchange set-root %s %s --threshold 2 --draft @root.order".formatted(newKey("x"), newKey("y")) + OLD);
        sign("root", "first", "x", "y");
        admin.ok("exchange send @root.order" + OLD);
        admin.ok("exchange hand-over --to @2/a/cluster.json --key @next.key --draft @over.order" + OLD);
        sign("over", "x", "y");
    }

    @AfterEach
    void stop() {
        admin.close();
    }

    @Test
    void sendEndsTheLogOnlyWithTheNextKeyAndThenFinishes() {
        admin.refused("exchange send @over.order --key @x.key" + OLD, 2, "--next-key");
        assertThat(admin.ok(BALANCE)).contains("123.00");

        assertThat(admin.ok(SEND)).contains("Every account and balance is now in");
        assertThat(admin.ok(SEND)).contains("Every account and balance is now in");
        assertThat(admin.ok("account show --account @anna --cluster @2/a/cluster.json"))
                .contains("123.00");
    }

    @Test
    void aLogThatHasEndedWithNoKeyToReadItIsStillInherited() {
        Draft draft = new FileFormat<>("order", 2, Draft.class, false).read(folder.resolve("over.order"));
        try (Network network = new Network(old)) {
            Futures.await(network.client().orders().send(draft.order()));
        }

        admin.ok("exchange hand-over --to @2/a/cluster.json --key @x.key --next-key @next.key" + OLD);
        assertThat(admin.ok(BALANCE)).contains("123.00");
        assertThat(admin.gavel("audit handover --key @next.key --chain @1.json --next-chain @2.json" + OLD)
                        .exit())
                .as("the next roster's key has done its work")
                .isNotZero();
    }

    @Test
    void itIsNotSentToAClusterThatHasStopped() {
        admin.stop(configs(2));

        admin.refused(SEND, 3, "has 0 validators ready");
        assertThat(admin.ok(BALANCE)).contains("123.00");
    }

    @Test
    void itLapsesOnceTheAdministratorsHaveAcceptedAnotherCluster() throws Exception {
        holdNextCeremony(3);

        admin.refused(SEND, 1, "only 0 of this cluster's validators");
        assertThat(admin.ok(BALANCE)).contains("123.00");
    }

    private void holdNextCeremony(int place) throws Exception {
        MEMBERS.forEach(name -> admin.init(place, name, 1, ""));
        admin.accept(
                admin.holdCeremony(place, MEMBERS, "--threshold 2 --after @1/a/cluster.json --exchange " + nextKey));
    }

    private String newKey(String name) {
        return admin.ok("exchange create-key @" + name + ".key").strip();
    }

    private void sign(String order, String... keys) {
        Stream.of(keys).forEachOrdered(key -> admin.ok("exchange sign @" + order + ".order --key @" + key + ".key"));
    }

    private static String[] configs(int place) {
        return MEMBERS.stream()
                .map(name -> place + "/" + name + "/validator-0.json")
                .toArray(String[]::new);
    }
}
