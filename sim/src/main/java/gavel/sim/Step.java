package gavel.sim;

import gavel.core.message.Message;
import gavel.rehearsal.lies.Records;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A step of some protocol, as the network sees it: a kind of message, and the value of its enum if it has one. The two
 * rounds of votes on a block are one kind of message, and it matters which of them is lost.
 */
record Step(Class<?> kind, Optional<Object> variant) {
    static final List<Step> ALL =
            Records.members(Message.class).stream().flatMap(Step::variants).toList();

    boolean matches(Message message) {
        return kind.isInstance(message)
                && variant.map(Arrays.asList(Records.parts(message))::contains).orElse(true);
    }

    @Override
    public String toString() {
        return Records.name(kind) + variant.map(value -> " " + value).orElse("");
    }

    private static Stream<Step> variants(Class<?> kind) {
        return Stream.of(kind.getRecordComponents())
                .map(RecordComponent::getType)
                .filter(Class::isEnum)
                .findFirst()
                .map(type ->
                        Stream.<Object>of(type.getEnumConstants()).map(value -> new Step(kind, Optional.of(value))))
                .orElse(Stream.of(new Step(kind, Optional.empty())));
    }
}
