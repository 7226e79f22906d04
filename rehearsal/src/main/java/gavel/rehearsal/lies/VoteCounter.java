package gavel.rehearsal.lies;

import gavel.core.message.LaneMessage;
import gavel.protocol.lane.BatchCertificate;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Votes;
import gavel.protocol.quorum.Voice;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/** Makes certificates in one auction out of the votes that a liar hears and one of its own, which nobody else has. */
final class VoteCounter {
    private final Forger forger;
    private final BiFunction<Digest, BatchId, Votes> ownVote;
    private final Map<BatchId, Map<Integer, Votes>> votes = new HashMap<>();
    private final Set<BatchId> certified = new HashSet<>();

    VoteCounter(Forger forger) {
        this(forger, (auction, batch) -> {
            Votes.Batches own = new Votes.Batches(List.of(batch));
            return new Votes(own, forger.vote(own.statement(auction)));
        });
    }

    /** @param ownVote makes its vote for a batch of an auction */
    VoteCounter(Forger forger, BiFunction<Digest, BatchId, Votes> ownVote) {
        this.forger = forger;
        this.ownVote = ownVote;
    }

    /** The certificates that this tick completes in the lanes that are wanted. */
    List<BatchCertificate> count(LaneMessage.Tick tick, Predicate<LaneId> wanted) {
        List<BatchCertificate> made = new ArrayList<>();
        for (Votes list : tick.votes()) {
            for (BatchId batch : list.batches().ids()) {
                if (wanted.test(batch.lane()) && !certified.contains(batch) && list.belongsTo(forger.cluster())) {
                    Map<Integer, Votes> known = votes.computeIfAbsent(batch, _ -> ownVote(tick.auction(), batch));
                    known.putIfAbsent(list.validator(), list);
                    Voice.choose(known.values(), forger.cluster().quorum()).ifPresent(quorum -> {
                        certified.add(batch);
                        votes.remove(batch);
                        made.add(BatchCertificate.of(forger.cluster(), batch, quorum));
                    });
                }
            }
        }
        return made;
    }

    private Map<Integer, Votes> ownVote(Digest auction, BatchId batch) {
        return new TreeMap<>(Map.of(forger.peer().validator(), ownVote.apply(auction, batch)));
    }
}
