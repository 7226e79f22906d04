package gavel.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.bidding.Batches;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.BatchBody;
import gavel.protocol.lane.Shelf;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShelvedBodiesTest {
    @Test
    void aBodyKeepsItsEntriesAndSlotsWhileItsNeighboursMoveAndLeave() {
        Shelf shelf = new Shelf();
        List<Entries> sent = IntStream.range(0, 40)
                .mapToObj(_ -> Entries.concat(List.of(Batches.bid(1), Batches.bid(2))))
                .toList();
        List<BatchBody> bodies = sent.stream().map(ShelvedBodiesTest::body).toList();
        bodies.forEach(body -> body.moveTo(shelf));
        for (int i = 0; i < sent.size(); i++) {
            Entries stored = sent.get(i);
            if (i % 2 == 0) {
                bodies.get(i).leaveOn(() -> stored);
            }
            if (i % 4 == 0) {
                assertThat(bodies.get(i).bringBack()).isPresent();
            }
            if (i % 3 == 0) {
                bodies.get(i).moveTo(shelf);
            }
        }
        System.gc();

        for (int i = 0; i < sent.size(); i++) {
            assertThat(bodies.get(i).only(1)).isEqualTo(sent.get(i).only(1));
            assertThat(bodies.get(i).entries()).isEqualTo(sent.get(i));
            assertThat(bodies.get(i).slots()).isEqualTo(body(sent.get(i)).slots());
        }
    }

    private static BatchBody body(Entries entries) {
        return new BatchBody(Batches.first(entries).header(), entries);
    }
}
