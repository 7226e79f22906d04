package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Futures;
import gavel.wire.Digest;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** It stops its cluster. */
class PostponedArchiveTest extends Market {
    @Test
    void aCancelledListingStaysWhileItsNameMayTakeBids() throws Exception {
        open("dropped");
        ok("exchange cancel dropped --reason Fog");
        open("moved");
        ok("exchange postpone %s --name moved --close +9h --reason Fog", file("lots", LOTS));
        Digest present = withCluster(client -> Futures.await(client.reader().auction(name)))
                .id();
        onceCurrent(
                () -> withCluster(client -> Futures.await(client.reader().auctionAt(1, 0, name))),
                auction -> !auction.id().equals(present));
        cluster.close();

        Path config = cluster.folder().dir().resolve("validator-1/shard-0/config.json");
        assertThat(ok("validator archive %s --to %s --keep 0", config, folder.resolve("archive")))
                .contains("Nothing to move");
    }
}
