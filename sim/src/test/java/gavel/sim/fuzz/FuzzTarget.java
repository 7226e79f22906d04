package gavel.sim.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import gavel.protocol.Cluster;
import gavel.protocol.Names;
import gavel.protocol.api.Pass;
import gavel.protocol.file.Json;
import gavel.protocol.lane.LaneId;
import gavel.rehearsal.lies.Records;
import gavel.wire.Digest;
import gavel.wire.MalformedException;
import gavel.wire.Wire;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Jazzer's entry point. The first byte chooses a parser, which gets the rest. It throws only on a bug. */
public final class FuzzTarget {
    /** @param example encodes a value of {@code type}, for the fuzzer to start from */
    record Parser(Class<?> type, Function<Object, byte[]> example, Consumer<byte[]> check) {}

    static final List<Parser> PARSERS = Stream.of(
                    Inbound.ALL.stream().map(FuzzTarget::wire),
                    Inbound.FROM_VALIDATORS.stream().map(FuzzTarget::json),
                    Stream.of(
                            text(Pass.class, Pass::header, Pass::parse),
                            text(LaneId.class, LaneId::toString, LaneId::parse),
                            text(Digest.class, Digest::toString, Digest::fromHex),
                            text(String.class, String::toString, name -> Names.check("account", name))))
            .flatMap(Function.identity())
            .toList();

    private FuzzTarget() {}

    public static void fuzzerTestOneInput(byte[] input) {
        if (input.length > 0) {
            PARSERS.get(Byte.toUnsignedInt(input[0]) % PARSERS.size())
                    .check()
                    .accept(Arrays.copyOfRange(input, 1, input.length));
        }
    }

    static <T> byte[] encode(Class<T> type, Object value) {
        return Wire.encode(type, type.cast(value));
    }

    /** Bytes are refused as malformed, or are the one encoding of a value that can be verified without throwing. */
    private static Parser wire(Class<?> type) {
        return new Parser(type, value -> encode(type, value), bytes -> {
            Object value;
            try {
                value = Wire.decode(type, bytes);
            } catch (MalformedException refused) {
                return;
            }
            if (!Arrays.equals(encode(type, value), bytes)) {
                throw new AssertionError("a second encoding of " + value);
            }
            verifyAll(value);
        });
    }

    /** JSON is refused as malformed, or gives a value that the binary form can carry too. */
    private static Parser json(Class<?> type) {
        return new Parser(type, Json::encode, bytes -> {
            Object value;
            try {
                value = Json.decode(type, bytes);
            } catch (MalformedException refused) {
                return;
            }
            Wire.decode(type, encode(type, value));
        });
    }

    /** A path, query or header is understood, or refused in the one way that the API answers with a 400. */
    private static <T> Parser text(Class<T> type, Function<T, String> write, Consumer<String> parse) {
        return new Parser(type, value -> write.apply(type.cast(value)).getBytes(UTF_8), bytes -> {
            try {
                parse.accept(new String(bytes, UTF_8));
            } catch (IllegalArgumentException refused) {
                // As it should be.
            }
        });
    }

    /** Calls {@code verify(Cluster)} on every part that has it, since that is what a receiver does next. */
    private static void verifyAll(Object value) {
        for (Method method : value.getClass().getMethods()) {
            if (method.getName().equals("verify")
                    && List.of(method.getParameterTypes()).equals(List.of(Cluster.class))) {
                try {
                    method.invoke(value, Arbitrary.CLUSTER);
                } catch (ReflectiveOperationException e) {
                    throw new LinkageError(method + " threw", e);
                }
            }
        }
        Arrays.stream(Records.parts(value)).forEach(FuzzTarget::verifyAll);
    }
}
