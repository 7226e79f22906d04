package gavel.wire;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Derives, once per type, the reader and writer of the encoding that {@link Wire} describes. */
final class Codecs {
    record Codec(Function<ByteBuffer, Object> reader, BiConsumer<Object, Output> writer) {
        Object read(ByteBuffer in) {
            return reader.apply(in);
        }

        void write(Object value, Output out) {
            writer.accept(value, out);
        }
    }

    private static final MethodHandles.Lookup LOOKUP = MethodHandles.publicLookup();
    private static final MethodType UNARY = MethodType.genericMethodType(1);

    private static final Codec INT =
            new Codec(ByteBuffer::getInt, (v, out) -> out.room(4).putInt((int) v));
    private static final Codec LONG =
            new Codec(ByteBuffer::getLong, (v, out) -> out.room(8).putLong((long) v));
    private static final Codec BOOLEAN =
            new Codec(in -> choice(in, 2) == 1, (v, out) -> out.room(1).put((byte) ((boolean) v ? 1 : 0)));
    private static final Codec BYTES = new Codec(in -> take(in, count(in)), (v, out) -> {
        byte[] bytes = (byte[]) v;
        out.room(4 + bytes.length).putInt(bytes.length).put(bytes);
    });
    private static final Codec STRING = new Codec(
            in -> utf8(take(in, count(in))),
            (v, out) -> BYTES.write(((String) v).getBytes(StandardCharsets.UTF_8), out));
    private static final Map<Class<?>, Codec> BASIC = Map.of(
            int.class, INT,
            Integer.class, INT,
            long.class, LONG,
            Long.class, LONG,
            boolean.class, BOOLEAN,
            Boolean.class, BOOLEAN,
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
                return list(element);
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
        if (Fixed.class.isAssignableFrom(type)) {
            return fixed(type);
        }
        if (type.isEnum()) {
            Object[] constants = Objects.requireNonNull(type.getEnumConstants());
            return new Codec(
                    in -> constants[choice(in, constants.length)],
                    (v, out) -> out.room(1).put((byte) ((Enum<?>) v).ordinal()));
        }
        if (type.isRecord()) {
            return record(type);
        }
        if (type.isSealed()) {
            return sealed(type);
        }
        throw new IllegalStateException(type + " has no encoding");
    }

    private static Codec fixed(Class<?> type) throws ReflectiveOperationException {
        int size = type.getField("SIZE").getInt(null);
        MethodHandle fromBytes =
                LOOKUP.unreflect(type.getMethod("fromBytes", byte[].class)).asType(UNARY);
        return new Codec(
                in -> call(fromBytes, take(in, size)),
                (v, out) -> out.room(size).put(((Fixed) v).bytes()));
    }

    private static Codec record(Class<?> type) throws ReflectiveOperationException {
        RecordComponent[] components = type.getRecordComponents();
        int count = components.length;
        Codec[] codecs = new Codec[count];
        MethodHandle[] getters = new MethodHandle[count];
        Class<?>[] types = new Class<?>[count];
        for (int i = 0; i < count; i++) {
            codecs[i] = of(components[i].getGenericType());
            getters[i] = LOOKUP.unreflect(components[i].getAccessor()).asType(UNARY);
            types[i] = components[i].getType();
        }
        MethodHandle constructor = LOOKUP.unreflectConstructor(type.getConstructor(types))
                .asSpreader(Object[].class, count)
                .asType(UNARY);
        return new Codec(
                in -> {
                    Object[] values = new Object[count];
                    for (int i = 0; i < count; i++) {
                        values[i] = codecs[i].read(in);
                    }
                    return call(constructor, values);
                },
                (v, out) -> {
                    for (int i = 0; i < count; i++) {
                        codecs[i].write(call(getters[i], v), out);
                    }
                });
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
        return new Codec(
                in -> {
                    int tag = Byte.toUnsignedInt(in.get());
                    Codec codec = byTag.get(tag);
                    if (codec == null) {
                        throw new MalformedException("no " + type.getSimpleName() + " has tag " + tag);
                    }
                    return codec.read(in);
                },
                (v, out) -> {
                    out.room(1)
                            .put(Objects.requireNonNull(tags.get(v.getClass())).byteValue());
                    of(v.getClass()).write(v, out);
                });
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
        return new Codec(
                in -> {
                    List<Object> values = new ArrayList<>();
                    for (int left = count(in); left > 0; left--) {
                        values.add(element.read(in));
                    }
                    return Collections.unmodifiableList(values);
                },
                (v, out) -> {
                    List<?> values = (List<?>) v;
                    out.room(4).putInt(values.size());
                    values.forEach(value -> element.write(value, out));
                });
    }

    private static Codec optional(Codec element) {
        return new Codec(in -> choice(in, 2) == 1 ? Optional.of(element.read(in)) : Optional.empty(), (v, out) -> {
            Optional<?> optional = (Optional<?>) v;
            BOOLEAN.write(optional.isPresent(), out);
            optional.ifPresent(value -> element.write(value, out));
        });
    }

    private static int choice(ByteBuffer in, int choices) {
        int choice = Byte.toUnsignedInt(in.get());
        if (choice >= choices) {
            throw new MalformedException("byte " + choice + " where one below " + choices + " belongs");
        }
        return choice;
    }

    /** A count never exceeds the bytes that remain, so a short message cannot ask for a large allocation. */
    private static int count(ByteBuffer in) {
        int count = in.getInt();
        if (count < 0 || count > in.remaining()) {
            throw new MalformedException("a count of " + count + " with " + in.remaining() + " bytes left");
        }
        return count;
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

    private static Object call(MethodHandle handle, Object argument) {
        try {
            return (Object) handle.invokeExact(argument);
        } catch (IllegalArgumentException e) {
            throw new MalformedException(String.valueOf(e.getMessage()), e);
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new AssertionError("records throw no checked exceptions", e);
        }
    }
}
