package gavel.core;

import gavel.core.host.Host;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** What a collector could not free, as far as the project's own fields and their collections lead. It stops at a host. */
public final class Reachable {
    private static final ClassValue<List<Field>> FIELDS = new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
            List<Field> fields = Stream.<Class<?>>iterate(
                            type, it -> it.getPackageName().startsWith("gavel."), Class::getSuperclass)
                    .flatMap(it -> Stream.of(it.getDeclaredFields()))
                    .filter(field -> !field.getType().isPrimitive() && !Modifier.isStatic(field.getModifiers()))
                    .toList();
            fields.forEach(field -> field.setAccessible(true));
            return fields;
        }
    };

    private Reachable() {}

    public static <T> List<T> from(Class<T> type, Object... roots) {
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        Deque<Object> open = new ArrayDeque<>(List.of(roots));
        while (!open.isEmpty()) {
            Object next = open.pop();
            if (!(next instanceof Host) && seen.add(next)) {
                referents(next).filter(Objects::nonNull).forEach(open::push);
            }
        }
        return seen.stream().filter(type::isInstance).map(type::cast).toList();
    }

    /** The least that all of it takes, with references of 4 bytes. A string counts as UTF-16, as one with a euro sign is. */
    public static long bytes(Object... roots) {
        return from(Object.class, roots).stream()
                .mapToLong(object -> switch (object) {
                    case String text -> 40 + 2L * text.length();
                    case byte[] bytes -> 16L + bytes.length;
                    case Collection<?> all -> 16 + 4L * all.size();
                    default -> 16 + 4L * FIELDS.get(object.getClass()).size();
                })
                .sum();
    }

    private static Stream<?> referents(Object object) {
        return switch (object) {
            case Collection<?> all -> all.stream();
            case Map<?, ?> map -> Stream.concat(map.keySet().stream(), map.values().stream());
            case Optional<?> optional -> optional.stream();
            case Object[] array -> Arrays.stream(array);
            default -> FIELDS.get(object.getClass()).stream().flatMap(field -> read(field, object));
        };
    }

    private static Stream<Object> read(Field field, Object object) {
        try {
            return Stream.ofNullable(field.get(object));
        } catch (IllegalAccessException e) {
            throw new LinkageError(field.toString(), e);
        }
    }
}
