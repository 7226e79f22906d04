package gavel.client.trader;

import static gavel.client.trader.PaperAuction.again;
import static gavel.client.trader.PaperAuction.book;
import static gavel.client.trader.PaperAuction.place;
import static gavel.client.trader.PaperAuction.replace;
import static gavel.client.trader.PaperAuction.wish;
import static gavel.client.trader.PaperAuction.withdraw;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.trader.PaperAuction.Machine;
import gavel.client.trader.PaperAuction.Way;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A listing is cancelled after its shard's cut, and validators still show a change that they refused as too late. */
class CarryingTest {
    private final PaperAuction auction = new PaperAuction();
    private final Machine main = auction.machine();

    static Stream<Request> changes() {
        return Stream.of(replace("north", 300), withdraw("north"), book(wish("north", 300, ""), wish("south", 60, "")));
    }

    @ParameterizedTest
    @MethodSource("changes")
    void onlyTheFolderThatHeardTheRefusalPlacesTheBidAgain(Request change) {
        main.send(place(wish("north", 100, ""), wish("south", 60, "")));
        main.send(Way.HELD, change);
        Machine restored = main.backup();
        auction.refuseAsLate(main);
        auction.postpone();

        for (Machine machine : List.of(auction.machine(), restored)) {
            assertThat(machine.mistakes(again()))
                    .singleElement()
                    .asString()
                    .contains("north line 1", "may have been refused");
        }
        assertThat(restored.mistakes(again(BidName.of("north"), BidName.of("south"))))
                .isEmpty();
        main.send(again());
        assertThat(auction.standing()).containsExactly("north 100", "south 60");
    }
}
