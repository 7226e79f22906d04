package gavel.node.api;

import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import gavel.protocol.Money;
import gavel.wire.Fixed;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Derives the OpenAPI file's schemas from the records, by the rules of their JSON form. */
final class Schemas {
    private final Map<Class<?>, String> names = new HashMap<>();
    private final Map<String, String> definitions = new TreeMap<>();

    static String yaml(List<Class<?>> roots) throws ReflectiveOperationException {
        Schemas schemas = new Schemas();
        for (Class<?> root : roots) {
            schemas.inline(root);
        }
        return schemas.definitions.entrySet().stream()
                .map(schema ->
                        "    " + schema.getKey() + ":\n" + schema.getValue().indent(6))
                .collect(Collectors.joining());
    }

    private String inline(Type type) throws ReflectiveOperationException {
        if (type instanceof ParameterizedType generic) {
            String element = inline(generic.getActualTypeArguments()[0]);
            return generic.getRawType().equals(List.class) ? "{type: array, items: " + element + "}" : element;
        }
        Class<?> plain = (Class<?>) type;
        return switch (plain.getSimpleName()) {
            case "int", "Integer" -> "{type: integer}";
            case "long", "Long" -> "{type: integer, format: int64}";
            case "boolean", "Boolean" -> "{type: boolean}";
            case "String" -> "{type: string}";
            case "byte[]", "Bytes" -> "{type: string, contentEncoding: base16}";
            default -> "{$ref: \"" + OpenApi.SCHEMAS + define(plain) + "\"}";
        };
    }

    /** Of two records with one name, the later gets its package too. */
    private String define(Class<?> type) throws ReflectiveOperationException {
        if (!names.containsKey(type)) {
            String name =
                    type.getCanonicalName().substring(type.getPackageName().length() + 1);
            names.put(
                    type,
                    names.containsValue(name) ? type.getPackageName().replaceAll(".*\\.", "") + "." + name : name);
            definitions.put(names.get(type), definition(type));
        }
        return names.get(type);
    }

    private String definition(Class<?> type) throws ReflectiveOperationException {
        if (type.equals(Money.class)) {
            return "{type: string, pattern: '^[0-9]+\\.[0-9]{2}$'}";
        }
        if (Fixed.class.isAssignableFrom(type)) {
            return "{type: string, pattern: '^[0-9a-f]{"
                    + 2 * type.getField("SIZE").getInt(null) + "}$'}";
        }
        if (type.isEnum()) {
            return "type: string\nenum: "
                    + Stream.of(type.getEnumConstants())
                            .map(constant -> ((Enum<?>) constant).name().toLowerCase(Locale.ROOT))
                            .toList();
        }
        if (type.isRecord()) {
            return object(type);
        }
        StringBuilder union = new StringBuilder("oneOf:\n");
        StringBuilder mapping = new StringBuilder("discriminator:\n  propertyName: type\n  mapping:\n");
        for (Class<?> member : members(type)) {
            union.append("  - ").append(inline(member)).append('\n');
            mapping.append("    %s: \"%s%s\"\n".formatted(tag(member), OpenApi.SCHEMAS, define(member)));
        }
        return union.append(mapping).toString();
    }

    private static List<Class<?>> members(Class<?> type) {
        return type.isRecord()
                ? List.of(type)
                : Stream.of(type.getPermittedSubclasses())
                        .flatMap(member -> members(member).stream())
                        .toList();
    }

    private static String tag(Class<?> member) {
        return PropertyNamingStrategies.SnakeCaseStrategy.INSTANCE.translate(member.getSimpleName());
    }

    private String object(Class<?> type) throws ReflectiveOperationException {
        List<String> required = new ArrayList<>();
        StringBuilder properties = new StringBuilder();
        if (Stream.of(type.getInterfaces()).anyMatch(Class::isSealed)) {
            required.add("type");
            properties.append("  type: {type: string, enum: [%s]}\n".formatted(tag(type)));
        }
        for (RecordComponent part : type.getRecordComponents()) {
            if (!part.getType().equals(Optional.class)) {
                required.add(part.getName());
            }
            String schema = part.getName().endsWith("Ns")
                    ? "{type: string, pattern: '^-?[0-9]+$'}"
                    : inline(part.getGenericType());
            properties.append("  %s: %s\n".formatted(part.getName(), schema));
        }
        return "type: object\nrequired: " + required + "\nproperties:\n" + properties;
    }
}
