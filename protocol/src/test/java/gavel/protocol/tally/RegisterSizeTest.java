package gavel.protocol.tally;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.bid.Revision;
import gavel.protocol.legacy.LeastDeposits;
import gavel.protocol.tally.MadeUpDay.Entry;
import gavel.wire.Digest;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A shard's limit counts every entry alike, so no kind of entry may take much more of the register than a plain bid. */
class RegisterSizeTest {
    private static final int ENTRIES = 50_000;
    private static final MadeUpDay DAY = new MadeUpDay(1, 1, new long[] {1});

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void aLotWithOneBidTakesNoRoomForMore() {
        Register register = register(ENTRIES, IntStream.range(0, ENTRIES).mapToObj(lot -> entry(0, lot, false)));
        assertThat(register.numbers()).isLessThan(2 * ENTRIES);
    }

    @Test
    void noChangeHasAnObjectOfItsOwn() {
        Register register = register(1, Stream.generate(() -> entry(0, 0, true)).limit(ENTRIES));
        assertThat(objectsIn(register)).isLessThan(ENTRIES / 10);
    }

    @Test
    void norHasALine() {
        Register register = register(
                1,
                IntStream.range(0, ENTRIES)
                        .mapToObj(i -> new Entry(
                                0,
                                0,
                                1,
                                1,
                                Optional.of(new Digest(0, 1 + i / 2, 0, 0)),
                                Revision.LEAST + random.nextInt(9),
                                false,
                                true,
                                MadeUpDay.slot(random))));
        register.lines().putInOrder(register.sets().close(_ -> true), _ -> false);
        assertThat(register.lines().overridden()).hasSize(ENTRIES / 2);
        assertThat(objectsIn(register)).isLessThan(ENTRIES / 10);
    }

    @Test
    void norWhileTheFundsOfAnOverdrawnAccountAreJudged() {
        List<Entry> changes =
                Stream.generate(() -> entry(0, 0, true)).limit(ENTRIES).toList();
        MadeUpDay old = new MadeUpDay(1, 1, new long[] {1}, MadeUpDay.Release.V3);
        Register register = new Register(1, old.auction.rules(), 7)
                .add(old.cut(0, changes, 3, 1_000, random, _ -> {}).batches());
        assertThat(objectsIn(new LeastDeposits(register, register.slotsOfKey(0))))
                .isLessThan(ENTRIES / 10);
    }

    @Test
    void norHasAKeyThatALiarMadeUp() {
        Register register = register(1, IntStream.range(0, ENTRIES).mapToObj(account -> entry(account, 0, false)));
        assertThat(objectsIn(register)).isLessThan(ENTRIES / 10);
    }

    private Entry entry(int account, int lot, boolean isChange) {
        return new Entry(
                account,
                lot,
                1,
                1,
                isChange ? Optional.of(MadeUpDay.slot(random)) : Optional.empty(),
                isChange ? Revision.LEAST : 0,
                false,
                true,
                MadeUpDay.slot(random));
    }

    private Register register(int lots, Stream<Entry> entries) {
        return new Register(lots, DAY.auction.rules(), 7)
                .add(DAY.cut(0, entries.toList(), 3, 1_000, random, _ -> {}).batches());
    }

    private static int objectsIn(Object root) {
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        Deque<Object> left = new ArrayDeque<>(List.of(root));
        while (!left.isEmpty()) {
            Object next = left.pop();
            if (seen.add(next)) {
                partsOf(next).forEach(left::push);
            }
        }
        return seen.size();
    }

    private static Stream<?> partsOf(Object whole) {
        return switch (whole) {
            case Object[] array -> Arrays.stream(array).filter(Objects::nonNull);
            case Collection<?> collection -> collection.stream();
            case Map<?, ?> map -> Stream.concat(map.keySet().stream(), map.values().stream());
            default ->
                Arrays.stream(whole.getClass().getDeclaredFields())
                        .filter(field -> !field.getType().isPrimitive() && !Modifier.isStatic(field.getModifiers()))
                        .filter(Field::trySetAccessible)
                        .flatMap(field -> valueOf(field, whole));
        };
    }

    private static Stream<?> valueOf(Field field, Object whole) {
        try {
            return Stream.ofNullable(field.get(whole));
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(field + " was made accessible", e);
        }
    }
}
