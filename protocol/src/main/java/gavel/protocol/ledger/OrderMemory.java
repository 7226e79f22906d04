package gavel.protocol.ledger;

import gavel.protocol.Edition;
import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.Wire;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * What stops an order acting twice. When an order is forgotten, so is the right to log any order
 * dated that early, and the effect of any that was signed before its block. References guard against people, who sign the same file twice; the latest 65,536 are kept whole,
 * and from {@link Edition#V5} on the others as {@link OldReferences}.
 */
public final class OrderMemory {
    static final int MAX_ORDERS = 4096;

    /** From {@link Edition#V7} on, so many of the last blocks' orders are kept whatever their dates, which any key can choose. */
    private static final int KEPT_BLOCKS = MAX_ORDERS / 2;

    static final int MAX_REFERENCES = 65_536;
    private static final Domain CONTENT = new Domain("reference");

    /**
     * An order that is in the log, and what became of it.
     *
     * @param height the block that holds the order
     */
    public record Decided(Digest order, long issuedNs, long height, Outcome outcome) {
        boolean tookEffect() {
            return !outcome.isRepeat() && !(outcome instanceof Outcome.Refused);
        }
    }

    public record Reference(String name, Digest content) {}

    public record Image(long forgottenNs, List<Decided> orders, List<Reference> references) {}

    /** The {@link Instruction#topic} of a decided order. */
    public record Topic(Digest order, Digest topic) {}

    /**
     * What an {@link Image} leaves out, since the orders of older logs have no topics.
     *
     * @param forgottenHeight the highest block whose order's topic is forgotten
     */
    public record Topics(long forgottenHeight, List<Topic> topics) {}

    private final Map<Digest, Decided> byOrder = new HashMap<>();
    private final TreeSet<Decided> byAge =
            new TreeSet<>(Comparator.comparingLong(Decided::issuedNs).thenComparing(Decided::order));
    private final SequencedMap<String, Reference> references = new LinkedHashMap<>();
    private final Map<Digest, Topic> topics = new LinkedHashMap<>();
    private final OldReferences oldReferences = new OldReferences();
    private final Supplier<Edition> rules;
    private long forgottenNs;
    private long forgottenHeight;

    OrderMemory(Supplier<Edition> rules) {
        this.rules = rules;
    }

    OldReferences oldReferences() {
        return oldReferences;
    }

    Optional<Decided> decided(Order order) {
        return Optional.ofNullable(byOrder.get(order.subject()));
    }

    boolean tooOld(Order order) {
        return order.issuedNs() <= forgottenNs;
    }

    /** Whether its height shows that it is none of those forgotten. */
    boolean followsAllForgotten(Order order) {
        return forgottenHeight > 0 && order.height() >= forgottenHeight;
    }

    /** Whether it was signed after the order in the block at this height was decided. */
    boolean follows(Order order, long block) {
        return block <= order.height()
                || (order.ranksByDate()
                        && !tooOld(order)
                        && byAge.stream()
                                .noneMatch(
                                        other -> other.height() == block && order.precedes(other.issuedNs(), block)));
    }

    /**
     * Whether an order on the same topic has been decided, or may have been, since this one was signed. {@link Amendments} that take
     * effect are ordered among themselves, so the same figures may be given twice in one outage with others between.
     */
    boolean isOvertaken(Order order) {
        boolean amends = order.instruction() instanceof Instruction.Amend;
        return order.precedes(forgottenNs, forgottenHeight)
                || decidedSince(order).stream()
                        .anyMatch(other -> !(amends && other.outcome() instanceof Outcome.Applied));
    }

    /** Whether only bars that took effect may have overtaken it. A repeat is none, and so ends every earlier attempt. */
    boolean isOvertakenOnlyByBars(Order order) {
        List<Decided> since = decidedOn(order.instruction().topic()).stream()
                .filter(other -> order.mayPrecede(other.issuedNs(), other.height()))
                .toList();
        return !since.isEmpty()
                && !order.precedes(forgottenNs, forgottenHeight)
                && since.stream()
                        .allMatch(other -> other.outcome() instanceof Outcome.Barred barred && !barred.repeated());
    }

    boolean isOvertakenByALaterDate(Order order) {
        return decidedSince(order).stream().anyMatch(other -> other.issuedNs() > order.issuedNs());
    }

    private List<Decided> decidedSince(Order order) {
        return decidedOn(order.instruction().topic()).stream()
                .filter(other -> order.precedes(other.issuedNs(), other.height()))
                .toList();
    }

    List<Decided> decidedOn(Digest topic) {
        return topics.values().stream()
                .filter(known -> known.topic().equals(topic))
                .map(known -> Objects.requireNonNull(byOrder.get(known.order())))
                .toList();
    }

    Optional<Boolean> isSuperseded(Digest order) {
        return Optional.ofNullable(byOrder.get(order))
                .map(own -> Optional.ofNullable(topics.get(order)).stream()
                        .flatMap(known -> decidedOn(known.topic()).stream())
                        .anyMatch(other -> other.height() > own.height() && other.tookEffect()));
    }

    /** Call it before the order is remembered. */
    void noteTopic(Order order) {
        topics.put(
                order.subject(), new Topic(order.subject(), order.instruction().topic()));
    }

    void remember(Decided decided) {
        byOrder.put(decided.order(), decided);
        byAge.add(decided);
        if (byAge.size() > MAX_ORDERS) {
            long keptFrom = rules.get().has(Edition.V7) ? decided.height() - KEPT_BLOCKS : Long.MAX_VALUE;
            Decided oldest = byAge.stream()
                    .filter(known -> known.height() < keptFrom)
                    .findFirst()
                    .orElseThrow();
            byAge.remove(oldest);
            byOrder.remove(oldest.order());
            forgottenNs = Math.max(forgottenNs, oldest.issuedNs());
            if (topics.remove(oldest.order()) != null) {
                forgottenHeight = Math.max(forgottenHeight, oldest.height());
            }
        }
    }

    /** Rules on an instruction that moves money under a reference. */
    Ruling once(String name, Instruction instruction, Supplier<Ruling> judge) {
        Reference reference = new Reference(name, CONTENT.hash(Wire.encode(Instruction.class, instruction)));
        Optional<Boolean> matches = Optional.ofNullable(references.get(name))
                .map(reference::equals)
                .or(() -> oldReferences.matches(reference));
        if (matches.isEmpty()) {
            return judge.get().and(() -> use(reference));
        }
        RefusedException.unless(matches.get(), Refusal.REFERENCE_TAKEN, name);
        return Ruling.REPEATED;
    }

    void use(Reference reference) {
        references.put(reference.name(), reference);
        if (references.size() > MAX_REFERENCES) {
            Reference oldest = references.pollFirstEntry().getValue();
            if (rules.get().has(Edition.V5)) {
                oldReferences.add(oldest);
            }
        }
    }

    Image image() {
        return new Image(forgottenNs, List.copyOf(byAge), List.copyOf(references.values()));
    }

    Topics topics() {
        return new Topics(forgottenHeight, List.copyOf(topics.values()));
    }

    void restore(Image image, Optional<Topics> known) {
        topics.clear();
        known.ifPresent(it -> it.topics().forEach(topic -> topics.put(topic.order(), topic)));
        forgottenHeight = known.map(Topics::forgottenHeight).orElse(0L);
        byOrder.clear();
        byAge.clear();
        references.clear();
        forgottenNs = image.forgottenNs();
        image.orders().forEach(this::remember);
        image.references().forEach(this::use);
    }
}
