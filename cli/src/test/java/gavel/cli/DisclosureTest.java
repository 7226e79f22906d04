package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.catchThrowable;

import gavel.client.Futures;
import gavel.client.Unchecked;
import gavel.client.trader.BidName;
import gavel.client.trader.Bids;
import gavel.client.trader.Consent;
import gavel.client.trader.Outcome.Conclusion;
import gavel.client.trader.Progress;
import gavel.client.trader.Repricing;
import gavel.client.trader.Request;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.ledger.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(strings = {"public", "earlier"})
    void aNewAmountDoesNotFollowItsBidToAListingThatIs(String how) throws IOException {
        Listing open = cancelConfidential(how);
        Listing next = how.equals("public")
                ? open
                : new Listing(
                        name, auction().closeNs() - 1, withBids(Bids::listing).market(), open.lots());

        var _ = withBids(cancelled -> {
            var _ = withCluster(
                    client -> Unchecked.list(client, cluster.folder().exchange(), next));
            return Optional.ofNullable(
                    catchThrowable(() -> cancelled.replace("north", new Money(16_000), Optional.empty(), false)));
        });

        assertThat(auction().closeNs()).isEqualTo(next.closeNs());
        assertThat(json("account show").findPath("held").asText()).isEqualTo("0.00");
        assertThat(refused("bid replace north 160")).contains("gavel bid place");
        assertThat(ok("bid place north 160")).contains("acknowledged");
    }

    @Test
    void aChangeThatMeetsAnEarlierCloseIsRefusedAndItsRepeatDoesNotLandThere() throws IOException {
        open("overtaken");
        ok("bid place north 150");
        Path lots = file("lots", LOTS);
        AtomicBoolean postponed = new AtomicBoolean();
        Request change =
                new Request.Replace(List.of(new Repricing(BidName.of("north"), new Money(16_000), Optional.empty())));

        var outcome = withBids(bids -> bids.send(change, Consent.NONE, (_, _) -> {
            if (!postponed.getAndSet(true)) {
                ok("exchange postpone %s --name %s --reason Fog --close +20m --earlier", lots, name);
            }
        }));

        assertThat(outcome.conclusion()).isEqualTo(Conclusion.NEEDS_ATTENTION);
        assertThat(refused("bid replace north 160")).contains("waits since the postponement");
        assertThat(json("account show").findPath("held").asText()).isEqualTo("0.00");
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
