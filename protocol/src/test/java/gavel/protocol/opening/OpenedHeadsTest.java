package gavel.protocol.opening;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.Money;
import gavel.protocol.bid.Content;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class OpenedHeadsTest {
    @Test
    void contentsComeBackAsTheyWere() {
        List<Content> contents = List.of(Content.NONE, new Content(0, 0), new Content(126, 127), new Content(127, 128));
        assertThat(OpenedHeads.of(contents).contents()).isEqualTo(contents);
    }

    @Test
    void aWholeChunkOfTheLargestContentsFits() {
        List<Content> contents = Collections.nCopies(ChunkId.MAX_SIZE, new Content(Money.MAX_CENTS, Integer.MAX_VALUE));
        assertThat(OpenedHeads.of(contents).contents()).isEqualTo(contents);
    }

    @Test
    void aUsualBidTakesFourBytes() {
        assertThat(OpenedHeads.of(List.of(new Content(20_000_00, 0))).packed()).hasSize(4);
    }

    @Test
    void bytesThatEndInsideANumberGiveNoError() {
        assertThat(new OpenedHeads(new byte[] {8, 0, -1, -1}).contents()).startsWith(new Content(7, 0));
    }
}
