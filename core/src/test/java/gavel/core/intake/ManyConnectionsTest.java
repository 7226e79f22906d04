package gavel.core.intake;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.receipt.ClientRequest;
import gavel.core.room.Source;
import gavel.protocol.bid.Entries;
import gavel.wire.Digest;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A trader sends a book while one other account floods the validator. */
class ManyConnectionsTest {
    private static final int FLOODER = 1;
    private static final int TRADER = 1_000;
    private static final int ROWS = 2_000;

    private final OldestFirst queue = new OldestFirst();
    private long arrivals;

    @Test
    void theBookTakesTurnsWithAFloodOnOneConnection() {
        assertThat(rowsServedBesideAFloodOn(1)).isEqualTo(ROWS);
    }

    @Test
    void moreConnectionsGainTheFloodNoTurns() {
        assertThat(rowsServedBesideAFloodOn(300)).isEqualTo(ROWS);
    }

    private long rowsServedBesideAFloodOn(int connections) {
        for (int i = 0; i < 30_000; i++) {
            add(i % connections, FLOODER);
        }
        for (int row = 0; row < ROWS; row++) {
            add(TRADER, TRADER);
        }
        return Stream.generate(() -> queue.poll(arrivals).orElseThrow())
                .limit(3 * ROWS)
                .filter(arrival -> arrival.source().account() == TRADER)
                .count();
    }

    private void add(long connection, int account) {
        ClientRequest.Seat seat = new ClientRequest(1, connection, _ -> {}).seat(0);
        Source source = new Source(connection, account);
        queue.add(new Arrival(Entries.NONE, Digest.ZERO, Digest.ZERO, source, seat, arrivals++, false));
    }
}
