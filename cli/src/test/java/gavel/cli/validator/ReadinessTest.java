package gavel.cli.validator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.message.HoldingsMessage;
import gavel.node.watch.Health;
import gavel.rehearsal.cluster.Folders;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the exchange and an administrator are told of processes that answer, and yet cannot be counted on. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReadinessTest {
    private static final List<String> MEMBERS = List.of("a", "b", "c");
    private static final String CLUSTER = " --cluster @1/a/cluster.json";
    private static final String READY = "exchange ready" + CLUSTER;

    @TempDir
    Path folder;

    private Administrator admin;

    @AfterEach
    void stopAll() {
        admin.close();
    }

    @Test
    void aStalledDiskARefillAndAProcessThatHearsNobodyAreNotCounted() throws Exception {
        start(1);
        admin.stall(config("b", 0), true);
        admin.await(config("b", 0), Health::diskStalled);
        admin.await(config("a", 0), health -> health.voting() == 2);
        assertThat(admin.ok(READY)).contains("waiting for its disk", "2 of 3 validators are ready");
        assertThat(doctor("a", 0)).contains("stopping this one leaves no quorum");
        assertThat(doctor("b", 0)).containsPattern("fail +process +it has waited over 10 s for its disk");
        admin.stall(config("b", 0), false);
        admin.await(config("b", 0), Health::ready);

        Files.writeString(folder.resolve("lots.csv"), "lot,reserve\nnorth,1\n");
        admin.ok("exchange list @lots.csv --name day --close +1h --key @exchange.key" + CLUSTER);
        admin.ok("exchange cancel day --reason storm --key @exchange.key" + CLUSTER);
        admin.stop(config("c", 0));
        Folders.delete(folder.resolve("1/c/data"));
        admin.deafen(config("c", 0), (_, message) -> message instanceof HoldingsMessage);
        admin.launch(config("c", 0));
        admin.await(config("c", 0), health -> health.active() && health.voting() == 3);
        assertThat(admin.ok(READY)).contains("refilling", "2 of 3 validators are ready");

        admin.deafen(config("a", 0), (_, _) -> true);
        admin.await(config("a", 0), health -> health.voting() == 1);
        assertThat(doctor("a", 0)).containsPattern("fail +process +it hears 1 voting");
    }

    @Test
    void peersThatHearAQuorumOnlyWithThisOneAreNoQuorumWithoutIt() throws Exception {
        start(1);
        assertThat(doctor("a", 0)).contains("stopping this one leaves a quorum");
        admin.deafen(config("b", 0), (from, _) -> from.validator() == 3);
        admin.await(config("b", 0), health -> health.voting() == 2);
        assertThat(doctor("a", 0)).contains("too few hear each other, so stopping this one leaves no quorum");
        assertThat(admin.ok(READY)).contains("3 of 3 validators are ready", "0 to spare");
        assertThat(admin.ok(READY + " --json")).containsPattern("\"spare\" ?: 0");
    }

    @Test
    void aShardThatIsCutOffFromTheFirstIsNotReady() throws Exception {
        start(2);
        MEMBERS.forEach(name -> admin.deafen(config(name, 1), (from, _) -> from.shard() == 0));
        for (String name : MEMBERS) {
            admin.await(config(name, 1), health -> health.unreachedShards().equals(List.of(0)) && !health.ready());
        }
        admin.refused(READY, 3, "cut off from shard 0");
        assertThat(doctor("a", 1)).containsPattern("fail +peers +no process of this shard reaches shard 0");

        admin.deafen(config("b", 1), (_, _) -> false);
        admin.await(config("b", 1), health -> health.unreachedShards().isEmpty() && health.ready());
        admin.refused(READY, 3, "1 of 3 validators are ready");
        assertThat(doctor("a", 1)).containsPattern("fail +process +it cannot confirm its log");

        // Another validator's process in the first shard serves as well as its own.
        for (String name : List.of("a", "c")) {
            admin.deafen(config(name, 1), (from, _) -> from.shard() == 0 && from.validator() != 2);
            admin.await(config(name, 1), Health::ready);
        }
        assertThat(admin.ok(READY)).contains("3 of 3 validators are ready");
    }

    private void start(int shards) throws Exception {
        admin = new Administrator(folder);
        MEMBERS.forEach(name -> admin.init(1, name, shards, ""));
        admin.holdCeremony(
                1,
                MEMBERS,
                "--name grid --exchange "
                        + admin.ok("exchange create-key @exchange.key").strip());
        String[] configs = MEMBERS.stream()
                .flatMap(name -> IntStream.range(0, shards).mapToObj(shard -> config(name, shard)))
                .toArray(String[]::new);
        for (String config : configs) {
            admin.ok("validator genesis @" + config);
        }
        admin.start(configs);
        // A process is ready once it hears a quorum, and the tests count on every link.
        for (String config : configs) {
            admin.await(config, health -> health.voting() == MEMBERS.size());
        }
    }

    private String doctor(String name, int shard) {
        return admin.gavel("validator doctor @" + config(name, shard)).text();
    }

    private static String config(String name, int shard) {
        return "1/%s/validator-%d.json".formatted(name, shard);
    }
}
