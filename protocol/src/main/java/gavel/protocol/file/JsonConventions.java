package gavel.protocol.file;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.deser.Deserializers;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.NopAnnotationIntrospector;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.databind.jsontype.TypeResolverBuilder;
import com.fasterxml.jackson.databind.jsontype.impl.StdTypeResolverBuilder;
import com.fasterxml.jackson.databind.module.SimpleModule;
import gavel.protocol.Money;
import gavel.wire.Bytes;
import gavel.wire.Fixed;
import gavel.wire.Wire;
import java.io.IOException;
import java.io.Reader;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Teaches Jackson the rules that {@link Json} lists, so that no record needs an annotation. */
final class JsonConventions extends SimpleModule {
    private static final long serialVersionUID = 1;
    private static final HexFormat HEX = HexFormat.of();
    private static final Pattern MONEY = Pattern.compile("[0-9]{1,14}(\\.[0-9]{1,2})?");

    JsonConventions() {
        addSerializer(Fixed.class, writer(value -> HEX.formatHex(value.bytes())));
        addSerializer(byte[].class, hexWriter(bytes -> bytes));
        addDeserializer(byte[].class, reader(HEX::parseHex));
        addSerializer(Bytes.class, hexWriter(Bytes::array));
        addDeserializer(Bytes.class, reader(hex -> new Bytes(HEX.parseHex(hex))));
        addSerializer(Money.class, writer(Money::toString));
        addDeserializer(Money.class, reader(JsonConventions::money));
        addSerializer(Path.class, writer(Path::toString));
        addSerializer(Instant.class, writer(Instant::toString));
        addDeserializer(Instant.class, reader(Instant::parse));
    }

    @Override
    public void setupModule(SetupContext context) {
        super.setupModule(context);
        context.appendAnnotationIntrospector(new Introspector());
        context.addDeserializers(new Deserializers.Base() {
            @Override
            public @Nullable JsonDeserializer<?> findBeanDeserializer(
                    JavaType type, DeserializationConfig config, BeanDescription description) {
                return type.isTypeOrSubTypeOf(Fixed.class)
                        ? reader(hex -> Wire.decode(type.getRawClass(), HEX.parseHex(hex)))
                        : null;
            }
        });
    }

    private static Money money(String text) {
        if (!MONEY.matcher(text).matches()) {
            throw new IllegalArgumentException("money is written like \"1234.50\"");
        }
        return new Money(new BigDecimal(text).movePointRight(2).longValueExact());
    }

    private static <T> JsonSerializer<T> writer(Function<T, String> text) {
        return new JsonSerializer<>() {
            @Override
            public void serialize(T value, JsonGenerator out, SerializerProvider provider) throws IOException {
                out.writeString(text.apply(value));
            }
        };
    }

    /** It makes no string, which would take twice the bytes. */
    private static <T> JsonSerializer<T> hexWriter(Function<T, byte[]> content) {
        return new JsonSerializer<>() {
            @Override
            public void serialize(T value, JsonGenerator out, SerializerProvider provider) throws IOException {
                byte[] bytes = content.apply(value);
                out.writeString(new HexDigits(bytes), 2 * bytes.length);
            }
        };
    }

    private static final class HexDigits extends Reader {
        private final byte[] bytes;
        private int at;

        HexDigits(byte[] bytes) {
            this.bytes = bytes;
        }

        @Override
        public int read(char[] to, int from, int most) {
            int count = Math.min(most, 2 * bytes.length - at);
            for (int i = 0; i < count; i++, at++) {
                to[from + i] = at % 2 == 0 ? HEX.toHighHexDigit(bytes[at / 2]) : HEX.toLowHexDigit(bytes[at / 2]);
            }
            return count == 0 && most > 0 ? -1 : count;
        }

        @Override
        public void close() {}
    }

    private static <T> JsonDeserializer<T> reader(Function<String, T> parse) {
        return new JsonDeserializer<>() {
            @Override
            public T deserialize(JsonParser in, DeserializationContext context) throws IOException {
                if (!in.hasToken(JsonToken.VALUE_STRING)) {
                    return context.reportInputMismatch(this, "it must be text in quotes");
                }
                try {
                    return parse.apply(in.getText());
                } catch (IllegalArgumentException e) {
                    return context.reportInputMismatch(this, "%s", e.getMessage());
                }
            }
        };
    }

    private static final class Introspector extends NopAnnotationIntrospector {
        private static final long serialVersionUID = 1;

        @Override
        public JsonFormat.@Nullable Value findFormat(Annotated member) {
            return member.getName().endsWith("Ns") ? JsonFormat.Value.forShape(JsonFormat.Shape.STRING) : null;
        }

        @Override
        public JsonSetter.Value findSetterInfo(Annotated member) {
            boolean optional = member.getRawType().equals(Optional.class);
            return JsonSetter.Value.construct(optional ? Nulls.AS_EMPTY : Nulls.FAIL, Nulls.FAIL);
        }

        @Override
        public @Nullable TypeResolverBuilder<?> findTypeResolver(
                MapperConfig<?> config, AnnotatedClass type, JavaType base) {
            Class<?> raw = type.getRawType();
            boolean member =
                    raw.isRecord() && Arrays.stream(raw.getInterfaces()).anyMatch(Introspector::isUnion);
            return isUnion(raw) || member
                    ? new StdTypeResolverBuilder()
                            .init(JsonTypeInfo.Id.NAME, null)
                            .inclusion(JsonTypeInfo.As.PROPERTY)
                            .typeProperty("type")
                    : null;
        }

        @Override
        public @Nullable List<NamedType> findSubtypes(Annotated type) {
            return type instanceof AnnotatedClass && isUnion(type.getRawType())
                    ? Arrays.stream(type.getRawType().getPermittedSubclasses())
                            .map(NamedType::new)
                            .toList()
                    : null;
        }

        @Override
        public String findTypeName(AnnotatedClass type) {
            return PropertyNamingStrategies.SnakeCaseStrategy.INSTANCE.translate(
                    type.getRawType().getSimpleName());
        }

        private static boolean isUnion(Class<?> type) {
            return type.isInterface()
                    && type.isSealed()
                    && type.getPackageName().startsWith("gavel.");
        }
    }
}
