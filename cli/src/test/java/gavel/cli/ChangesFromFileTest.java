package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.former.OwnBid;
import gavel.client.trader.Progress;
import gavel.client.trader.Wish;
import gavel.protocol.Money;
import gavel.wire.Digest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Many changes at once: from a file, and from many threads. */
class ChangesFromFileTest extends Market {
    @Test
    void aFileRepricesAndWithdrawsOnceHoweverOftenItIsGiven() throws IOException {
        enrol("file");
        ok("exchange list %s --name file --close +25s", file("lots", LOTS));
        ok("bid send %s", file("bids", "lot,amount,deposit,reference\nnorth,300,,\nnorth,310,,b\nsouth,500,900,c\n"));
        Path prices = file("prices", "Lot;Amount;Reference\nnorth;120,50;\nnorth;110;b\nsouth;200;\n");
        List<String> slots = json("bid replace --file %s", prices).findValuesAsText("slot");
        loseTheLastAnswer();
        assertThat(json("bid replace --file %s", prices).findValuesAsText("slot"))
                .isEqualTo(slots);
        Path gone = file("gone", "lot\nsouth\n");
        assertThat(ok("bid withdraw --file %s", gone)).contains("1 of 1 bid withdrawn");
        assertThat(ok("bid withdraw --file %s", gone)).contains("1 of 1 bid withdrawn");
        assertThat(json("bid list")).hasSize(6);
        ok("auction results --wait");
        assertThat(json("account winnings").findValuesAsText("price")).containsExactly("120.50");
    }

    @Test
    void aFileWithAMistakeChangesNothing() throws IOException {
        open("slip");
        ok("bid send %s", file("bids", "lot,amount,deposit,reference\nnorth,30,,a\nnorth,31,,b\nsouth,5,9,c\n"));
        assertThat(refused(
                        "bid replace --file %s",
                        file("names", "lot,amount,reference\nsouth,6,c\nsouth,7,\nsouth,8,a\nnorth,20,\n")))
                .contains("row 3: ", "named twice, first in row 2", "row 4: no bid has", "row 5: 2 bids answer to");
        assertThat(refused(
                        "bid replace --file %s",
                        file("sums", "lot,amount,deposit,reference\nnorth,450,,a\nnorth,32,,b\nsouth,6,9500,c\n")))
                .contains("row 2, column amount: 450.00 is outside", "8991.00 free");
        assertThat(refused("bid withdraw --file %s", file("gone", "lot,reference\nnorth,a\nnorth,z\n")))
                .contains("row 3: no bid has");
        assertThat(refused("bid withdraw --file %s", file("gone", "# Withdrawals\nnorth\nlot\nsouth\n")))
                .contains("row 2: it is above the header")
                .doesNotContain("row 1");
        assertThat(refused("bid withdraw a --file %s", file("gone", "lot\nsouth\n")))
                .contains("either");
        assertThat(json("bid list").findValuesAsText("state")).hasSize(3).containsOnly("acknowledged");
        ok("exchange cancel slip --reason Done");
    }

    @Test
    void threadsShareWritesAndNeitherOverspendNorLeaveTwoAmountsStanding() throws IOException {
        open("crowd");
        Path credit = file("credit", "account,amount\ncrowd,10000\n");
        List<OwnBid> replacements = withBids(bids -> {
            List<Boolean> placed = together(30, i -> {
                Wish wish = Wish.of("north", new Money(2_000), Optional.empty(), "r" + i);
                try {
                    return bids.place(List.of(wish), FURTHER, Progress.NONE).repeats() == 0;
                } catch (IllegalArgumentException e) {
                    assertThat(e).hasMessageContaining("0.00 free");
                    return false;
                }
            });
            assertThat(placed).filteredOn(Boolean::booleanValue).hasSize(20);
            // With nothing free, validators refuse a change that a later one has overtaken.
            ok("exchange credit %s --reference crowd", credit);
            List<OwnBid> standing = bids.stored();
            return together(
                    200,
                    i -> bids.replace(standing.get(i % 20).reference(), new Money(3_000 + i), Optional.empty(), false));
        });
        // One that a later call overtakes is never sealed.
        List<String> sealed = replacements.stream()
                .map(OwnBid::slot)
                .filter(slot -> !slot.equals(Digest.ZERO))
                .map(Digest::toString)
                .toList();
        assertThat(replacements)
                .allMatch(bid -> !bid.slot().equals(Digest.ZERO) || bid.state() == OwnBid.State.REPLACED);
        assertThat(json("bid list").findValuesAsText("slot")).containsAll(sealed);
        assertThat(json("bid list").findValuesAsText("state"))
                .hasSize(20 + sealed.size())
                .containsOnly("acknowledged", "replaced")
                .filteredOn("acknowledged"::equals)
                .hasSize(20);
        List<OwnBid> after = withBids(bids -> bids.stored());
        assertThat(after)
                .filteredOn(bid -> bid.state() == OwnBid.State.ACKNOWLEDGED)
                .allMatch(bid -> bid.amount().cents() >= 3_000);
        assertThat(storeFiles()).isLessThan(2 * (20 + sealed.size()));
        ok("exchange cancel crowd --reason Done");
    }

    @Test
    void aRunningProgramSpendsACreditAtOnce() throws IOException {
        enrol("topped");
        ok("exchange list %s --name topped --close +100s", file("lots", LOTS));
        Path credit = file("credit", "account,amount\ntopped,10000\n");
        OwnBid second = withBids(bids -> {
            Money amount = new Money(100);
            Optional<Money> deposit = Optional.of(new Money(900_000));
            bids.place(List.of(Wish.of("south", amount, deposit, "a")), false, Progress.NONE);
            ok("exchange credit %s --reference more", credit);
            return bids.place(List.of(Wish.of("south", amount, deposit, "b")), FURTHER, Progress.NONE)
                    .bids()
                    .getFirst();
        });
        assertThat(second.describe()).isEqualTo("acknowledged");
        ok("exchange cancel topped --reason Done");
    }

    private static <T> List<T> together(int threads, IntFunction<T> work) {
        return IntStream.range(0, threads)
                .mapToObj(i -> CompletableFuture.supplyAsync(() -> work.apply(i), Thread::startVirtualThread))
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .toList();
    }
}
