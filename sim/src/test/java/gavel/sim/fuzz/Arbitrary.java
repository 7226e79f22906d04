package gavel.sim.fuzz;

import gavel.crypto.group.Scalar;
import gavel.crypto.tdh2.SealedScalar;
import gavel.crypto.tdh2.ThresholdKey;
import gavel.protocol.Cluster;
import gavel.protocol.Edition;
import gavel.protocol.Roster;
import gavel.protocol.bid.Entries;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.market.Product;
import gavel.rehearsal.lies.Records;
import gavel.sim.cast.Bid;
import gavel.sim.cast.Keys;
import gavel.sim.cast.Market;
import gavel.sim.cast.Size;
import gavel.sim.world.Dice;
import gavel.wire.Fixed;
import gavel.wire.MalformedException;
import gavel.wire.Wire;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Makes a random value of any encodable type from its declaration, trying again when a constructor refuses. */
final class Arbitrary {
    static final Cluster CLUSTER = Keys.of(new Size(4, 3, 2)).cluster();

    private static final int ATTEMPTS = 20_000;

    /** Inner records have attempts of their own. Were they made afresh each time, the attempts would multiply by level. */
    private static final int ATTEMPTS_WITH_THE_SAME_RECORDS = 20;

    private final Dice dice;
    private final Map<Class<?>, Supplier<Object>> special;

    Arbitrary(Dice dice) {
        this.dice = dice;
        List<Bid> bids = new Market(CLUSTER, dice)
                .roughSale("arbitrary", 1, 12, Edition.V5).bids().stream()
                        .filter(bid -> !bid.entry().isOld())
                        .toList();
        this.special = Map.ofEntries(
                Map.entry(int.class, () -> (int) number()),
                Map.entry(Integer.class, () -> (int) number()),
                Map.entry(long.class, this::number),
                Map.entry(Long.class, this::number),
                Map.entry(boolean.class, dice::nextBoolean),
                Map.entry(Boolean.class, dice::nextBoolean),
                Map.entry(String.class, () -> dice.pick(List.of("", "\"<é\u0000😀", "a", "lot-" + dice.nextInt(99)))),
                Map.entry(byte[].class, () -> bytes(dice.pick(List.of(0, 8, 9, 24, 24, 27, 32, 64)))),
                Map.entry(Scalar.class, () -> Scalar.random(dice)),
                Map.entry(ThresholdKey.class, CLUSTER::key),
                Map.entry(
                        SealedScalar.class,
                        () -> SealedScalar.seal(CLUSTER.key(), CLUSTER.id(), Scalar.random(dice), dice)),
                Map.entry(
                        Product.class,
                        () -> new Product(
                                perhaps(dice.between(1, Product.MAX_MW)),
                                dice.between(1, 60),
                                perhaps("2027-03-01T00:00:00+01:00"),
                                perhaps("FR>DE"),
                                perhaps("10YFR-RTE------C"),
                                perhaps("A07"))),
                Map.entry(Roster.class, CLUSTER::roster),
                Map.entry(Instruction.RosterV1.class, () -> {
                    Roster roster = CLUSTER.roster();
                    return new Instruction.RosterV1(
                            roster.name(), 2, roster.threshold(), roster.shards(), roster.exchange(), roster.members());
                }),
                Map.entry(
                        Entries.class,
                        () -> Entries.concat(dice.some(bids, dice.between(0, 2)).stream()
                                .map(Bid::entry)
                                .toList())));
    }

    Object of(Type type) {
        if (type instanceof ParameterizedType container) {
            Stream<Object> elements = Stream.generate(() -> of(container.getActualTypeArguments()[0]));
            return container.getRawType().equals(Optional.class)
                    ? elements.limit(dice.between(0, 1)).findFirst()
                    : elements.limit(dice.between(0, 3)).toList();
        }
        Class<?> plain = (Class<?>) type;
        if (special.containsKey(plain)) {
            return special.get(plain).get();
        }
        if (Fixed.class.isAssignableFrom(plain)) {
            return Wire.decode(plain, bytes(size(plain)));
        }
        if (plain.isEnum()) {
            return dice.pick(Arrays.asList(plain.getEnumConstants()));
        }
        return plain.isSealed() ? of(dice.pick(Records.members(plain))) : record(plain);
    }

    private Object record(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        Object[] values = new Object[components.length];
        for (int attempt = 0; ; attempt++) {
            for (int i = 0; i < values.length; i++) {
                Type part = components[i].getGenericType();
                if (attempt % ATTEMPTS_WITH_THE_SAME_RECORDS == 0 || !holdsRecords(part)) {
                    values[i] = of(part);
                }
            }
            try {
                return Records.create(type, values);
            } catch (MalformedException refused) {
                if (attempt == ATTEMPTS) {
                    throw new AssertionError("Arbitrary needs a special case for " + type, refused);
                }
            }
        }
    }

    private static boolean holdsRecords(Type type) {
        return type instanceof Class<?> plain
                ? plain.isRecord() || plain.isSealed()
                : holdsRecords(((ParameterizedType) type).getActualTypeArguments()[0]);
    }

    private <T> Optional<T> perhaps(T value) {
        return dice.nextBoolean() ? Optional.of(value) : Optional.empty();
    }

    private long number() {
        return dice.chance(0.8) ? dice.between(0, 5) : dice.pick(List.of(-1L, dice.nextLong(), Long.MAX_VALUE));
    }

    private byte[] bytes(int count) {
        byte[] bytes = new byte[count];
        dice.nextBytes(bytes);
        return bytes;
    }

    private static int size(Class<?> fixed) {
        try {
            return fixed.getField("SIZE").getInt(null);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(fixed + " has no SIZE", e);
        }
    }
}
