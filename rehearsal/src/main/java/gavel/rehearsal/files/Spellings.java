package gavel.rehearsal.files;

import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** How files spell an enum's constants: in lower case, and {@code NONE} as nothing. */
public final class Spellings<E extends Enum<E>> {
    private final Map<String, E> constants = new LinkedHashMap<>();

    public Spellings(Class<E> type) {
        for (E constant : type.getEnumConstants()) {
            constants.put(of(constant), constant);
        }
    }

    public static String of(Enum<?> constant) {
        return constant.name().equals("NONE") ? "" : constant.name().toLowerCase(Locale.ROOT);
    }

    public Optional<E> find(String word) {
        return Optional.ofNullable(constants.get(word));
    }

    @Override
    public String toString() {
        return constants.keySet().stream()
                .map(word -> word.isEmpty() ? "(empty)" : word)
                .collect(Collectors.joining(", "));
    }
}
