package gavel.protocol.roll;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.crypto.sign.SigningKey;
import gavel.protocol.api.Limits;
import gavel.protocol.lane.LaneId;
import gavel.protocol.ledger.AuctionKeys;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RollQuestionTest {
    private static final AuctionKeys KEYS =
            new AuctionKeys(SigningKey.generate(new Random(1)).verifyingKey(), List.of(), false);

    @Test
    void anExtractLeavesOutEachAuctionThatWouldTakeItPastItsLimit() {
        List<Own.Holding> holdings = List.of(holding(1, 30_000), holding(2, 30_000), holding(3, 2_768), holding(4, 1));

        assertThat(question(List.of()).wanted(holdings)).containsExactly(holdings.get(0), holdings.get(2));
        assertThat(question(List.of(holdings.get(0).cursor(), holdings.get(2).cursor()))
                        .wanted(holdings))
                .as("once the asker has those")
                .isEqualTo(holdings);
    }

    private static RollQuestion question(List<Cursor> known) {
        return new RollQuestion(Digest.ZERO, Optional.empty(), known, Limits.EXTRACT_ENTRIES);
    }

    private static Own.Holding holding(int auction, int entries) {
        EntryChain chain = new EntryChain(0, new LaneId(1, 1), entries, Digest.ZERO);
        return new Own.Holding(KEYS, new Cursor(new Digest(auction, 0, 0, 0), List.of(chain)));
    }
}
