package gavel.node.port;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConnectionTableTest {
    private static final int MOST = 160;

    private record Socket(String address, int number) {}

    private final ConnectionTable<Socket> table = new ConnectionTable<>(MOST, Socket::address);
    private final List<Socket> closed = new ArrayList<>();
    private int made;

    @Test
    void theAddressWithTheMostStrangersGivesWay() {
        Socket idleElsewhere = connect("office");
        crowd("crowd", 10 * MOST);
        assertThat(closed).hasSize(9 * MOST + 1).doesNotContain(idleElsewhere);
    }

    @Test
    void tradersBehindTheCrowdsOwnAddressAreKeptByAProofOrAReceipt() {
        List<Socket> traders = crowd("shared", MOST / 2);
        for (Socket trader : traders) {
            if (trader.number() % 2 == 0) {
                table.proved(trader, trader.number());
            } else {
                table.gotReceipt(trader, trader.number());
            }
        }
        crowd("shared", 10 * MOST);
        assertThat(closed).doesNotContainAnyElementsOf(traders);
        assertThat(table.size()).isEqualTo(MOST);
    }

    @Test
    void anAccountKeepsItsNewestUpToTheCapAndCopiesOfItsBidsDoNotUseThatUp() {
        List<Socket> own = crowd("home", ConnectionTable.MOST_PER_ACCOUNT + 4);
        own.forEach(socket -> table.proved(socket, "anna"));
        crowd("home", MOST / 2).forEach(copier -> table.gotReceipt(copier, "anna"));
        crowd("home", 2 * MOST);
        assertThat(own.stream().filter(closed::contains)).containsExactlyElementsOf(own.subList(0, 4));
        assertThat(table.known()).isEqualTo(2 * ConnectionTable.MOST_PER_ACCOUNT);
    }

    @Test
    void accountsThatFillTheTableLeaveANewcomerTimeAndThenItsPlace() {
        crowd("greedy", MOST).forEach(socket -> table.proved(socket, socket.number() % 10));
        Socket newcomer = connect("greedy");
        crowd("greedy", MOST / 8);
        table.proved(newcomer, "newcomer");
        crowd("greedy", MOST).forEach(socket -> table.proved(socket, socket.number() % 10));
        crowd("greedy", MOST);
        assertThat(closed).doesNotContain(newcomer);
    }

    @Test
    void aHandshakeIsNotTheFirstToGoWhenIdleStrangersFillTheTable() {
        crowd("shared", MOST);
        Socket handshaking = accept("shared");
        crowd("shared", MOST);
        assertThat(closed).doesNotContain(handshaking);
    }

    @Test
    void aCrowdOfReadersThatIsTooLargeDisplacesOnlyItsLatecomers() {
        List<Socket> early = crowd("shared", MOST / 2);
        early.forEach(socket -> table.proved(socket, socket.number()));
        for (int i = 0; i < 10 * MOST; i++) {
            Socket reader = connect("shared");
            table.proved(reader, reader.number());
        }

        assertThat(closed).isNotEmpty().doesNotContainAnyElementsOf(early);
    }

    @Test
    void aBidderTakesAReadersPlaceAndNoReaderTakesItBack() {
        crowd("shared", MOST).forEach(reader -> table.proved(reader, reader.number()));
        Socket bidder = connect("shared");
        table.proved(bidder, "bidder");
        table.bids(bidder, "bidder");
        for (int i = 0; i < 10 * MOST; i++) {
            Socket reader = connect("shared");
            table.proved(reader, reader.number());
        }

        assertThat(closed).doesNotContain(bidder);
    }

    private List<Socket> crowd(String address, int count) {
        return IntStream.range(0, count).mapToObj(_ -> connect(address)).toList();
    }

    private Socket connect(String address) {
        Socket socket = accept(address);
        table.shookHands(socket);
        return socket;
    }

    private Socket accept(String address) {
        Socket socket = new Socket(address, made++);
        table.accepted(socket).ifPresent(closed::add);
        return socket;
    }
}
