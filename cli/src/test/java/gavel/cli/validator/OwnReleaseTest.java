package gavel.cli.validator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.node.Release;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class OwnReleaseTest {
    @Test
    void thisReleaseHasLeftItsFilesForTheNext() throws IOException {
        assertThat(MidAuctionUpgradeTest.releases()).contains(Release.VERSION);
        assertThat(MarketUpgradeTest.releases()).contains(Release.VERSION);
    }
}
