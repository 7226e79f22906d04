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
import gavel.protocol.tally.Certified;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Gets an auction's certified values to the processes that need them. Holders say what they have and others ask, so a
 * tally of megabytes crosses to each process about once. Between shards they follow the {@link ShardTree}.
 */
final class CertifiedValues {

    private final Self self;
    private final Digest auction;
    private final Runnable onHeld;
    private final Map<Item, Certified> held = new LinkedHashMap<>();
    private final Fetcher<Item> fetcher;

    CertifiedValues(Self self, Digest auction, Runnable onHeld) {
        this.self = self;
        this.auction = auction;
        this.onHeld = onHeld;
        this.fetcher = new Fetcher<>(
                self, Timer.RESULT_FETCH.duration(), List::of, item -> new TallyMessage.Wants(auction, item));
    }

    boolean holds(Item item) {
        return held.containsKey(item);
    }

    <T extends Certified> Optional<T> get(Item item, Class<T> type) {
        return Optional.ofNullable(held.get(item)).map(type::cast);
    }

    /** Takes a value that is known to be certified. */
    void hold(Certified value) {
        Item item = Item.of(value);
        if (held.putIfAbsent(item, value) == null) {
            fetcher.dropIf(sought -> !needs(sought));
            // The other shards' tallies queue on one network card. While they keep coming, none is overdue.
            fetcher.extendWaits();
            List<Peer> to = new ArrayList<>(across(item));
            if (item.equals(Item.RESULT) || (item.kind() == Kind.TALLY && item.shard() != self.shard())) {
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
        if (holds(item) || item.shard() < 0 || item.shard() >= self.cluster().shards()) {
            return false;
        }
        return switch (item.kind()) {
            case TALLY -> !holds(Item.RESULT) && item.shard() != 0 && (item.shard() == self.shard() || isChild(item));
            case RESULT -> item.shard() == 0;
            case ROWS_STORED -> ShardTree.isUnder(item.shard(), self.shard());
        };
    }

    private boolean isChild(Item item) {
        return ShardTree.children(self).contains(new Peer(self.validator(), item.shard()));
    }

    /** The processes of other shards that may need it. */
    private List<Peer> across(Item item) {
        return switch (item.kind()) {
            // Upwards too: a process that has the result stops tallying, so those that lost it must get it back.
            case RESULT ->
                Stream.concat(ShardTree.children(self).stream(), ShardTree.parent(self).stream())
                        .toList();
            case TALLY, ROWS_STORED ->
                ShardTree.parent(self).filter(_ -> item.kind() != Kind.TALLY || item.shard() == self.shard()).stream()
                        .toList();
        };
    }
}
