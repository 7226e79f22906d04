package gavel.core.intake;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.core.bidding.Batches;
import gavel.core.receipt.ClientRequest;
import gavel.core.room.Source;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Revision;
import gavel.wire.Digest;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TradersDatesTest {
    private final ManualHost host = new ManualHost();
    private final TradersDates dates = new TradersDates(host);
    private final OldestFirst queue = new OldestFirst();

    TradersDatesTest() {
        host.standStillMs(Instant.parse("2025-01-02T00:00:00Z").toEpochMilli());
    }

    @Test
    void aBidThatWasHeldUpOnItsWayGoesAheadOfALaterOneAndBehindAnEarlierOne() {
        add(1, givenMsAgo(0));
        host.standStillMs(2_000);
        add(2, givenMsAgo(0));
        host.standStillMs(1_000);
        add(3, givenMsAgo(2_000));
        add(4, givenMsAgo(10_000));

        assertThat(accountsInTurn()).containsExactly(4, 1, 3, 2);
    }

    @Test
    void aFutureDateOrNoneKeepsThePlaceOfItsArrival() {
        add(1, givenMsAgo(-5_000));
        add(2, givenMsAgo(0));
        add(3, Batches.bid(1));

        assertThat(accountsInTurn()).containsExactly(1, 2, 3);
    }

    @Test
    void anAccountThatMisdatesItsBidsIsSoonNotBelieved() {
        add(1, givenMsAgo(0));
        Entries misdated = givenMsAgo(60_000);
        for (int i = 0; i < TradersDates.BELIEVED; i++) {
            add(2, misdated);
            assertThat(next()).isEqualTo(2);
        }
        add(2, misdated);

        assertThat(accountsInTurn()).containsExactly(1, 2);
    }

    @Test
    void oldDatesDoNotMakeALaneSeemBehind() {
        add(1, givenMsAgo(60_000));

        assertThat(queue.headNs()).isEmpty();
    }

    private Entries givenMsAgo(long ms) {
        return Batches.bidOn(1, (int) (Revision.at(host.wallNs()).value() - ms - Revision.FIRST_DATE), 1);
    }

    private void add(int account, Entries entry) {
        ClientRequest.Seat seat = new ClientRequest(1, account, _ -> {}).seat(0);
        Arrival arrival = new Arrival(
                entry, Digest.ZERO, Digest.ZERO, new Source(account, account), seat, host.monotonicNs(), false);
        queue.add(arrival, dates.placeNs(arrival));
    }

    private int next() {
        return queue.poll(host.monotonicNs()).orElseThrow().source().account();
    }

    private List<Integer> accountsInTurn() {
        return Stream.generate(this::next).limit(queue.size()).toList();
    }
}
