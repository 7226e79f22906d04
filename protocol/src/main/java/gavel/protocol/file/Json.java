package gavel.protocol.file;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.util.DefaultIndenter;
import com.fasterxml.jackson.core.util.DefaultPrettyPrinter;
import com.fasterxml.jackson.core.util.Separators;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.exc.InvalidNullException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.datatype.jdk8.Jdk8Module;
import gavel.wire.MalformedException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The one JSON form of our records.
 *
 * <ul>
 *   <li>A record is an object of its components. Each is required, except that an empty Optional is left out.
 *   <li>A sealed interface adds {@code "type"}, the record's name in snake case. An enum is its name in lower case.
 *   <li>Bytes and {@code Fixed} values are hex. {@code Money} is decimal text such as "1234.50".
 *   <li>A long whose name ends in {@code Ns} is decimal text, because JavaScript would round the number.
 * </ul>
 */
public final class Json {
    private static final int MAX_DEPTH = 32;
    private static final int MAX_STRING_CHARS = 64 << 20;

    private static final ObjectMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxNestingDepth(MAX_DEPTH)
                            .maxStringLength(MAX_STRING_CHARS)
                            .build())
                    .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                    .build())
            .addModules(new Jdk8Module(), new JsonConventions())
            .defaultPropertyInclusion(
                    JsonInclude.Value.construct(JsonInclude.Include.NON_ABSENT, JsonInclude.Include.ALWAYS))
            .defaultPrettyPrinter(new DefaultPrettyPrinter(Separators.createDefaultInstance()
                            .withObjectFieldValueSpacing(Separators.Spacing.AFTER)
                            .withArrayEmptySeparator(""))
                    .withArrayIndenter(DefaultIndenter.SYSTEM_LINEFEED_INSTANCE))
            .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
            .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
            .visibility(PropertyAccessor.IS_GETTER, JsonAutoDetect.Visibility.NONE)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS, DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
            .build();

    private Json() {}

    /** For trees and streams. Do not configure it. */
    public static ObjectMapper mapper() {
        return MAPPER;
    }

    public static byte[] encode(Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (JsonProcessingException e) {
            throw new IllegalStateException(value.getClass() + " has no JSON form", e);
        }
    }

    /** The same, but it first counts the bytes and tells {@code room} how many there are so far, and that may throw. */
    public static byte[] encodeWithin(LongConsumer room, Object value) {
        long[] size = {0};
        write(value, part -> room.accept(size[0] += part.remaining()));
        ByteBuffer all = ByteBuffer.allocate(Math.toIntExact(size[0]));
        write(value, all::put);
        return all.array();
    }

    private static void write(Object value, Consumer<ByteBuffer> parts) {
        OutputStream out = new OutputStream() {
            @Override
            public void write(int one) {
                write(new byte[] {(byte) one}, 0, 1);
            }

            @Override
            public void write(byte[] bytes, int from, int count) {
                parts.accept(ByteBuffer.wrap(bytes, from, count));
            }
        };
        try {
            MAPPER.writeValue(out, value);
        } catch (IOException e) {
            // Jackson wraps what the stream throws.
            throw e.getCause() instanceof RuntimeException cause
                    ? cause
                    : new IllegalStateException(value.getClass() + " has no JSON form", e);
        }
    }

    public static String pretty(Object value) {
        try {
            return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value);
        } catch (JsonProcessingException e) {
            throw new IllegalStateException(value.getClass() + " has no JSON form", e);
        }
    }

    /** Throws {@link MalformedException}, which says where the JSON is wrong. */
    public static <T> T decode(Class<T> type, byte[] json) {
        return read(MAPPER.reader(), type, json);
    }

    /** The same for what a later release may have written. It passes over fields that this one does not know. */
    public static <T> T decodeKnown(Class<T> type, byte[] json) {
        return read(MAPPER.reader().without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES), type, json);
    }

    private static <T> T read(ObjectReader reader, Class<T> type, byte[] json) {
        try {
            return present(reader.readValue(json, type));
        } catch (JsonProcessingException e) {
            throw malformed(e);
        } catch (IOException e) {
            throw new MalformedException("it is not text", new UncheckedIOException(e));
        }
    }

    public static <T> T decode(Class<T> type, String json) {
        return decode(type, json.getBytes(StandardCharsets.UTF_8));
    }

    public static <T> T decode(Class<T> type, JsonNode tree) {
        try {
            return present(MAPPER.treeToValue(tree, type));
        } catch (JsonProcessingException e) {
            throw malformed(e);
        }
    }

    private static <T> T present(@Nullable T value) {
        if (value == null) {
            throw new MalformedException("it is null");
        }
        return value;
    }

    private static MalformedException malformed(JsonProcessingException error) {
        String cause = switch (error) {
            case InvalidNullException _ -> "it is missing";
            case UnrecognizedPropertyException _ -> "there is no such field";
            default ->
                error.getCause() instanceof IllegalArgumentException refused
                        ? refused.getMessage()
                        : error.getOriginalMessage();
        };
        StringBuilder path = new StringBuilder();
        if (error instanceof JsonMappingException mapping) {
            for (JsonMappingException.Reference step : mapping.getPath()) {
                path.append(step.getFieldName() == null ? "[" + step.getIndex() + "]" : "." + step.getFieldName());
            }
        }
        String place = !path.isEmpty()
                ? path.substring(path.charAt(0) == '.' ? 1 : 0) + ": "
                : error.getLocation() != null && error.getLocation().getLineNr() > 0
                        ? "line " + error.getLocation().getLineNr() + ": "
                        : "";
        return new MalformedException(place + cause, error);
    }
}
