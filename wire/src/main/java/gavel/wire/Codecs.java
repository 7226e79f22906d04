package gavel.wire;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** Derives, once per type, the reader and writer of the encoding that {@link Wire} describes. */
final class Codecs {
    private static final MethodHandles.Lookup LOOKUP = MethodHandles.publicLookup();
    private static final MethodType UNARY = MethodType.genericMethodType(1);

    /**
     * Joining method handles makes a class for each shape of record, which the ahead-of-time cache cannot hold. A short command
     * saves more by reflection than it loses, so its launcher sets this. A process that stays up is quicker without. See journal/cold-commands.md.
     */
    private static final boolean IS_BRIEF = Boolean.getBoolean("gavel.brief");

    private static final Codec INT =
            Codec.of(ByteBuffer::getInt, (v, out) -> out.putInt((int) v), Scale.fixed(Integer.BYTES, Integer.BYTES));
    private static final Codec LONG =
            Codec.of(ByteBuffer::getLong, (v, out) -> out.putLong((long) v), Scale.fixed(Long.BYTES, Long.BYTES));
    private static final Codec BOOLEAN =
            Codec.of(in -> choice(in, 2) == 1, (v, out) -> out.putByte((boolean) v ? 1 : 0), Scale.fixed(1, 1));
    private static final Codec BYTES = Codec.of(
            in -> take(in, count(in)),
            (v, out) -> putCounted((byte[]) v, out),
            in -> Scale.ARRAY + Scale.skip(in, count(in)));
    private static final Codec STRING = Codec.of(
            in -> utf8(take(in, count(in))),
            (v, out) -> putCounted(((String) v).getBytes(StandardCharsets.UTF_8), out),
            in -> 2 * (Scale.ARRAY + Scale.skip(in, count(in))));
    /** Every vote has such a list, so it has a loop of its own, with no call through a handle for each number. */
    private static final Codec INTS = Codec.of(
            in -> {
                Integer[] values = new Integer[count(in, Integer.BYTES)];
                for (int i = 0; i < values.length; i++) {
                    values[i] = in.getInt();
                }
                return List.of(values);
            },
            (v, out) -> {
                Object[] values = ((List<?>) v).toArray();
                out.putInt(values.length);
                for (Object value : values) {
                    out.putInt((int) value);
                }
            },
            in -> {
                int count = count(in, Integer.BYTES);
                return Scale.LIST
                        + Scale.skip(in, count * Integer.BYTES)
                        + (long) count * (Scale.LIST_SLOT + Scale.OBJECT);
            });

    private static final Map<Class<?>, Codec> BASIC = Map.of(
            int.class, INT,
            Integer.class, boxed(INT),
            long.class, LONG,
            Long.class, boxed(LONG),
            boolean.class, BOOLEAN,
            Boolean.class, boxed(BOOLEAN),
            byte[].class, BYTES,
            String.class, STRING);

    private static final ClassValue<Codec> BY_CLASS = new ClassValue<>() {
        @Override
        protected Codec computeValue(Class<?> type) {
            try {
                return derive(type);
            } catch (ReflectiveOperationException e) {
                throw new IllegalStateException(type + " has no encoding", e);
            }
        }
    };

    private Codecs() {}

    static Codec of(Type type) {
        if (type instanceof Class<?> plain) {
            return BY_CLASS.get(plain);
        }
        if (type instanceof ParameterizedType generic) {
            Codec element = of(generic.getActualTypeArguments()[0]);
            if (generic.getRawType().equals(List.class)) {
                return generic.getActualTypeArguments()[0].equals(Integer.class) ? INTS : list(element);
            }
            if (generic.getRawType().equals(Optional.class)) {
                return optional(element);
            }
        }
        throw new IllegalStateException(type + " has no encoding");
    }

    private static Codec derive(Class<?> type) throws ReflectiveOperationException {
        Codec basic = BASIC.get(type);
        if (basic != null) {
            return basic;
        }
        // The commonest value is its four words, with no array between.
        if (Fixed.class.isAssignableFrom(type) && type != Digest.class) {
            return fixed(type);
        }
        if (type.isEnum()) {
            Object[] constants = Objects.requireNonNull(type.getEnumConstants());
            return Codec.of(
                    in -> constants[choice(in, constants.length)],
                    (v, out) -> out.putByte(((Enum<?>) v).ordinal()),
                    Scale.fixed(1, Integer.BYTES));
        }
        if (type.isRecord()) {
            return IS_BRIEF ? reflected(type) : record(type);
        }
        if (type.isSealed()) {
            return sealed(type);
        }
        throw new IllegalStateException(type + " has no encoding");
    }

    private static Codec boxed(Codec primitive) {
        return new Codec(primitive.reader(), primitive.writer(), Scale.record(List.of(primitive.scale())));
    }

    private static Codec fixed(Class<?> type) throws ReflectiveOperationException {
        int size = type.getField("SIZE").getInt(null);
        MethodHandle fromBytes = LOOKUP.unreflect(type.getMethod("fromBytes", byte[].class));
        Codec bytes = Codec.of(
                in -> take(in, size),
                (v, out) -> out.put(((Fixed) v).bytes()),
                Scale.fixed(size, Scale.OBJECT + Scale.ARRAY + size));
        return new Codec(
                MethodHandles.filterReturnValue(bytes.reader(), fromBytes.asType(UNARY)),
                bytes.writer(),
                bytes.scale());
    }

    private static Codec record(Class<?> type) throws ReflectiveOperationException {
        RecordComponent[] components = type.getRecordComponents();
        int count = components.length;
        Class<?>[] types = new Class<?>[count];
        MethodHandle[] readers = new MethodHandle[count];
        Scale[] scales = new Scale[count];
        MethodHandle writer = MethodHandles.empty(INT.writer().type());
        for (int i = count - 1; i >= 0; i--) {
            Codec codec = component(components[i]);
            MethodHandle getter = LOOKUP.unreflect(components[i].getAccessor()).asType(UNARY);
            types[i] = components[i].getType();
            readers[i] = codec.reader();
            scales[i] = codec.scale();
            writer = MethodHandles.foldArguments(writer, MethodHandles.filterArguments(codec.writer(), 0, getter));
        }
        MethodHandle constructor =
                LOOKUP.unreflectConstructor(type.getConstructor(types)).asType(MethodType.genericMethodType(count));
        // Filters run from left to right, and here all on the one buffer.
        MethodHandle reader = MethodHandles.permuteArguments(
                MethodHandles.filterArguments(constructor, 0, readers),
                INT.reader().type(),
                new int[count]);
        return new Codec(reader, writer, Scale.record(List.of(scales)));
    }

    static Codec reflected(Class<?> type) throws ReflectiveOperationException {
        RecordComponent[] components = type.getRecordComponents();
        List<Codec> codecs = Stream.of(components).map(Codecs::component).toList();
        Constructor<?> constructor = type.getConstructor(
                Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
        return Codec.of(
                in -> {
                    Object[] values = new Object[components.length];
                    Arrays.setAll(values, i -> codecs.get(i).read(in));
                    try {
                        return constructor.newInstance(values);
                    } catch (ReflectiveOperationException e) {
                        throw Codec.unchecked(Objects.requireNonNullElse(e.getCause(), e));
                    }
                },
                (value, out) -> {
                    try {
                        for (int i = 0; i < components.length; i++) {
                            codecs.get(i).write(components[i].getAccessor().invoke(value), out);
                        }
                    } catch (ReflectiveOperationException e) {
                        throw Codec.unchecked(Objects.requireNonNullElse(e.getCause(), e));
                    }
                },
                Scale.record(codecs.stream().map(Codec::scale).toList()));
    }

    private static Codec component(RecordComponent component) {
        Packed packed = component.getAnnotation(Packed.class);
        if (packed != null) {
            return packed(packed.value());
        }
        return component.isAnnotationPresent(Added.class) ? added(component) : of(component.getGenericType());
    }

    private static Codec packed(int size) {
        return Codec.of(
                in -> new Bytes(take(in, count(in, size) * size)),
                (v, out) -> {
                    byte[] bytes = ((Bytes) v).array();
                    out.putInt(bytes.length / size);
                    out.put(bytes);
                },
                in -> Scale.ARRAY + Scale.skip(in, count(in, size) * size));
    }

    private static Codec sealed(Class<?> type) {
        Map<Integer, Codec> byTag = new HashMap<>();
        Map<Class<?>, Integer> tags = new HashMap<>();
        for (Class<?> member : members(type)) {
            int tag = Objects.requireNonNull(member.getAnnotation(Tag.class), member + " has no @Tag")
                    .value();
            if (byTag.put(tag, of(member)) != null) {
                throw new IllegalStateException(type + " uses tag " + tag + " twice");
            }
            tags.put(member, tag);
        }
        Function<ByteBuffer, Codec> tagged = in -> {
            int tag = Byte.toUnsignedInt(in.get());
            Codec codec = byTag.get(tag);
            if (codec == null) {
                throw new MalformedException("no " + type.getSimpleName() + " has tag " + tag);
            }
            return codec;
        };
        return Codec.of(
                in -> tagged.apply(in).read(in),
                (v, out) -> {
                    out.putByte(Objects.requireNonNull(tags.get(v.getClass())));
                    of(v.getClass()).write(v, out);
                },
                in -> tagged.apply(in).scale().weigh(in));
    }

    private static List<Class<?>> members(Class<?> type) {
        if (!type.isSealed()) {
            return List.of(type);
        }
        List<Class<?>> members = new ArrayList<>();
        for (Class<?> permitted : Objects.requireNonNull(type.getPermittedSubclasses())) {
            members.addAll(members(permitted));
        }
        return members;
    }

    private static Codec list(Codec element) {
        return Codec.of(
                in -> {
                    List<Object> values = new ArrayList<>();
                    for (int left = count(in); left > 0; left--) {
                        values.add(element.read(in));
                    }
                    return Collections.unmodifiableList(values);
                },
                (v, out) -> {
                    List<?> values = (List<?>) v;
                    out.putInt(values.size());
                    values.forEach(value -> element.write(value, out));
                },
                in -> {
                    long bytes = Scale.LIST;
                    for (int left = count(in); left > 0; left--) {
                        bytes += Scale.LIST_SLOT + element.scale().weigh(in);
                    }
                    return bytes;
                });
    }

    private static Codec optional(Codec element) {
        return Codec.of(
                in -> choice(in, 2) == 1 ? Optional.of(element.read(in)) : Optional.empty(),
                (v, out) -> {
                    Optional<?> optional = (Optional<?>) v;
                    out.putByte(optional.isPresent() ? 1 : 0);
                    optional.ifPresent(value -> element.write(value, out));
                },
                in -> choice(in, 2) == 1 ? Scale.OBJECT + element.scale().weigh(in) : Integer.BYTES);
    }

    private static Codec added(RecordComponent component) {
        Codec element = of(((ParameterizedType) component.getGenericType()).getActualTypeArguments()[0]);
        return Codec.of(
                in -> takeAddedMark(in) ? Optional.of(element.read(in)) : Optional.empty(),
                (v, out) -> ((Optional<?>) v).ifPresent(value -> {
                    out.putByte(Added.MARK);
                    element.write(value, out);
                }),
                in -> takeAddedMark(in) ? Scale.OBJECT + element.scale().weigh(in) : Integer.BYTES);
    }

    private static boolean takeAddedMark(ByteBuffer in) {
        boolean marked = in.get() == Added.MARK;
        if (!marked) {
            in.position(in.position() - 1);
        }
        return marked;
    }

    private static int choice(ByteBuffer in, int choices) {
        int choice = Byte.toUnsignedInt(in.get());
        if (choice >= choices) {
            throw new MalformedException("byte " + choice + " where one below " + choices + " belongs");
        }
        return choice;
    }

    private static int count(ByteBuffer in) {
        return count(in, 1);
    }

    /** A count never exceeds the bytes that remain, so a short message cannot ask for a large allocation. */
    private static int count(ByteBuffer in, int leastBytesEach) {
        int count = in.getInt();
        if (count < 0 || count > in.remaining() / leastBytesEach) {
            throw new MalformedException("a count of " + count + " with " + in.remaining() + " bytes left");
        }
        return count;
    }

    private static void putCounted(byte[] bytes, Output out) {
        out.putInt(bytes.length);
        out.put(bytes);
    }

    private static byte[] take(ByteBuffer in, int size) {
        byte[] bytes = new byte[size];
        in.get(bytes);
        return bytes;
    }

    private static String utf8(byte[] bytes) {
        try {
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes))
                    .toString();
        } catch (CharacterCodingException e) {
            throw new MalformedException("text that is not UTF-8", e);
        }
    }
}
