package gavel.protocol.opening;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.Money;
import gavel.protocol.bid.BidKey;
import gavel.protocol.bid.Content;
import gavel.protocol.opening.OpenedHeads.Head;
import gavel.wire.Bytes;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class OpenedHeadsTest {
    private static final Optional<BidKey> KEY = Optional.of(new BidKey(-1, 7));

    @Test
    void headsComeBackAsTheyWere() {
        List<Head> heads = List.of(
                new Head(Content.NONE, Optional.empty()),
                new Head(new Content(0, 0), KEY),
                new Head(new Content(126, 63), KEY),
                new Head(new Content(127, 64), Optional.empty()));
        assertThat(OpenedHeads.of(heads).all()).isEqualTo(heads);
    }

    @Test
    void aWholeChunkOfTheLargestFits() {
        List<Head> heads =
                Collections.nCopies(ChunkId.MAX_SIZE, new Head(new Content(Money.MAX_CENTS, Integer.MAX_VALUE), KEY));
        assertThat(OpenedHeads.of(heads).all()).isEqualTo(heads);
    }

    @Test
    void aUsualBidWithNoLinkTakesFourBytes() {
        assertThat(OpenedHeads.of(List.of(new Head(new Content(20_000_00, 0), Optional.empty())))
                        .packed()
                        .array())
                .hasSize(4);
    }

    @Test
    void bytesThatEndInsideAHeadGiveNoError() {
        assertThat(new OpenedHeads(new Bytes(new byte[] {8, 1, -1, -1})).all())
                .startsWith(new Head(new Content(7, 0), Optional.empty()));
    }
}
