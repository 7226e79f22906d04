package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Fate;
import gavel.client.Futures;
import gavel.client.Views;
import gavel.client.former.AccountFolder;
import gavel.client.trader.Wish;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.bid.Entries;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Keys, money and the check of funds. */
class AccountsTest extends Market {
    private static final Wish LARGE = Wish.of("south", new Money(2_000), Optional.of(new Money(900_000)), "");

    @Test
    void aNewKeyAndASuspensionApplyToLaterAuctionsOnly() throws IOException {
        open("keys");
        String key = json("account new-key").path("key").asText();
        ok("bid place north 20");
        ok("exchange change-key keys %s", key);
        ok("exchange list %s --name keys-2 --close +1h", file("lots", LOTS));
        ok("exchange suspend keys");
        ok("exchange list %s --name keys-3 --close +1h", file("lots", LOTS));
        ok("bid place north 30 --further");
        ok("bid place north 30 --auction keys-2");
        assertThat(run("bid place north 30 --auction keys-3").err()).contains("suspended");
        ok("exchange cancel keys-2 --reason Done");
        ok("exchange cancel keys-3 --reason Done");
    }

    @Test
    void deletingAnOldKeyLeavesTheNewOnes() throws IOException {
        enrol("tidy");
        String second = json("account new-key").path("key").asText();
        ok("exchange change-key tidy %s", second);
        Files.delete(folder.resolve("tidy/key-1.json"));
        assertThat(json("account new-key").path("key").asText()).isNotEqualTo(second);
        ok("account show");
    }

    @Test
    void moneyMovesOnceForTheSameRowsInAnyOrder() throws IOException {
        enrol("money");
        ok("exchange credit %s --reference in", file("first", "account,amount\nmoney,1\nmoney,2\n"));
        assertThat(ok("exchange credit %s --reference in", file("second", "amount;account\n2,00;money\n1;money\n")))
                .contains("Nothing changed");
        ok("exchange pay-out %s --reference out", file("payout", "account,amount\nmoney,3000\n"));
        assertThat(run("exchange pay-out %s --reference greedy", file("greedy", "account,amount\nmoney,9000\n"))
                        .err())
                .contains("more than the account has free");
        assertThat(ok("exchange accounts --csv")).contains("\nmoney,7003.00,");
        assertThat(ok("exchange ready"))
                .contains("4 of 4 validators are ready", "A shard takes 3,600,000 entries", "holds_entries");
    }

    @Test
    void aWaitingPayoutHidesNoDepositFromTheCheckOfFunds() throws IOException, InterruptedException {
        open("drain");
        ok("bid place south 20 --deposit 9000");
        ok("exchange pay-out %s --reference drain", file("drain", "account,amount\ndrain,9500\n"));
        assertThat(refused("bid place south 30 --deposit 2000")).contains("the account has 1000.00 free");
        // Each validator counts in its own time, and the next command may ask any two.
        SigningKey key = AccountFolder.open(folder.resolve(name)).keys().getFirst();
        Money deposit = new Money(900_000);
        assertThat(Market.<List<Money>>onceCurrent(
                        () -> withCluster(client -> Views.held(client, name, key)),
                        held -> held.contains(Money.ZERO)
                                && Set.of(Money.ZERO, deposit).containsAll(held)))
                .containsOnly(deposit);
        assertThat(json("account show").path("balance").path("held").asText()).isEqualTo("9000.00");
        // Without the account's own record of the bid, only the validators' count can stop the next.
        deleteFromStore(_ -> true);
        assertThat(json("bid list")).singleElement().matches(bid -> !bid.has("amount"));
        assertThat(refused("bid place south 30 --deposit 2000")).contains("the account has 1000.00 free");
        ok("exchange cancel drain --reason Done");
    }

    @Test
    void anUnconfirmedBidKeepsItsFundsFromTheNext() throws IOException {
        open("spend");
        storeUnsent(LARGE, 1, Optional.empty());
        assertThat(refused("bid place south 30 --deposit 2000")).contains("the account has 1000.00 free");
        ok("bid replace south 20 --deposit 9500");
        ok("exchange cancel spend --reason Done");
    }

    @Test
    void bidsSentToTwoAuctionsAtOnceCannotSpendTheSameFunds() throws IOException {
        open("race");
        ok("exchange list %s --name race-2 --close +1h", file("lots", LOTS));
        Path bids = file("four", "lot,amount,deposit\n" + "south,150,2000\n".repeat(4));
        List<Ran> ran = Stream.of("race", "race-2")
                .map(auction -> CompletableFuture.supplyAsync(() -> run("bid send %s --auction %s", bids, auction)))
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .toList();
        assertThat(ran).extracting(Ran::exit).containsExactlyInAnyOrder(Exit.OK.code(), Exit.BAD_INPUT.code());
        assertThat(ran).anyMatch(it -> it.err().contains("come to 8000.00, and the account has 2000.00 free"));
        ok("exchange cancel %s --reason Done", ran.getFirst().exit() == 0 ? "race" : "race-2");
        String other = ran.getFirst().exit() == 0 ? "race-2" : "race";
        ok("bid send %s --auction %s", bids, other);
        ok("exchange cancel %s --reason Done", other);
    }

    @Test
    void aBidThatNoValidatorHasSeenKeepsItsFundsFromAnotherAuction() throws IOException {
        open("unseen");
        ok("exchange list %s --name unseen-2 --close +1h", file("lots", LOTS));
        storeUnsent(LARGE, 1, Optional.empty());
        assertThat(refused("bid place south 30 --deposit 2000 --auction unseen-2"))
                .contains("the account has 1000.00 free");
        ok("exchange cancel unseen --reason Done");
        ok("exchange cancel unseen-2 --reason Done");
    }

    @Test
    void aBidThatValidatorsTurnAwayForFundsStaysInDoubtUntilItIsTakenOrWithdrawn() throws Exception {
        open("kept");
        ok("bid place north 20 --deposit 2000");
        CountedDeposits.await(
                cluster.folder().cluster(),
                name,
                AccountFolder.open(folder.resolve(name)).keys().getFirst());
        Entries kept = storeUnsent(LARGE, 1, Optional.empty());
        Ran turnedAway = run("bid place south 20 --deposit 9000");
        assertThat(turnedAway.exit()).as(turnedAway.toString()).isEqualTo(Exit.UNAVAILABLE.code());
        assertThat(ok("bid list")).contains("unconfirmed, not taken so far: the deposit is more than");

        // A validator kept a copy, and delivers it once the funds are there.
        ok("exchange credit %s --reference kept-more", file("more", "account,amount\nkept,5000"));
        AuctionInfo auction = auction();
        Fate late = withCluster(client -> Futures.await(
                client.bidding(auction.id(), auction.closeNs(), 0).send(kept).getFirst()));
        assertThat(late.rank()).isPresent();
        ok("bid withdraw south");
        assertThat(json("account show").path("balance").path("held").asText()).isEqualTo("2000.00");
        ok("exchange cancel kept --reason Done");
    }

    @Test
    void aBidLeavesTheFundsThatAPayoutAndALaterAuctionsBidNeed() throws IOException {
        enrol("paid");
        ok("exchange list %s --name paid-first --close +1h", file("lots", LOTS));
        ok("exchange pay-out %s --reference paid-half", file("half", "account,amount\npaid,5000"));
        ok("exchange list %s --name paid --close +2h", file("lots", LOTS));
        storeUnsent(Wish.of("south", new Money(2_000), Optional.of(new Money(300_000)), ""), 1, Optional.empty());
        assertThat(refused("bid place north 20 --deposit 2001 --auction paid-first"))
                .contains("the account has 2000.00 free");
        ok("bid place north 20 --deposit 2000 --auction paid-first");
        ok("exchange cancel paid-first --reason Done");
        ok("exchange cancel paid --reason Done");
    }

    @Test
    void aRefusedBidIsRetriedOnlyIfItIsFunded() throws IOException {
        open("retry");
        Entries refused = storeUnsent(LARGE, 1, Optional.empty());
        storeRefusal(storeFile(2), refused.slot(auction().id(), 0, 0));
        ok("bid place north 20 --deposit 2000");
        assertThat(refused("bid place south 20 --deposit 9000")).contains("9000.00, and the account has 8000.00 free");
        ok("exchange cancel retry --reason Done");
    }

    @Test
    void aReplacementKeepsItsDepositWhenTheFlatOneChanges() throws IOException {
        open("flat");
        String row = "account,key,deposit\nflat,"
                + json("account create flat --dir %s", folder.resolve(name))
                        .path("key")
                        .asText();
        ok("exchange enrol %s", file("flat", row + ",100"));
        ok("bid place south 20");
        ok("exchange enrol %s", file("flat", row + ",900"));
        assertThat(ok("bid replace south 30")).contains("deposit 100.00");
        ok("exchange cancel flat --reason Done");
    }
}
