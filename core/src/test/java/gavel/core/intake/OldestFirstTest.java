package gavel.core.intake;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.receipt.ClientRequest;
import gavel.core.room.Source;
import gavel.protocol.bid.Entries;
import gavel.wire.Digest;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OldestFirstTest {
    private static final int FIRST_TRADER = 1_000;

    private final OldestFirst queue = new OldestFirst();
    private long arrivals;

    @Test
    void anUnevenCrowdIsServedInOrderThoughItsBusiestSendsAnEighth() {
        Random random = new Random(1);
        while (arrivals < 30_000) {
            int account = (int) (3_000 * Math.pow(random.nextDouble(), 4));
            add(account, account);
        }
        List<Arrival> served = serve(30_000);
        for (int place = 0; place < served.size(); place++) {
            assertThat(Math.abs(served.get(place).arrivedNs() - place)).isLessThan(100);
        }
        assertThat(queue.size()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"1, 1, 0.73", "1, 500, 0.73", "20, 20, 0.2"})
    void aFloodThatCameFirstLeavesOthersTheirPart(int accounts, int connections, double part) {
        for (int i = 0; i < 20_000; i++) {
            add(i % connections, i % accounts);
        }
        for (int trader = FIRST_TRADER; trader < FIRST_TRADER + 10_000; trader++) {
            add(trader, trader);
        }
        assertThat(serve(10_000))
                .filteredOn(arrival -> arrival.source().account() >= FIRST_TRADER)
                .hasSizeGreaterThan((int) (part * 10_000));
    }

    @Test
    void forgeriesInAnAccountsNameDoNotHoldUpItsOwnConnection() {
        for (int i = 0; i < 20_000; i++) {
            add(1, FIRST_TRADER);
        }
        serve(100);
        add(2, FIRST_TRADER);
        assertThat(serve(2)).anyMatch(arrival -> arrival.source().connection() == 2);
    }

    private void add(long connection, int account) {
        ClientRequest.Seat seat = new ClientRequest(1, connection, _ -> {}).seat(0);
        Source source = new Source(connection, account);
        queue.add(new Arrival(Entries.NONE, Digest.ZERO, Digest.ZERO, source, seat, arrivals++, false));
    }

    private List<Arrival> serve(int count) {
        return Stream.generate(() -> queue.poll(arrivals).orElseThrow())
                .limit(count)
                .toList();
    }
}
