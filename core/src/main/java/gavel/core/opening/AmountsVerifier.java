package gavel.core.opening;

import gavel.protocol.opening.ChunkId;
import gavel.protocol.opening.OpenedBundle;
import gavel.core.host.Mark;
import gavel.core.host.Self;
import gavel.core.host.Threshold;
import gavel.core.message.OpeningMessage.Unsealed;
import gavel.core.opening.Jobs.Job;
import gavel.core.opening.Jobs.Step;
import gavel.protocol.opening.Endorsement;
import gavel.protocol.opening.OpenedHeads;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Takes amounts on the word of their {@link Witnesses}. One job runs at a time, and verifies the signatures on all that
 * came while it waited.
 */
final class AmountsVerifier {

    private record Pending(ChunkId first, int sender) {}

    private record Task() {}

    private final Parts parts;
    private final Self self;
    private final Consumer<OpenedBundle> onOpen;
    /** The messages stay in the inbox, which bounds them. */
    private final SequencedSet<Pending> pending = new LinkedHashSet<>();

    AmountsVerifier(Parts parts, Consumer<OpenedBundle> onOpen) {
        this.parts = parts;
        this.self = parts.self();
        this.onOpen = onOpen;
    }

    /** Looks for a sender's amounts under this chunk. */
void review(ChunkId first, int sender) {
if (parts.inbox().peek(sender, first, Unsealed.class).filter(this::isNews).isPresent()) {
pending.add(new Pending(first, sender));
queue();
} else {
parts.inbox().take(sender, first, Unsealed.class);
}
}

private boolean isNews(Unsealed unsealed) {
return unsealed.chunks().stream().anyMatch(id -> parts.chunks().get(id).filter(ChunkState::isLocked).isPresent());
}

    private void queue() {
        parts.jobs().add(Step.AMOUNTS, self.validator(), new Task(), this::verify);
    }

    private Optional<Job<?>> verify() {
        Map<Pending, Unsealed> taken = new LinkedHashMap<>();
        while (!pending.isEmpty() && taken.size() < self.host().threshold(Threshold.BELIEVER_JOB)) {
            Pending next = pending.removeFirst();
            parts.inbox()
                    .take(next.sender, next.first, Unsealed.class)
                    .filter(unsealed -> isNews(unsealed) && !parts.peers().isLiar(next.sender))
                    .ifPresent(unsealed -> taken.put(next, unsealed));
        }
        if (taken.isEmpty()) {
            return Optional.empty();
        }
        List<Unsealed> all = List.copyOf(taken.values());
        return Jobs.job(() -> witnessed(all), witnessed -> {
            List<Pending> senders = List.copyOf(taken.keySet());
            for (int i = 0; i < all.size(); i++) {
                conclude(senders.get(i), all.get(i).opened(), witnessed.get(i));
            }
            queue();
        });
    }

    private BitSet witnessed(List<Unsealed> all) {
        List<Endorsement.Endorsed> claims = all.stream()
                .map(one -> new Endorsement.Endorsed(
                        one.opened().statement(parts.auction(), self.shard()), one.witnesses()))
                .toList();
        return Endorsement.sufficient(self.cluster(), claims, self.cluster().overlap());
    }

    private void conclude(Pending from, OpenedBundle opened, boolean witnessed) {
        if (!witnessed) {
            parts.peers().caught(from.sender);
        } else {
            self.host().mark(Mark.TRUSTED_AMOUNTS);
            onOpen.accept(opened);
        }
    }
}
