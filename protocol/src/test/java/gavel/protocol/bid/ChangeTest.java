package gavel.protocol.bid;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Money;
import gavel.wire.Digest;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeTest {
    private static final Change FIRST = Change.first(new Digest(1, 2, 3, 4));
    private static final long NOW_NS = 1_800_000_000_000_000_000L;

    @ParameterizedTest
    @ValueSource(longs = {Long.MIN_VALUE, 0, NOW_NS, Long.MAX_VALUE})
    void aBidCanBeChangedOver65535TimesWhateverTheClockSays(long timeNs) {
        Change last = Stream.iterate(FIRST.at(timeNs), change -> change.next().at(timeNs))
                .skip(Change.MAX_COUNTED)
                .findFirst()
                .orElseThrow();
        assertThat(last.revision()).isEqualTo(FIRST.at(timeNs).revision() + Change.MAX_COUNTED);
    }

    @Test
    void aCountNeverRunsIntoTheDates() {
        assertThatIllegalArgumentException().isThrownBy(new Change(FIRST.original(), Change.MAX_COUNTED)::next);
    }

    @Test
    void aMillisecondLaterIsHigher() {
        assertThat(FIRST.at(NOW_NS + 1_000_000).revision())
                .isGreaterThan(FIRST.at(NOW_NS).revision());
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, Change.MAX_COUNTED, Change.MAX_COUNTED + 1, 0x55_5555_5555L, Change.MAX_REVISION})
    void aRevisionDisturbsNoOtherField(long revision) {
        Change change = new Change(FIRST.original(), revision);
        for (Money deposit : List.of(Money.ZERO, new Money(Money.MAX.cents() - 1), Money.MAX)) {
            Entries entry = new Entries(header(deposit, change));
            assertThat(entry.change(0)).contains(change);
            assertThat(entry.depositCents(0)).isEqualTo(deposit.cents());
            assertThat(entry.isWithdrawal(0)).isEqualTo(deposit.equals(Money.ZERO));
            assertThat(entry.lot(0)).isEqualTo(49_999);
        }
    }

    @Test
    void aCountHasNoSecondFormAsADate() {
        byte[] bytes = header(Money.MAX, FIRST.at(0));
        bytes[3]--;
        assertThatIllegalArgumentException().isThrownBy(() -> new Entries(bytes));
    }

    private static byte[] header(Money deposit, Change change) {
        ByteBuffer out = ByteBuffer.allocate(Entries.SIZE);
        Entries.putHeader(
                out, deposit.equals(Money.ZERO), 49_999, new VerifyingKey(5, 6, 7, 8), deposit, Optional.of(change));
        return out.array();
    }
}
