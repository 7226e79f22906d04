package gavel.rehearsal.lies;

import gavel.wire.Fixed;
import gavel.wire.MalformedException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Takes messages apart and puts them together by their declarations, so that a new message needs no new code here. */
public final class Records {
    private static final ClassValue<RecordComponent[]> COMPONENTS = new ClassValue<>() {
        @Override
        protected RecordComponent[] computeValue(Class<?> type) {
            return type.getRecordComponents();
        }
    };

    private Records() {}

    /** The records that a sealed interface stands for. */
    public static List<Class<?>> members(Class<?> type) {
        return type.isSealed()
                ? Arrays.stream(Objects.requireNonNull(type.getPermittedSubclasses()))
                        .flatMap(permitted -> members(permitted).stream())
                        .distinct()
                        .toList()
                : List.of(type);
    }

    /** Such as LaneMessage.Propose. */
    public static String name(Class<?> type) {
        return type.getName().substring(type.getPackageName().length() + 1).replace('$', '.');
    }

    /** Every value of this type inside {@code whole}, at any depth. */
    public static <T> List<T> find(Object whole, Class<T> type) {
        List<T> found = new ArrayList<>();
        rewrite(whole, type, part -> {
            found.add(part);
            return part;
        });
        return found;
    }

    /** {@code whole}, with each value of this type inside it replaced. What does not change is not copied. */
    @SuppressWarnings("ReferenceEquality") // An unchanged part is the same object.
    public static <T> Object rewrite(Object whole, Class<T> type, UnaryOperator<T> change) {
        if (type.isInstance(whole)) {
            return change.apply(type.cast(whole));
        }
        Object[] parts = parts(whole);
        boolean changed = false;
        for (int i = 0; i < parts.length; i++) {
            Object before = parts[i];
            parts[i] = rewrite(before, type, change);
            changed |= parts[i] != before;
        }
        if (!changed) {
            return whole;
        }
        return switch (whole) {
            case Optional<?> _ -> Optional.of(parts[0]);
            case List<?> _ -> List.of(parts);
            default -> create(whole.getClass(), parts);
        };
    }

    /** A record's components, or a container's elements. Any other value has none. */
    public static Object[] parts(Object whole) {
        return switch (whole) {
            case Fixed _ -> new Object[0];
            case Optional<?> optional -> optional.stream().toArray();
            case List<?> list -> list.toArray();
            case Record record -> values(record);
            default -> new Object[0];
        };
    }

    private static Object[] values(Object record) {
        RecordComponent[] components = COMPONENTS.get(record.getClass());
        Object[] values = new Object[components.length];
        try {
            for (int i = 0; i < values.length; i++) {
                values[i] = components[i].getAccessor().invoke(record);
            }
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(record.getClass() + " is not a public record", e);
        }
        return values;
    }

    /**
     * Makes a record from its components.
     *
     * @throws MalformedException if the record's constructor refuses the values
     */
    public static Object create(Class<?> type, Object[] values) {
        Class<?>[] types = Arrays.stream(COMPONENTS.get(type))
                .map(RecordComponent::getType)
                .toArray(Class<?>[]::new);
        try {
            return type.getConstructor(types).newInstance(values);
        } catch (InvocationTargetException e) {
            if (e.getCause() instanceof IllegalArgumentException refusal) {
                throw new MalformedException(String.valueOf(refusal.getMessage()), refusal);
            }
            throw new IllegalStateException("the constructor of " + type + " failed", e);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(type + " is not a public record", e);
        }
    }
}
