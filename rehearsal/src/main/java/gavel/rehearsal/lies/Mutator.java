package gavel.rehearsal.lies;

import gavel.wire.Fixed;
import gavel.wire.MalformedException;
import gavel.wire.Wire;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** Changes one field, at any depth, of any value that {@link Wire} can encode. What it makes still decodes. */
public final class Mutator {
    private static final int ATTEMPTS = 8;
    private static final long[] EDGES = {
        0, 1, -1, 2, 31, 32, 64, 255, 1 << 20, Integer.MAX_VALUE, Integer.MAX_VALUE - 1, Integer.MIN_VALUE
    };

    private final RandomGenerator random;

    public Mutator(RandomGenerator random) {
        this.random = random;
    }

    /** A changed copy, or the value itself if constructors refused every change that was tried. */
    public <T> T mutate(Class<T> type, T value) {
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            try {
                return type.cast(change(value));
            } catch (MalformedException refused) {
                // A peer could not have decoded that one.
            }
        }
        return value;
    }

    private Object change(Object value) {
        return switch (value) {
            case Boolean flag -> !flag;
            case Integer number -> (int) near(number);
            case Long number -> random.nextInt(4) == 0 ? Long.MAX_VALUE + random.nextInt(-1, 3) : near(number);
            case String text -> random.nextBoolean() ? text + "x" : text.substring(text.length() / 2);
            case byte[] bytes -> random.nextBoolean() ? flip(bytes) : resize(bytes);
            case Enum<?> constant ->
                any(Arrays.asList(constant.getDeclaringClass().getEnumConstants()));
            case Fixed fixed ->
                Wire.decode(
                        fixed.getClass(),
                        random.nextInt(4) == 0 ? new byte[fixed.bytes().length] : flip(fixed.bytes()));
            case Optional<?> optional ->
                optional.filter(_ -> random.nextInt(3) > 0).map(present -> change(present));
            case List<?> list -> changeList(new ArrayList<>(list));
            default -> changeComponent(value);
        };
    }

    private long near(long number) {
        return random.nextBoolean() ? number + random.nextInt(-2, 4) : EDGES[random.nextInt(EDGES.length)];
    }

    private List<Object> changeList(List<Object> list) {
        if (!list.isEmpty()) {
            int at = random.nextInt(list.size());
            switch (random.nextInt(10)) {
                case 0 -> list.clear();
                case 1 -> list.remove(at);
                case 2 -> list.add(list.get(at));
                case 3 -> list.set(at, any(list));
                case 4 -> Collections.shuffle(list, random);
                default -> list.set(at, change(list.get(at)));
            }
        }
        return list;
    }

    private Object changeComponent(Object record) {
        Object[] values = Records.parts(record);
        if (values.length == 0) {
            return record;
        }
        int at = random.nextInt(values.length);
        values[at] = change(values[at]);
        return Records.create(record.getClass(), values);
    }

    private byte[] flip(byte[] bytes) {
        byte[] flipped = bytes.clone();
        if (flipped.length > 0) {
            flipped[random.nextInt(flipped.length)] ^= (byte) (1 << random.nextInt(8));
        }
        return flipped;
    }

    /** By whole group elements, since most runs of bytes are refused at any other length. */
    private byte[] resize(byte[] bytes) {
        return Arrays.copyOf(bytes, Math.max(0, any(List.of(0, bytes.length - 32, bytes.length + 32))));
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
