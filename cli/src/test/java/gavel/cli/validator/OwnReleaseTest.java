package gavel.cli.validator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.node.Release;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class OwnReleaseTest {
    @Test
    @ExpectedToFail("A release's files are made last, once its formats are final")
    void thisReleaseHasLeftItsFilesForTheNext() throws IOException {
        assertThat(MidAuctionUpgradeTest.releases()).contains(Release.VERSION);
    }
}
