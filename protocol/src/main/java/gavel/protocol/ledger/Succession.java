package gavel.protocol.ledger;

import gavel.crypto.tdh2.ThresholdKey;
import gavel.protocol.Cluster;
import gavel.protocol.Edition;
import gavel.protocol.Roster;
import gavel.wire.Digest;
import gavel.wire.MalformedException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where a ledger's accounts came from, and where they went. */
final class Succession {
    /** Enough for a ledger at every limit, with 40 million old references. */
    private static final int MAX_PAGES = 256;

    private static final int MAX_PAGES_IN_V4 = 96;

    private final Cluster cluster;
    private final List<byte[]> pages = new ArrayList<>();
    private final SequencedSet<String> names = new LinkedHashSet<>();
    private boolean recalled;
    private @Nullable Checkpoint arriving;
    private Optional<Digest> predecessor = Optional.empty();
    private Optional<Digest> successor = Optional.empty();

    Succession(Cluster cluster) {
        this.cluster = cluster;
    }

    Optional<Digest> predecessor() {
        return predecessor;
    }

    Optional<Digest> successor() {
        return successor;
    }

    /** Whether an earlier cluster had an auction of this name. */
    boolean hasName(String auction) {
        return names.contains(auction);
    }

    /** Only the second cluster can tell without a recall, since its names came all together or not at all. */
    boolean knowsNames() {
        int epoch = cluster.roster().epoch();
        return epoch == 1 || recalled || (epoch == 2 && !names.isEmpty());
    }

    boolean isRecalled() {
        return recalled;
    }

    void markRecalled() {
        recalled = true;
    }

    List<String> names() {
        return List.copyOf(names);
    }

    /** It keeps as many as one cluster can have, the latest last. */
    void restoreNames(Stream<String> oldestFirst) {
        names.clear();
        oldestFirst.forEach(names::addLast);
        while (names.size() > Ledger.MAX_AUCTIONS) {
            names.removeFirst();
        }
    }

    Ruling recall(List<String> oldestFirst) {
        return recalled && names.containsAll(oldestFirst)
                ? Ruling.REPEATED
                : Ruling.applied(() -> {
                    restoreNames(Stream.concat(oldestFirst.stream(), names().stream()));
                    markRecalled();
                });
    }

    Ruling recallV1(List<String> oldestFirst) {
        return predecessor.isPresent() && names.isEmpty()
                ? Ruling.applied(() -> restoreNames(oldestFirst.stream()))
                : Ruling.REPEATED;
    }

    boolean awaitsInheritance() {
        return cluster.roster().epoch() > 1 && predecessor.isEmpty();
    }

    Ruling handOver(Roster roster, ThresholdKey key) {
        Cluster next = neighbour(roster, key, 1, Refusal.BAD_SUCCESSOR);
        return Ruling.applied(() -> successor = Optional.of(next.id()));
    }

    /**
     * Under the rules of an earlier release it refuses a state that that release cannot read, since such a refusal may be in the log.
     *
     * @param takeOver rules on the whole state, once its last page is here
     */
    Ruling inherit(Instruction.Inherit order, Edition rules, Function<Snapshot, Ruling> takeOver) {
        Cluster previous = neighbour(order.roster(), order.key(), -1, Refusal.BAD_INHERITANCE);
        Checkpoint last = order.last().checkpoint();
        require(last.successor().equals(Optional.of(cluster.id()))
                && cluster.roster().predecessor().map(previous.id()::equals).orElse(true)
                && last.pages().size() <= (rules.has(Edition.V5) ? MAX_PAGES : MAX_PAGES_IN_V4)
                && last.hasPage(order.page(), order.bytes())
                && order.last().verify(previous));
        if (predecessor.isPresent()) {
            require(predecessor.get().equals(previous.id()));
            return Ruling.REPEATED;
        }
        List<byte[]> received = new ArrayList<>(last.equals(arriving) ? pages : List.of());
        if (order.page() < received.size()) {
            return Ruling.REPEATED;
        }
        require(order.page() == received.size());
        received.add(order.bytes());
        if (received.size() < last.pages().size()) {
            return Ruling.applied(() -> {
                arriving = last;
                pages.clear();
                pages.addAll(received);
            });
        }
        Snapshot state = decode(received);
        require(state.v5().map(Snapshot.V5::edition).map(rules::has).orElse(true));
        require(state.v6().map(Snapshot.V6::edition).map(rules::has).orElse(true));
        return takeOver.apply(state).and(() -> restore(Optional.of(previous.id()), Optional.empty()));
    }

    void restore(Optional<Digest> from, Optional<Digest> to) {
        predecessor = from;
        successor = to;
        arriving = null;
        pages.clear();
    }

    private Cluster neighbour(Roster roster, ThresholdKey key, int epochsLater, Refusal refusal) {
        RefusedException.unless(roster.epoch() == cluster.roster().epoch() + epochsLater, refusal, "");
        try {
            return new Cluster(roster, key);
        } catch (IllegalArgumentException _) {
            throw new RefusedException(refusal, "");
        }
    }

    private static Snapshot decode(List<byte[]> pages) {
        try {
            return Snapshot.of(pages);
        } catch (MalformedException _) {
            throw new RefusedException(Refusal.BAD_INHERITANCE, "");
        }
    }

    private static void require(boolean condition) {
        RefusedException.unless(condition, Refusal.BAD_INHERITANCE, "");
    }
}
