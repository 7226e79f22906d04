package gavel.core.intake;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.book.Book;
import gavel.core.lane.VoteCollector;
import gavel.core.legacy.OldDeposits;
import gavel.core.room.Room;
import gavel.protocol.bid.SlotTable;
import gavel.protocol.tally.Standings;
import gavel.wire.Digest;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Senders choose the keys of these tables, and must not be able to make a search go through them all. */
class ChosenKeysTest {
    /** A hash map searches a bin of equal hash codes as a tree only if its keys have an order of their own. */
    @ParameterizedTest
    @ValueSource(
            classes = {Book.class, Room.class, OldDeposits.class, Standings.class, VoteCollector.class, Suspects.class})
    void everyMapHasKeysThatAreOrdered(Class<?> holder) {
        List<Class<?>> keys = Arrays.stream(holder.getNestMembers())
                .flatMap(member -> Arrays.stream(member.getDeclaredFields()))
                .flatMap(ChosenKeysTest::keyType)
                .toList();
        assertThat(keys).allMatch(Comparable.class::isAssignableFrom);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void keysThatDifferInOneWordAreSpreadOverASlotTable(int word) {
        for (int shift : List.of(0, 20, 52)) {
            LongStream hashes = IntStream.range(0, 4096).mapToLong(i -> {
                long[] words = new long[4];
                words[word] = (long) i << shift;
                return SlotTable.hash(new Digest(words[0], words[1], words[2], words[3]), 7);
            });
            assertThat(hashes.map(hash -> hash & 0xFFFF).distinct().count()).isGreaterThan(3_800);
        }
    }

    private static Stream<Class<?>> keyType(Field field) {
        boolean isKeyed = Map.class.isAssignableFrom(field.getType()) || Set.class.isAssignableFrom(field.getType());
        return isKeyed && field.getGenericType() instanceof ParameterizedType type
                ? Stream.of((Class<?>) type.getActualTypeArguments()[0])
                : Stream.empty();
    }
}
