package gavel.client.trader;

import static gavel.client.trader.PaperAuction.again;
import static gavel.client.trader.PaperAuction.money;
import static gavel.client.trader.PaperAuction.place;
import static gavel.client.trader.PaperAuction.replace;
import static gavel.client.trader.PaperAuction.step;
import static gavel.client.trader.PaperAuction.wish;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.client.trader.PaperAuction.Machine;
import gavel.client.trader.PaperAuction.Way;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.market.Collateral;
import gavel.protocol.market.Disclosure;
import gavel.protocol.market.MarketRules;
import gavel.protocol.market.Ties;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What validators are sent does not change with the amounts, and a write-only amount stays so. */
class BlindToAmountsTest {
    private interface Day {
        void play(PaperAuction auction, Machine main, long secret);
    }

    private static final MarketRules LIMIT = new MarketRules(Ties.EARLIEST, Collateral.LIMIT, Disclosure.PUBLIC);

    private final PaperAuction auction = new PaperAuction();
    private final Machine main = auction.machine();

    @Test
    void anUnconfirmedChangeIsCarriedOverWhateverTheNewStandardDeposit() {
        assertAlike(250, 350, (paper, desk, secret) -> {
            desk.send(place("south", 100));
            desk.send(Way.UNSENT, replace("south", secret));
            paper.postpone(300, "south");
            desk.send(again());
            assertThat(paper.standing()).containsExactly("south " + secret);
        });
    }

    @Test
    void oneAmountOutsideItsRangeStopsAllThatWait() {
        main.send(place(wish("north", 450, ""), wish("south", 100, "")), Slip.Kind.RANGE);
        auction.postpone();
        assertThatThrownBy(() -> main.send(again()))
                .isInstanceOf(NothingSent.class)
                .hasMessageContaining("lot north: 450.00 is outside");
        main.send(again(BidName.of("north")));
        assertThat(auction.standing()).containsExactly("south 100");
        main.send(again(), Slip.Kind.RANGE);
        assertThat(auction.standing()).containsExactly("north 450", "south 100");
    }

    @Test
    void replacementsGoInTheSameOrderWhicheverIsUnchanged() {
        assertAlike(100, 101, (_, desk, secret) -> {
            desk.send(place(wish("south", 100, ""), wish("east", 100, "")));
            desk.send(new Request.Replace(List.of(
                    new Repricing(BidName.of("south"), money(secret), Optional.empty()),
                    new Repricing(BidName.of("east"), money(90), Optional.empty()))));
        });
    }

    @Test
    void aBookUsesTheSameLinesWhicheverStepIsUnchanged() {
        for (long unchanged : List.of(40L, 30L, 20L)) {
            assertAlike(unchanged, 35, (_, desk, secret) -> {
                desk.send(book(40, 30, 20));
                desk.send(book(41, secret));
            });
        }
    }

    @Test
    void theOrderOfDepositsDoesNotShowWhichRowIsCheapest() {
        for (long secret = 11; secret < 20; secret++) {
            assertAlike(
                    10,
                    secret,
                    (_, desk, from) -> desk.send(new Request.Place(LongStream.range(0, 12)
                            .mapToObj(row -> Wish.of("south", money(from + row), Optional.of(money(200 + row % 2)), ""))
                            .toList())));
        }
    }

    @Test
    void onlyARiseStopsForAnExposureThatIsNotKnown() {
        auction.market = LIMIT;
        auction.postpone();
        main.send(place("south", 100));
        Setting known = main.setting(Way.CONFIRMED);
        Setting unknown = new Setting(
                known.view(),
                known.terms(),
                known.secrets(),
                known.deposit(),
                known.funds(),
                known.timing(),
                Optional.empty(),
                Optional.of("it lacks a key"));

        assertThat(Planner.plan(unknown, replace("south", 99), Consent.NONE).isClean())
                .isTrue();
        Planner.Planned rise = Planner.plan(unknown, replace("south", 101), Consent.NONE);
        assertThat(rise.unallowed()).hasSize(1);
    }

    @Test
    void lineOneDoesNotShowTheCheapestRow() {
        assertAlike(10, 30, (_, desk, secret) -> desk.send(place("south", secret, 20)));
        assertAlike(
                10,
                30,
                (_, desk, secret) -> desk.send(
                        place(Wish.of("south", money(secret), Optional.of(money(300)), ""), wish("south", 20, ""))));
    }

    @Test
    void aWriteOnlyBidStaysSoWhenAnOrdinaryProcessPlacesItAgain() {
        main.send(place("east", 70));
        main.writeOnly = true;
        main.send(place("south", 100));
        main.writeOnly = false;
        for (int postponements = 0; postponements < 2; postponements++) {
            auction.postpone();
            main.send(again());
            assertThat(auction.machine().list()).containsExactly("east 70 acknowledged", "south ? acknowledged");
        }
    }

    private static Request book(long... euros) {
        return new Request.Book(
                LongStream.of(euros).mapToObj(it -> wish("south", it, "")).toList());
    }

    @Test
    void aNamedStepsLineAndMarkDoNotShowWhetherItsPriceRecurs() {
        assertAlike(30, 31, (paper, desk, secret) -> {
            desk.send(place(step(30, "base"), step(20, "")));
            paper.postpone();
            desk.send(place(step(secret, "base"), step(secret - 10, "")));
        });
    }

    @Test
    void norDoesANewBidShowThatItHasAVoidOnesPrice() {
        assertAlike(100, 101, (paper, desk, secret) -> {
            desk.send(place("south", 100));
            paper.postpone(500, "north");
            paper.postpone();
            desk.send(place("south", secret));
        });
    }

    @Test
    void aBookThatIsSortedByPriceDoesNotShowWhichNamedStepIsDearer() {
        assertAlike(
                10,
                30,
                (_, desk, secret) -> desk.send(new Request.Book(Stream.of(step(secret, "a"), step(20, "b"))
                        .sorted(Comparator.comparing(Wish::amount))
                        .toList())));
    }

    /** Both days have one key, so the lines and marks themselves must be equal. */
    private static void assertAlike(long one, long other, Day day) {
        SigningKey key = new PaperAuction().key;
        assertThat(headers(day, key, one)).isNotEmpty().isEqualTo(headers(day, key, other));
    }

    /** In the order of arrival. */
    private static List<String> headers(Day day, SigningKey key, long secret) {
        PaperAuction paper = new PaperAuction();
        paper.key = key;
        day.play(paper, paper.machine(), secret);
        return paper.machine().setting(Way.CONFIRMED).view().listings().stream()
                .flatMap(listing -> listing.all().stream())
                .map(word -> "%s, mark %x, deposit %s, revision %d, %s"
                        .formatted(word.id, word.sealedMark, word.deposit, word.precedence.revision(), word.scope()))
                .toList();
    }
}
