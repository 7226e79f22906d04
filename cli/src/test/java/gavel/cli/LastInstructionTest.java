package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.client.Fate;
import gavel.client.Futures;
import gavel.client.Times;
import gavel.client.former.AccountFolder;
import gavel.client.former.Bids;
import gavel.client.former.OwnBid;
import gavel.client.former.Trader;
import gavel.client.trader.Progress;
import gavel.client.trader.Wish;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Change;
import gavel.protocol.bid.Entries;
import gavel.wire.Digest;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Changes that follow a change which never arrived, or arrives late. */
class LastInstructionTest extends Market {
    private static final Money DEPOSIT = new Money(50_000);

    @Test
    void theLatestChangeStandsWhetherOrNotAnEarlierOneArrives() throws IOException {
        enrol("last");
        String lots = "lot;reserve;deposit\nlost;1;500\nlate;1;500\ngone;1;500\nold;1;500\nback;1;500\n";
        ok("exchange list %s --name last --close +20s", file("lots", lots));
        long dated = Change.revisionAt(Times.nowNs());
        unsentReplacement("lost", 0, 1);
        ok("bid replace lost 90");
        Entries late = unsentReplacement("late", 1, dated);
        ok("bid replace late 90");
        Entries gone = unsentReplacement("gone", 2, dated);
        ok("bid withdraw gone");
        Entries withoutRevision = unsentReplacement("old", 3, 0);
        ok("bid replace old 90");
        Entries back = unsentReplacement("back", 4, dated);
        ok("bid replace back 190");
        assertThat(withBids(Bids::stored)).noneMatch(bid -> bid.state() == OwnBid.State.UNCONFIRMED);

        AuctionInfo auction = auction();
        withCluster(client -> Futures.await(Futures.all(client.bidding(auction.id(), auction.closeNs(), 0)
                        .send(Entries.concat(List.of(late, gone, back))))))
                .forEach(fate -> assertThat(fate.rank()).isPresent());
        Fate unrevised = withCluster(client -> Futures.await(client.bidding(auction.id(), auction.closeNs(), 0)
                .send(withoutRevision)
                .getFirst()));
        assertThat(unrevised).isEqualTo(new Fate.Unknown(Reason.TOO_MANY_BIDS));
        ok("auction results --wait");
        assertThat(json("account winnings").findValuesAsText("price"))
                .containsExactly("90.00", "90.00", "90.00", "190.00");
    }

    @Test
    void aChangeThatWasHeldUpDoesNotOverrideOneGivenAfterIt() throws IOException {
        open("slow");
        ok("bid send %s", file("two", "lot,amount,deposit\nnorth,100,\nsouth,100,500\n"));
        InstantSource earlier = InstantSource.fixed(Instant.now());
        ok("bid withdraw north");
        ok("bid replace south 100");
        withCluster(client -> {
            Bids heldUp = new Trader(client, AccountFolder.open(folder.resolve(name)), earlier).bids(auction());
            assertThat(List.of("north", "south"))
                    .map(lot -> heldUp.replace(lot, new Money(19_000), Optional.empty(), false))
                    .map(OwnBid::describe)
                    .containsExactly("withdrawn", "replaced");
            return assertThatThrownBy(() -> heldUp.withdraw("south")).hasMessageContaining("not withdrawn");
        });
        assertThat(json("bid list").findValuesAsText("state")).containsExactly("withdrawn", "acknowledged");
        ok("exchange cancel slow --reason Done");
    }

    @Test
    void aChangeInDoubtShowsOnItsBidUntilItIsSentAgain() throws IOException {
        open("doubt");
        unsentReplacement("north", 0, 1);
        OwnBid bid = withBids(Bids::stored).getFirst();
        assertThat(bid.pending()).contains(OwnBid.Change.REPLACEMENT);
        assertThat(bid.rank()).isPresent();
        assertThat(ok("bid list")).contains("1 acknowledged, replacement pending");
        assertThat(this.<List<OwnBid>>withBids(bids -> {
                    bids.resend(Progress.NONE);
                    return bids.stored();
                }))
                .extracting(OwnBid::describe)
                .containsExactly("replaced", "acknowledged");
        storeAsRefused("bid replace north 120");
        assertThat(withBids(Bids::stored).get(1).changeRefusal()).isPresent();
        ok("exchange cancel doubt --reason Done");
    }

    @Test
    void itIsSentAgainThoughThisMachinesClockHasPassedTheClose() throws IOException {
        open("fast");
        unsentReplacement("north", 0, 1);
        AuctionInfo real = auction();
        long passedNs = Times.nowNs() - Duration.ofMinutes(1).toNanos();
        AuctionInfo seen = new AuctionInfo(real.id(), name, passedNs, real.lots(), real.stage(), real.reason());
        List<OwnBid> after = withCluster(client -> {
            Bids bids = new Trader(client, AccountFolder.open(folder.resolve(name))).bids(seen);
            bids.resend(Progress.NONE);
            return bids.stored();
        });
        assertThat(after).extracting(OwnBid::describe).containsExactly("replaced", "acknowledged");
        ok("exchange cancel fast --reason Done");
    }

    @Test
    void aRefusedBidThatArrivesAfterAllDoesNotStandBesideTheNextOnItsLot() throws IOException {
        enrol("liar");
        ok("exchange list %s --name liar --close +20s", file("lots", LOTS));
        storeAsRefused("bid place north 310 --reference typo");
        ok("bid place north 130 --reference meant");
        assertThat(refused("bid withdraw typo")).contains("no bid has");
        assertThat(refused("bid place north 310 --reference typo")).contains("you already bid 130.00");
        ok("bid replace meant 130");
        ok("auction results --wait");
        assertThat(json("account winnings").findValuesAsText("price")).containsExactly("130.00");
        assertThat(json("bid list").findValuesAsText("status")).containsExactly("withdrawn", "won");
    }

    @Test
    void aChangeOverridesAChainOfOldReplacementsThatTheFolderLacks() throws IOException {
        enrol("chain");
        String lots = "lot;reserve;deposit\nlower;1;500\ngone;1;500\nlong;1;500\n";
        ok("exchange list %s --name chain --close +25s", file("lots", lots));
        chainElsewhere("lower", 0, 2);
        ok("bid replace lower 90");
        chainElsewhere("gone", 1, 2);
        ok("bid withdraw gone");
        chainElsewhere("long", 2, 3);
        ok("bid replace long 120");
        ok("bid replace long 80");
        ok("auction results --wait");
        assertThat(json("account winnings").findValuesAsText("price")).containsExactly("90.00", "80.00");
    }

    /** Bids 190, and has the cluster take replacements at 150 as another copy of the folder sealed them in 1.2.0. */
    private void chainElsewhere(String lot, int position, int links) throws IOException {
        Digest link = Digest.fromHex(
                json("bid place %s 190 --force", lot).path("slot").asText());
        AuctionInfo auction = auction();
        for (int i = 0; i < links; i++) {
            Wish wish = Wish.of(lot, new Money(15_000), Optional.of(DEPOSIT), "");
            Entries entry = storeUnsent(wish, position, Optional.of(new Change(link, 0)));
            loseTheLastAnswer();
            withCluster(client -> Futures.await(client.bidding(auction.id(), auction.closeNs(), 0)
                    .send(entry)
                    .getFirst()));
            link = entry.slot(auction.id(), 0, 0);
        }
    }

    /** Bids 190, and leaves a replacement at 150 as a crash just after sealing would. */
    private Entries unsentReplacement(String lot, int position, long revision) throws IOException {
        Digest original =
                Digest.fromHex(json("bid place %s 190", lot).path("slot").asText());
        Wish wish = Wish.of(lot, new Money(15_000), Optional.of(DEPOSIT), "");
        return storeUnsent(wish, position, Optional.of(new Change(original, revision)));
    }
}
