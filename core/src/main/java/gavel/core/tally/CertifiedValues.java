package gavel.core.tally;

import gavel.core.fetch.Fetcher;
import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.host.ShardTree;
import gavel.core.host.Timer;
import gavel.core.message.TallyMessage;
import gavel.core.message.TallyMessage.Item;
import gavel.core.message.TallyMessage.Kind;
import gavel.protocol.Cluster;
import gavel.protocol.tally.Certified;
import gavel.protocol.tally.CertifiedPart;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gets an auction's certified values to the processes that need them. Holders say what they have and others ask, so a
 * tally of megabytes crosses to each process about once. Between shards they follow the {@link ShardTree}.
 */
final class CertifiedValues {

    private final Self self;
    private final Cluster placed;
    private final Digest auction;
    private final Runnable onHeld;
    private final Map<Item, Certified> held = new LinkedHashMap<>();
    private final Fetcher<Item> fetcher;

    CertifiedValues(Self self, Cluster placed, Digest auction, Runnable onHeld) {
        this.self = self;
        this.placed = placed;
        this.auction = auction;
        this.onHeld = onHeld;
        this.fetcher = new Fetcher<>(
                self, Timer.RESULT_FETCH.duration(), List::of, item -> new TallyMessage.Wants(auction, item));
    }

    int count() {
        return held.size();
    }

    private boolean holds(Item item) {
        return held.containsKey(item);
    }

    <T extends Certified> Optional<T> get(Item item, Class<T> type) {
        return Optional.ofNullable(held.get(item)).map(type::cast);
    }

    /** All the parts that the first is one of, once they are all here. */
    Optional<List<CertifiedPart>> parts(Item first) {
        return get(first, CertifiedPart.class)
                .filter(_ -> holdsWhole(first))
                .map(known -> IntStream.range(0, known.whole().parts().size())
                        .mapToObj(part ->
                                get(first.withPart(part), CertifiedPart.class).orElseThrow())
                        .toList());
    }

    /** Whether it holds all that this item's certificate covers. */
    boolean holdsWhole(Item item) {
        return IntStream.range(0, mostParts(item)).allMatch(part -> holds(item.withPart(part)));
    }

    /** Takes a value that is known to be certified. */
    void hold(Certified value) {
        Item item = Item.of(value);
        if (held.putIfAbsent(item, value) == null) {
            fetcher.dropIf(sought -> !needs(sought));
            // The other shards' tallies queue on one network card. While they keep coming, none is overdue.
            fetcher.extendWaits();
            List<Peer> to = new ArrayList<>(across(item));
            if (item.kind() != Kind.ROWS_STORED && (item.shard() == 0 || item.shard() != self.shard())) {
                // Results wait for these, and a peer's own validator may be late with them in the other shard.
                to.addAll(self.shardPeers());
            }
            self.host().send(to, new TallyMessage.Holds(auction, List.of(item)));
            onHeld.run();
        }
    }

    /** Tells all who may need it what is held here. */
    void advertise() {
        if (!held.isEmpty()) {
            Set<Peer> to = new LinkedHashSet<>(self.shardPeers());
            held.keySet().forEach(item -> to.addAll(across(item)));
            self.host().send(List.copyOf(to), new TallyMessage.Holds(auction, List.copyOf(held.keySet())));
        }
    }

    void onHolds(Peer from, List<Item> items) {
        for (Item item : items) {
            if (needs(item)) {
                fetcher.offer(item, from);
            }
        }
    }

    void onWants(Peer from, Item item) {
        Certified value = held.get(item);
        if (value != null) {
            self.send(from, new TallyMessage.Gives(value));
        }
    }

    void onGives(Peer from, Certified value) {
        fetcher.onReply(
                Item.of(value),
                from,
                Host.Priority.NORMAL,
                () -> Optional.of(value).filter(it -> it.verify(self.cluster())),
                this::hold);
    }

    private boolean needs(Item item) {
        if (holds(item)
                || item.shard() < 0
                || item.shard() >= placed.shards()
                || item.part() < 0
                || item.part() >= mostParts(item)) {
            return false;
        }
        return switch (item.kind()) {
            case PRICES, MARGINS ->
                !holds(Item.RESULT) && !holdsWhole(new Item(item.kind(), 0)) && (item.shard() == 0 || passesHere(item));
            // The first shard needs these for its pages, even if it has the result.
            case BULLETINS -> item.shard() != 0 && passesHere(item);
            case TALLY -> !holds(Item.RESULT) && item.shard() != 0 && passesHere(item);
            case RESULT -> item.shard() == 0;
            case WINNERS -> false;
            case ROWS_STORED -> ShardTree.isUnder(item.shard(), self.shard());
        };
    }

    /** The first part says how many there are. */
    private int mostParts(Item item) {
        return switch (item.kind()) {
            case PRICES, MARGINS, BULLETINS ->
                get(item.withPart(0), CertifiedPart.class)
                        .map(first -> first.whole().parts().size())
                        .orElse(CertifiedPart.MAX_COUNT);
            case TALLY, RESULT, ROWS_STORED, WINNERS -> 1;
        };
    }

    /** Whether it is this shard's, or one that this shard adds to its own. */
    private boolean passesHere(Item item) {
        return item.shard() == self.shard()
                || ShardTree.children(self, placed).contains(new Peer(self.validator(), item.shard()));
    }

    /** The processes of other shards that may need it. */
    private List<Peer> across(Item item) {
        if (item.shard() == 0 && item.kind() != Kind.ROWS_STORED) {
            // Upwards too: a process that has a decision stops working towards it, so those that lost it must get it
            // back.
            return Stream.concat(ShardTree.children(self, placed).stream(), ShardTree.parent(self).stream())
                    .toList();
        }
        return ShardTree.parent(self)
                .filter(_ -> item.kind() == Kind.ROWS_STORED || item.shard() == self.shard())
                .stream()
                .toList();
    }
}
