package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import gavel.client.Futures;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Bids that were given in confidence are not published after a postponement. */
class DisclosureTest extends Market {
    @Test
    void theLibraryListsNoPublicAuctionInThePlaceOfAConfidentialOne() throws IOException {
        Listing open = cancelConfidential("quiet");
        AuctionInfo cancelled = auction();
        assertThatIllegalArgumentException()
                .isThrownBy(() -> withCluster(client -> Futures.await(
                        client.exchange(cluster.folder().exchange()).list(open, List.of(Money.ZERO)))))
                .withMessageContaining("was listed as confidential");
        assertThat(auction()).isEqualTo(cancelled);
    }

    /** Returns a public listing of the same name. */
    private Listing cancelConfidential(String both) throws IOException {
        enrol(both);
        ok("exchange list %s --name %s --close +1h --disclosure confidential", file("lots", LOTS), name);
        ok("bid place north 150");
        ok("exchange cancel %s --reason Fog", name);
        return new Listing(name, auction().closeNs() + 1, List.of(Listing.Lot.named("north")));
    }
}
