package gavel.wire;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.nio.ByteBuffer;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * One type's reader and writer. They are method handles, so a record's are made by joining its components', and the JVM
 * compiles the whole as if it had been written out by hand.
 *
 * @param reader takes a ByteBuffer and returns an Object
 * @param writer takes an Object and an Output
 */
record Codec(MethodHandle reader, MethodHandle writer, Scale scale) {
    private static final MethodHandle APPLY = method(Function.class, "apply", Object.class, Object.class);
    private static final MethodHandle ACCEPT =
            method(BiConsumer.class, "accept", void.class, Object.class, Object.class);

    Codec {
        reader = reader.asType(methodType(Object.class, ByteBuffer.class));
        writer = writer.asType(methodType(void.class, Object.class, Output.class));
    }

    static Codec of(Function<ByteBuffer, Object> reader, BiConsumer<Object, Output> writer, Scale scale) {
        return new Codec(APPLY.bindTo(reader), ACCEPT.bindTo(writer), scale);
    }

    /** A constructor's IllegalArgumentException comes out as a {@link MalformedException}. */
    Object read(ByteBuffer in) {
        try {
            return (Object) reader.invokeExact(in);
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    void write(Object value, Output out) {
        try {
            writer.invokeExact(value, out);
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    static RuntimeException unchecked(Throwable thrown) {
        return switch (thrown) {
            case MalformedException e -> e;
            case IllegalArgumentException e -> new MalformedException(String.valueOf(e.getMessage()), e);
            case RuntimeException e -> e;
            case Error e -> throw e;
            default -> throw new AssertionError("records throw no checked exceptions", thrown);
        };
    }

    private static MethodHandle method(Class<?> owner, String name, Class<?> returned, Class<?>... parameters) {
        try {
            return MethodHandles.publicLookup().findVirtual(owner, name, methodType(returned, parameters));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(name, e);
        }
    }
}
