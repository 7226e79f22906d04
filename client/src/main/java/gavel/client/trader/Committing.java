package gavel.client.trader;

import gavel.client.ClusterException;
import gavel.client.Fate;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Receipt;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Sends a book: first its members, and its commit once they all have receipts. The commit is never stored before it is sent. So
 * only the call that sealed a book can make it count, and no restart, backup or other machine commits one that was given up.
 * Only {@link StoppedEmptyBooks an empty book} can stand in for a later one, which says the same.
 */
record Committing(OwnAuction auction, List<Word> members, Progress progress, Duration patience) {

    /** @param objection why validators turned the commit away, if they did */
    record Sent(Digest slot, Optional<Reason> objection) {

        boolean wasCutOff() {
            return objection.equals(Optional.of(Reason.CANCELLED));
        }

        /** Present while the commit may or may not count. */
        Optional<String> doubt(View view) {
            return wasCutOff()
                            || view.present()
                                    .sets()
                                    .in(slot)
                                    .filter(Word::isProven)
                                    .isPresent()
                    ? Optional.empty()
                    : Optional.of("the book's commit has no receipt%s, so either all of the book counts or none of it"
                            .formatted(objection
                                    .map(reason -> " (" + reason.explanation() + ")")
                                    .orElse("")));
        }
    }

    /** Throws if the book is sure not to count. */
    Sent send(Entries commit, Caller caller) {
        List<Fate> lacking = auction.sender.sendOnce(Word.bytes(members), progress, patience).stream()
                .filter(fate -> !(fate instanceof Fate.Acknowledged))
                .toList();
        if (!caller.commits()) {
            learn(new Fact.Excluded(members.getFirst().slot));
            var _ = auction.trader.stores.flush();
            throw new BookNotSet(true, "its caller lost the right to set it before it was committed");
        } else if (lacking.isEmpty()) {
            return sendCommit(commit);
        } else if (members.stream().allMatch(StoppedEmptyBooks::isMemberOfOne)
                && lacking.getFirst().against().equals(Optional.of(Reason.NO_ROOM))) {
            return sendCommit(new StoppedEmptyBooks(auction).commit().orElseThrow(() -> notSet(lacking)));
        }
        // Its commit will never be sent, so the folder need keep neither funds nor a doubt for it. But if a
        // cancellation stopped
        // it, the bids from before it must not be placed again.
        if (lacking.stream().noneMatch(fate -> fate.against().equals(Optional.of(Reason.CANCELLED)))) {
            learn(new Fact.Excluded(members.getFirst().slot));
        }
        throw notSet(lacking);
    }

    private Sent sendCommit(Entries commit) {
        Fate fate = auction.sender.sendOnce(commit, Progress.NONE, patience).getFirst();
        Digest slot = commit.slot(auction.id, auction.shard(), 0);
        Fact found = new Fact.Found(commit, "", Optional.empty(), false);
        if (fate instanceof Fate.Acknowledged(Receipt receipt)) {
            learn(found, new Fact.Receipts(receipt.next(), List.of(new Fact.Leaf(slot, receipt.path()))));
        } else if (fate instanceof Fate.Refused(Reason reason)) {
            learn(found, new Fact.TurnedAway(slot, reason));
            // One that a cancellation cut off may be on validators' disks, so its book is what waits for the next
            // listing.
            if (reason != Reason.CANCELLED) {
                throw notSet(List.of(fate));
            }
        }
        return new Sent(slot, fate.against());
    }

    private void learn(Fact... facts) {
        var _ = auction.trader.stores.look(() -> {
            List.of(facts).forEach(auction.store::learn);
            return facts;
        });
    }

    private ClusterException notSet(List<Fate> lacking) {
        var _ = auction.trader.stores.flush();
        Optional<Reason> reason =
                lacking.stream().flatMap(fate -> fate.against().stream()).max(Comparator.comparing(Reason::isFinal));
        return new BookNotSet(
                reason.filter(Reason::isFinal).isPresent(),
                reason.map(Reason::explanation).orElse(lacking.size() + " of its entries got no receipt in time"));
    }
}
