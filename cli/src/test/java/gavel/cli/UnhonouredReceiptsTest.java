package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Bidding;
import gavel.client.Futures;
import gavel.client.trader.AccountFolder;
import gavel.protocol.Money;
import gavel.protocol.api.Answers;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Link;
import gavel.protocol.bid.Sealer;
import gavel.protocol.lane.Receipt;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A bid that was acknowledged with its deposit, and that the trader never changed, competes. */
class UnhonouredReceiptsTest {
    private final Instant close = Instant.now().plus(Duration.ofHours(2)).truncatedTo(ChronoUnit.SECONDS);

    @Test
    void aBidThatAFalseLinkVoidsIsNotListedAsAcknowledged(@TempDir Path folder) throws Exception {
        assertListedAsCharged(folder, (bidding, bidder) -> linkFalsely(bidding, bidder, bidding.sealer()::seal));
    }

    @Test
    @ExpectedToFail(value = "the account's key cannot read that link", withExceptions = AssertionError.class)
    void norIsAWriteOnlyOne(@TempDir Path folder) throws Exception {
        assertListedAsCharged(
                folder, (bidding, bidder) -> linkFalsely(bidding, bidder, bidding.sealer()::sealWriteOnly));
    }

    @Test
    void norIsAMemberOfASet(@TempDir Path folder) throws Exception {
        assertListedAsCharged(folder, (bidding, bidder) -> {
            Sealer.SealedSet set = bidding.sealer().sealSet(bid(bidding, bidder, 0), new SecureRandom());
            send(bidding, set.members());
            byte[] commit = set.commit().bytes();
            commit[Entries.SIGNATURE_AT - 1] ^= 1;
            send(bidding, bidding.sealer().sign(commit, List.of(bidder)));
        });
    }

    @Test
    @ExpectedToFail(value = "a credit limit includes what later auctions hold", withExceptions = AssertionError.class)
    void aChargeUnderACreditLimitDoesNotTakeALaterAuctionsDeposit(@TempDir Path folder) throws Exception {
        try (Venue venue = new Venue(folder)) {
            Player player = new Player(venue, "hydro", 600, close);
            Path other = player.bareKey(player.home);
            venue.ok(
                    "exchange",
                    "list",
                    venue.file("lot,reserve\nwest,1"),
                    "--name",
                    "early",
                    "--close",
                    close.minus(Duration.ofHours(1)),
                    "--collateral",
                    "limit");
            player.run(other, Set.of(Weather.Fault.HELD), List.of("bid", "place", "west", "400", "--auction", "early"));
            player.run(player.home, "bid place north 100");
            player.deliver(1);

            player.closeAll();
            assertThat(Venue.json(player.run(player.home, "bid list --json").out())
                            .findValuesAsText("status"))
                    .containsExactly("won");
        }
    }

    private void assertListedAsCharged(Path folder, BiConsumer<Bidding, Sealer.Bidder> program) throws Exception {
        try (Venue venue = new Venue(folder)) {
            Player player = new Player(venue, "hydro", 10_000, close);
            // The first bid waits until the validators take entries.
            player.run(player.home, "bid place east 100");
            program.accept(
                    venue.client()
                            .bidding(player.auction().id(), player.auction().closeNs(), 0),
                    new Sealer.Bidder(AccountFolder.open(player.home).keys().getFirst(), 0));

            List<String> listed = Player.listed(player.run(player.home, "bid list --json"), "state", "acknowledged");
            // A write-only bid is listed without its amount.
            assertThat(player.charged())
                    .containsExactlyInAnyOrderElementsOf(listed.stream()
                            .map(bid -> bid.replace("south ?", "south 100"))
                            .toList());
        }
    }

    private static void linkFalsely(
            Bidding bidding, Sealer.Bidder bidder, BiFunction<List<Sealer.Value>, SecureRandom, Entries> seal) {
        Receipt north = send(bidding, seal.apply(bid(bidding, bidder, 0), new SecureRandom()));
        byte[] south = seal.apply(bid(bidding, bidder, 1), new SecureRandom()).bytes();
        ByteBuffer.wrap(south)
                .putLong(Entries.LINK_AT, Link.position(north.rank().lane(), north.place()));
        send(bidding, bidding.sealer().sign(south, List.of(bidder)));
    }

    private static List<Sealer.Value> bid(Bidding bidding, Sealer.Bidder bidder, int lot) {
        return List.of(Sealer.Value.bid(
                bidder,
                lot,
                Line.FIRST,
                Futures.await(bidding.revision()),
                Entries.NO_MARK,
                new Money(10_000),
                new Money(50_000)));
    }

    /** To one validator, since a copy in a second lane would open by itself. */
    private static Receipt send(Bidding bidding, Entries entry) {
        Answers answers = Futures.await(bidding.post(1, entry));
        return answers.receipt((Answers.Acknowledged) answers.answers().getFirst());
    }
}
