package gavel.node.secrecy;

import gavel.crypto.group.Element;
import gavel.crypto.group.Group;
import gavel.crypto.group.Points;
import gavel.crypto.tdh2.Ciphertext;
import gavel.crypto.tdh2.Elements;
import gavel.crypto.tdh2.KeyShare;
import gavel.crypto.tdh2.Quorum;
import gavel.crypto.tdh2.Tdh2;
import gavel.crypto.tdh2.ThresholdKey;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One key share short of a quorum, and trying every group element that it hears in place of the last. */
record Coalition(ThresholdKey key, List<KeyShare> shares) {
    /** Whether any element, taken as the key itself or as this outsider's share, gives a plaintext that passes. */
    boolean opens(Ciphertext target, Predicate<byte[]> isRight, int outsider, List<Element> heard) {
        Points candidates = Group.standard().decode(heard);
        Points u = Group.standard().decode(target.u().bytes());
        List<Points> parts = new ArrayList<>();
        shares.forEach(share -> parts.add(u.multiply(share.secret()).select(new int[heard.size()])));
        parts.add(candidates);
        List<Integer> quorum = Stream.concat(shares.stream().map(KeyShare::validator), Stream.of(outsider))
                .toList();
        return Stream.concat(heard.stream(), new Quorum(key, quorum).combine(parts).elements().stream())
                .anyMatch(k -> isRight.test(Tdh2.unmask(target.u(), k, target.body())));
    }

    /** Every group element anywhere in a message, whatever the message says that it is. */
    static Stream<Element> elements(Object value) {
        return switch (value) {
            case Element element -> Stream.of(element);
            case Elements run ->
                Stream.iterate(0, i -> i < run.size(), i -> i + 1).map(run::get);
            case List<?> list -> list.stream().flatMap(Coalition::elements);
            case Record record ->
                Stream.of(record.getClass().getRecordComponents()).flatMap(part -> elements(read(part, record)));
            default -> Stream.empty();
        };
    }

    private static Object read(RecordComponent part, Record record) {
        try {
            return part.getAccessor().invoke(record);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("messages are public records", e);
        }
    }
}
