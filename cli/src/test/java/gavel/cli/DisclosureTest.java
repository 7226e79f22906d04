package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import gavel.client.Futures;
import gavel.client.Unchecked;
import gavel.client.trader.Bids;
import gavel.client.trader.Progress;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.ledger.Outcome;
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
                        client.exchange(cluster.folder().exchange()).list(open, List.of(Money.ZERO, Money.ZERO)))))
                .withMessageContaining("was listed as confidential");
        assertThat(auction()).isEqualTo(cancelled);
    }

    @Test
    void norDoesATraderCarryItsBidsIntoOne() throws IOException {
        Listing open = cancelConfidential("tricked");
        assertThat(run("bid replace north 160").exit()).isNotEqualTo(Exit.BAD_INPUT.code());
        Outcome listed =
                withCluster(client -> Unchecked.list(client, cluster.folder().exchange(), open));
        assertThat(listed).isInstanceOf(Outcome.Listed.class);

        Ran again = run("bid again");
        withBids(bids -> {
            bids.resend(Progress.NONE);
            return bids;
        });
        assertThat(json("account show").findPath("held").asText()).isEqualTo("0.00");
        assertThat(again.exit()).isNotZero();
        assertThat(again.out() + again.err()).contains("given in a confidential listing");
        assertThat(ok("bid place north 160")).contains("acknowledged");
    }

    /** Returns a public listing of the same name. */
    private Listing cancelConfidential(String both) throws IOException {
        enrol(both);
        ok("exchange list %s --name %s --close +1h --disclosure confidential", file("lots", LOTS), name);
        ok("bid place north 150");
        ok("exchange cancel %s --reason Fog", name);
        return new Listing(
                name, auction().closeNs() + 1, withBids(Bids::listing).lots());
    }
}
