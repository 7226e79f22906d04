package gavel.core.tally;

import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.message.SlotsMessage;
import gavel.protocol.tally.SlotFate;
import gavel.wire.Digest;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Asks this validator's other processes whether they have revealed some slots. A slot is a hash and does not show its
 * shard, so one that this shard lacks may be another's. What they say is as good as this validator's own word.
 */
public final class OtherShards {
    /** What the other shards have of the slots. */
    public sealed interface Finding {
        record None() implements Finding {}

        record RevealedIn(int shard) implements Finding {}

        /** One of the processes does not hold its rows. */
        record Unknown() implements Finding {}
    }

    private record Question(long id, int shards, BitSet lacking, Consumer<Finding> then) {}

    private final Self self;
    private final Results results;

    /** Each shard gets one answer at a time. */
    private final BitSet serving = new BitSet();

    private @Nullable Question open;

    public OtherShards(Self self, Results results) {
        this.self = self;
        this.results = results;
    }

    /** For a cluster of several shards. {@code then} hears nothing if a process is down, or once the next question is put. */
    public void search(Digest auction, int shards, List<Digest> slots, Consumer<Finding> then) {
        open = new Question(self.host().random().nextLong(), shards, new BitSet(), then);
        List<Peer> others = IntStream.range(0, shards)
                .filter(shard -> shard != self.shard())
                .mapToObj(shard -> new Peer(self.validator(), shard))
                .toList();
        self.host().send(others, new SlotsMessage.Search(open.id(), auction, slots));
    }

    public void onMessage(Peer from, SlotsMessage message) {
        if (from.validator() != self.validator()) {
            return;
        }
        switch (message) {
            case SlotsMessage.Search search -> serve(from, search);
            case SlotsMessage.Searched searched -> hear(from.shard(), searched);
        }
    }

    private void serve(Peer to, SlotsMessage.Search search) {
        if (!serving.get(to.shard())) {
            serving.set(to.shard());
            self.host().work(Host.Priority.NORMAL, () -> read(search), answer -> {
                serving.clear(to.shard());
                self.send(to, answer);
            });
        }
    }

    private SlotsMessage.Searched read(SlotsMessage.Search search) {
        return search.slots().stream()
                .map(slot -> results.fate(search.auction(), slot))
                .filter(fate -> !(fate instanceof SlotFate.Excluded))
                .findFirst()
                .map(fate -> new SlotsMessage.Searched(search.id(), false, fate instanceof SlotFate.Included))
                .orElseGet(() -> new SlotsMessage.Searched(search.id(), true, false));
    }

    private void hear(int shard, SlotsMessage.Searched answer) {
        Question question = open;
        if (question == null || question.id() != answer.id()) {
            return;
        }
        if (answer.lacksAll()) {
            question.lacking().set(shard);
            if (question.lacking().cardinality() == question.shards() - 1) {
                end(question, new Finding.None());
            }
        } else {
            end(question, answer.hasOne() ? new Finding.RevealedIn(shard) : new Finding.Unknown());
        }
    }

    private void end(Question question, Finding finding) {
        open = null;
        question.then().accept(finding);
    }
}
