package gavel.cli.validator;

import static gavel.cli.validator.ReleasesTest.CONFIGS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.host.Table;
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
        fill(List.of(
                lose(1, "batch", settled),
                lose(1, "page-index", settled),
                lose(2, "opening.combination", settled),
                lose(2, "page", settled),
                lose(3, "result", settled)));
    }

    @Test
    void aLostBlockDoesNotStopEveryStart() throws Exception {
        fill(List.of(lose(1, "log-commit"), lose(2, "log-body", 2L)));
    }

    @Test
    void everyListingAndEveryCheckpointsPageComesBack() throws Exception {
        List<Hole> holes = new ArrayList<>(loseEach(1, "log-listing"));
        holes.addAll(loseEach(2, "log-page"));
        holes.addAll(loseEach(3, "log-checkpoint"));
        fill(holes);
    }

    @Test
    void anAuctionWithAHoleIsNotArchivedBeforeItIsSearched() throws Exception {
        String archive = "validator archive --to @shelf --keep 0 @" + CONFIGS[0];
        Hole hole = lose(1, "page", settled);
        admin.refused(archive, 1, "does not hold all of");
        fill(List.of(hole));
        admin.ok(archive);
    }

    /** Ready must mean that no hole is left. */
    private void fill(List<Hole> holes) throws Exception {
        admin.start(CONFIGS);
        admin.stop(CONFIGS);
        assertThat(holes).isNotEmpty().allMatch(Hole::isFilled);
    }

    private Hole lose(int validator, String table, Object... parts) {
        return lose(validator, new Table<>(table, byte[].class).key(parts), 1).getFirst();
    }

    private List<Hole> loseEach(int validator, String table) {
        return lose(validator, new Table<>(table, byte[].class).key(), Integer.MAX_VALUE);
    }

    private List<Hole> lose(int validator, byte[] prefix, int most) {
        Path store = folder.resolve("1/validator-%d/data/shard-0/epoch-1".formatted(validator));
        try (Database database = new Database(store)) {
            List<byte[]> keys = new ArrayList<>();
            database.scan(prefix, (key, _) -> keys.add(key));
            assertThat(keys).isNotEmpty();
            List<Hole> holes =
                    keys.stream().limit(most).map(key -> new Hole(store, key)).toList();
            holes.forEach(hole -> database.write(List.of(new Database.Delete(hole.key())), true));
            return holes;
        }
    }
}
