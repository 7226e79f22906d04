package gavel.cli.validator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.Cluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Traders follow a handover unasked, so an exchange that could choose the next validators alone could read every bid. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UnacceptedSuccessorTest {
    private static final List<String> MEMBERS = List.of("a", "b", "c");
    private static final String HAND_OVER =
            "exchange hand-over --key @exchange.key --cluster @1/a/cluster.json --to @2/a/cluster.json";

    @TempDir
    Path folder;

    @Test
    void aQuorumOfAdministratorsMustHaveJoinedOrAcceptedIt() throws Exception {
        try (Administrator admin = new Administrator(folder)) {
            MEMBERS.forEach(name -> admin.init(1, name, 1, ""));
            String exchange = admin.ok("exchange create-key @exchange.key").strip();
            Cluster old = admin.holdCeremony(1, MEMBERS, "--threshold 2 --name grid --exchange " + exchange);
            MEMBERS.forEach(name -> admin.init(2, name, 1, name.equals("a") ? " --keys @1/a/keys" : ""));
            Cluster next = admin.holdCeremony(2, MEMBERS, "--threshold 2 --after @1/a/cluster.json");
            admin.start(configs(1));
            admin.start(configs(2));

            admin.refused(HAND_OVER, 1, "only 1 of this cluster's validators");
            admin.ok("validator accept @1/b/validator-0.json " + old.id());
            admin.refused(HAND_OVER, 1, "gavel validator accept CONFIG " + next.id());
            admin.ok("validator accept @1/b/validator-0.json " + next.id());
            assertThat(admin.ok(HAND_OVER)).contains(next.id().toString());
        }
    }

    private static String[] configs(int epoch) {
        return MEMBERS.stream()
                .map(name -> epoch + "/" + name + "/validator-0.json")
                .toArray(String[]::new);
    }
}
