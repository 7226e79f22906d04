package gavel.wire;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.function.Function;
import java.util.function.LongConsumer;

/**
 * The one binary encoding, derived from a type's declaration. Each value has exactly one encoding.
 *
 * <ul>
 *   <li>{@code int} and {@code long}: 4 and 8 bytes, big-endian. {@code boolean}: one byte, 0 or 1.
 *   <li>An enum: one byte, its position. A {@link Fixed}: its bytes.
 *   <li>{@code byte[]}, {@code String} (UTF-8) and {@code List}: an int count, then the content.
 *   <li>{@code Optional}: a boolean, then the value if there is one. But see {@link Added}.
 *   <li>A record: its components in order. A sealed interface: the record's {@link Tag}, then the record.
 * </ul>
 *
 * <p>Decoding runs each record's constructor, so that is where limits and ranges belong. Types cannot be recursive,
 * which bounds nesting. Records must be public.
 */
public final class Wire {
    private Wire() {}

    /** Derives the type's encoding now, and not when it is first used. */
    public static void prepare(Class<?> type) {
        var _ = Codecs.of(type);
    }

    /** Encodes a value as its own class, so with no tag. */
    public static byte[] encode(Object value) {
        return concat(value);
    }

    /** The same, but before it allocates it tells {@code room} how many bytes it will then hold, and that may throw. */
    public static byte[] encodeWithin(LongConsumer room, Object value) {
        return concatTo(new Output(room), value);
    }

    /** Encodes a value as {@code type}, with its tag if that is a sealed interface. */
    public static <T> byte[] encode(Class<T> type, T value) {
        Output out = new Output();
        Codecs.of(type).write(value, out);
        return out.toBytes();
    }

    /** Encodes each value as its own class, one after another. */
    public static byte[] concat(Object... values) {
        return concatTo(new Output(), values);
    }

    private static byte[] concatTo(Output out, Object... values) {
        for (Object value : values) {
            Codecs.of(value instanceof Enum<?> e ? e.getDeclaringClass() : value.getClass())
                    .write(value, out);
        }
        return out.toBytes();
    }

    /** Decodes all of {@code bytes}, or throws {@link MalformedException}. */
    public static <T> T decode(Class<T> type, byte[] bytes) {
        return decode(type, ByteBuffer.wrap(bytes));
    }

    /** Decodes all that remains of {@code in}, or throws {@link MalformedException}. */
    public static <T> T decode(Class<T> type, ByteBuffer in) {
        return type.cast(readAll(type, in, Codecs.of(type)::read));
    }

    /**
     * At most how many bytes of heap it would take to {@link #decode} all that remains of {@code in}, which can be ten times
     * as many as that. It may throw {@link MalformedException}, but does not check what constructors do.
     */
    public static long decodedBytes(Class<?> type, ByteBuffer in) {
        return readAll(type, in, Codecs.of(type).scale()::weigh);
    }

    private static <T> T readAll(Class<?> type, ByteBuffer in, Function<ByteBuffer, T> reader) {
        T value;
        try {
            value = reader.apply(in);
        } catch (BufferUnderflowException e) {
            throw new MalformedException("the " + type.getSimpleName() + " is cut short", e);
        }
        if (in.hasRemaining()) {
            throw new MalformedException(in.remaining() + " bytes follow the " + type.getSimpleName());
        }
        return value;
    }
}
