package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Keys, money and the check of funds. */
class AccountsTest extends Market {
    @Test
    void aPlannedChangeOfKeyAndAReadmissionApplyToLaterAuctionsOnly() throws IOException {
        open("keys");
        String key = json("account new-key").path("key").asText();
        ok("bid place north 20");
        ok("exchange change-key keys %s --planned", key);
        ok("exchange list %s --name keys-2 --close +1h", file("lots", LOTS));
        ok("bid place north 30 --line 2");
        ok("bid place north 30 --auction keys-2");
        ok("exchange suspend keys");
        ok("exchange readmit keys");
        ok("exchange list %s --name keys-3 --close +1h", file("lots", LOTS));
        assertThat(run("bid place north 40 --line 2 --auction keys-2").err()).contains("not admitted");
        ok("bid place north 30 --auction keys-3");
        ok("exchange cancel keys --reason Done");
        ok("exchange cancel keys-2 --reason Done");
        ok("exchange cancel keys-3 --reason Done");
    }

    @Test
    void pastItsAllowanceATraderIsToldSoAndCanStillWithdraw() throws IOException {
        open("allowed");
        Path one = file("one", "account,bids\nallowed,1\n");
        assertThat(ok("exchange allow %s", one)).contains("Set the allowances of 1 account");
        assertThat(ok("exchange allow %s", one)).contains("Already set");
        ok("bid place north 20");
        Ran second = run("bid place south 20 --deposit 2000");
        // Each of the other three validators may take one before it has counted the first: see ChangesTest.
        for (int taken = 1; second.exit() == 0 && taken <= 3; taken++) {
            second = run("bid place south %s --deposit 2000 --line %s", 20 - taken, 1 + taken);
        }
        assertThat(second.exit()).isNotZero();
        assertThat(second.out() + second.err()).contains("has used its allowance");
        ok("bid withdraw --file %s", file("north", "lot\nnorth\n"));

        assertThat(ok("exchange allow %s", file("huge", "account,bids\nallowed,900000000\n")))
                .contains("of each is kept");
        ok("bid place north 30");
        assertThat(run("exchange allow %s", file("twice", "account,bids\nallowed,1\nallowed,2\n"))
                        .err())
                .contains("two allowances");
        assertThat(run("exchange allow %s", file("nobody", "account,bids\nnobody,1\n"))
                        .err())
                .contains("nobody");
        assertThat(ok("exchange allow %s", file("none", "account,bids\nallowed,\n")))
                .contains("of 0 accounts");
        ok("exchange cancel allowed --reason Done");
    }

    @Test
    void deletingAnOldKeyLeavesTheNewOnes() throws IOException {
        enrol("tidy");
        String second = json("account new-key").path("key").asText();
        ok("exchange change-key tidy %s --planned", second);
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
                .contains("4 of 4 validators are ready", "A shard takes 9,000,000 entries", "holds_entries");
    }

    @Test
    void aWaitingPayoutHidesNoDepositFromTheCheckOfFunds() throws IOException {
        open("drain");
        ok("bid place south 20 --deposit 9000");
        ok("exchange pay-out %s --reference drain", file("drain", "account,amount\ndrain,9500\n"));
        assertThat(refused("bid place south 30 --deposit 2000 --line 2")).contains("the account has 1000.00 free");
        assertThat(json("account show").path("balance").path("held").asText()).isEqualTo("9000.00");
        Path bare = folder.resolve("drain-bare");
        ok("account create drain --dir %s --from-key %s", bare, folder.resolve("drain/key-1.json"));
        assertThat(refused("bid place north 30 --deposit 2000 --account %s", bare))
                .contains("the account has 1000.00 free");
        ok("exchange cancel drain --reason Done");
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
    void aBidLeavesTheFundsThatAPayoutAndALaterAuctionsBidNeed() throws IOException {
        enrol("paid");
        ok("exchange list %s --name paid-first --close +1h", file("lots", LOTS));
        ok("exchange pay-out %s --reference paid-half", file("half", "account,amount\npaid,5000"));
        ok("exchange list %s --name paid --close +2h", file("lots", LOTS));
        weather.with(Weather.Fault.HELD, () -> run("bid place south 20 --deposit 3000"));
        assertThat(refused("bid place north 20 --deposit 2001 --auction paid-first"))
                .contains("the account has 2000.00 free");
        ok("bid place north 20 --deposit 2000 --auction paid-first");
        ok("exchange cancel paid-first --reason Done");
        ok("exchange cancel paid --reason Done");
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
