package gavel.cli.validator;

import static gavel.cli.validator.ReleasesTest.CONFIGS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.Table;
import gavel.node.Maintenance;
import gavel.node.NodeConfig;
import gavel.node.store.Database;
import gavel.rehearsal.cluster.Addresses;
import gavel.rehearsal.cluster.ClusterFolder;
import gavel.rehearsal.cluster.Folders;
import gavel.wire.Digest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Stores of 1.2.0 that have lost a write and kept later ones, as a power cut could leave them. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OldHolesTest {
    private record Hole(Path store, byte[] key) {
        boolean isFilled() {
            try (Database database = new Database(store)) {
                return database.get(key).isPresent();
            }
        }
    }

    @TempDir
    Path folder;

    private Administrator admin;
    private Digest settled;

    @BeforeEach
    void copy() throws IOException {
        Folders.copy(ReleasesTest.RELEASES.resolve("1.2.0"), folder);
        new ClusterFolder(folder.resolve("1")).move(Addresses.loopback());
        admin = new Administrator(folder);
        try (Maintenance stopped = new Maintenance(NodeConfig.read(folder.resolve(CONFIGS[0])))) {
            settled = stopped.archivable().getLast().id();
        }
    }

    @AfterEach
    void stop() {
        admin.close();
    }

    @Test
    void whatASettledAuctionLacksComesBackFromThePeers() throws Exception {
        runUntilFilled(List.of(
                lose(1, "batch", settled),
                lose(1, "page-index", settled),
                lose(2, "opening.combination", settled),
                lose(2, "page", settled),
                lose(3, "result", settled)));
    }

    @Test
    void aLostBlockDoesNotStopEveryStart() throws Exception {
        runUntilFilled(List.of(lose(1, "log-commit"), lose(2, "log-body", 2L)));
    }

    @Test
    @ExpectedToFail(
            value = "a listing that a store of version 1 has lost, apart from its block, is not restored",
            withExceptions = AssertionError.class)
    void aLostListingComesBack() throws Exception {
        Hole listing = lose(1, "log-listing", settled);
        admin.start(CONFIGS);
        admin.stop(CONFIGS);
        assertThat(listing.isFilled()).isTrue();
    }

    /** The search is in the background and shows nowhere, so only a stopped store can tell. */
    private void runUntilFilled(List<Hole> holes) throws Exception {
        for (int seconds = 1; !holes.stream().allMatch(Hole::isFilled); seconds++) {
            assertThat(seconds).as("the runs that it took").isLessThan(10);
            admin.start(CONFIGS);
            Thread.sleep(1_000L * seconds);
            admin.stop(CONFIGS);
        }
    }

    private Hole lose(int validator, String table, Object... parts) {
        Path store = folder.resolve("1/validator-%d/data/shard-0/epoch-1".formatted(validator));
        try (Database database = new Database(store)) {
            List<byte[]> keys = new ArrayList<>();
            database.scan(new Table<>(table, byte[].class).key(parts), (key, _) -> keys.add(key));
            database.write(List.of(new Database.Delete(keys.getFirst())), true);
            return new Hole(store, keys.getFirst());
        }
    }
}
