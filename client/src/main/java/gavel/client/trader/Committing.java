package gavel.client.trader;

import gavel.client.ClusterException;
import gavel.client.Fate;
import gavel.client.Moment;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Receipt;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Sends a book: first its members, and its commit once they all have receipts. The commit is never stored before it is sent. So
 * only the call that sealed a book can make it count, and no restart, backup or other machine commits one that was given up.
 * Only {@link StoppedEmptyBooks an empty book} can stand in for a later one, which says the same.
 */
record Committing(Command.Stored stored, Progress progress, Duration patience) {
    /** Throws if the book is sure not to count. */
    Outcome deliver(Request book) {
        OwnAuction auction = stored.auction();
        Optional<Entries> commit = stored.commit().map(this::sendMembers);
        String objection = commit.flatMap(this::sendCommit)
                .map(reason -> " (" + reason.explanation() + ")")
                .orElse("");
        Optional<Digest> slot = commit.map(entry -> entry.slot(auction.id, auction.trader.shard, 0));
        CompletableFuture<Survey.Reading> answer = auction.survey.start();
        auction.sweptBooks.cutShort();
        Survey.Reading reading = Survey.awaitOnAnyLine(answer, patience);
        List<String> unwritten = auction.trader.stores.flush();
        return auction.look(view -> {
            boolean proven = slot.isEmpty()
                    || slot.flatMap(view.present().sets()::in)
                            .filter(Word::isProven)
                            .isPresent();
            Optional<String> unsure = proven
                    ? reading.doubt().map(why -> "the book could not be read back, since " + why)
                    : Optional.of("the book's commit has no receipt" + objection
                            + ", so either all of the book counts or none of it");
            Verdicts verdicts =
                    new Verdicts(Optional.of(book), stored.planned(), List.of(), view, unsure, Optional.empty());
            Caveats caveats = auction.caveats(view, reading, verdicts.alerts(), unwritten);
            return new Outcome(view.auction(), verdicts.rows(), caveats.orInDoubt(unsure), slot);
        });
    }

    /** Returns the commit to send. */
    private Entries sendMembers(Entries commit) {
        OwnAuction auction = stored.auction();
        List<Fate> lacking = auction.sender.sendOnce(Word.bytes(stored.sealed()), progress, patience).stream()
                .filter(fate -> !(fate instanceof Fate.Acknowledged))
                .toList();
        if (lacking.isEmpty()) {
            overtaken().ifPresent(lot -> {
                giveUp();
                var _ = auction.trader.stores.flush();
                throw new BookNotSet(
                        true,
                        "a bid with no reference on %s was placed or changed while the book was on its way, and may be any of its rows there: give it again if you still mean it"
                                .formatted(lot));
            });
            return commit;
        }
        if (stored.sealed().stream().allMatch(StoppedEmptyBooks::isMemberOfOne)
                && lacking.getFirst().against().equals(Optional.of(Reason.NO_ROOM))) {
            return new StoppedEmptyBooks(auction).commit().orElseThrow(() -> notSet(lacking));
        }
        giveUp();
        throw notSet(lacking);
    }

    /**
     * A lot where a later instruction may mean a row that has a new mark, which would then double that bid or bring it back. From
     * now on every read shows the rows. So only a book that was held up looks, unless the close leaves no time.
     */
    private Optional<String> overtaken() {
        OwnAuction auction = stored.auction();
        Word first = stored.sealed().getFirst();
        Map<String, Set<Long>> unnamed = stored.sealed().stream()
                .filter(Word::hasUnnamedMark)
                .collect(Collectors.groupingBy(
                        row -> row.id.lot(), Collectors.mapping(row -> row.mark, Collectors.toSet())));
        if (unnamed.isEmpty()
                || first.origin().given().until(Moment.now()).compareTo(Command.BRIEF) < 0
                || Command.left(auction).compareTo(Command.BRIEF) < 0) {
            return Optional.empty();
        }
        var _ = Survey.await(auction.survey.start(), Command.brief(auction));
        return auction.look(view -> unnamed.entrySet().stream()
                .filter(lot -> view.present()
                        .lines()
                        .words(lot.getKey())
                        .filter(word -> word.hasUnnamedMark() && !word.isInSet() && !word.sweeps())
                        .anyMatch(word -> word.precedence.overrides(first.precedence)
                                && !lot.getValue().contains(word.mark)))
                .map(Map.Entry::getKey)
                .min(Comparator.naturalOrder()));
    }

    /** Its commit will never be sent, so the folder need keep neither funds nor a doubt for it. */
    private void giveUp() {
        OwnAuction auction = stored.auction();
        var _ = auction.trader.stores.look(() -> {
            Word member = stored.sealed().getFirst();
            auction.store.learn(new Fact.Excluded(member.slot));
            return member;
        });
    }

    /** Returns why validators turned it away, if they did. */
    private Optional<Reason> sendCommit(Entries commit) {
        OwnAuction auction = stored.auction();
        Fate fate = auction.sender.sendOnce(commit, Progress.NONE, patience).getFirst();
        Digest slot = commit.slot(auction.id, auction.trader.shard, 0);
        if (fate instanceof Fate.Acknowledged(Receipt receipt)) {
            learn(commit, new Fact.Receipts(receipt.next(), List.of(new Fact.Leaf(slot, receipt.path()))));
        } else if (fate instanceof Fate.Refused(Reason reason) && reason != Reason.CANCELLED) {
            // A commit that a cancellation cut off may be on validators' disks, and its book then waits for the next
            // listing.
            learn(commit, new Fact.TurnedAway(slot, reason));
            throw notSet(List.of(fate));
        }
        return fate.against();
    }

    private void learn(Entries commit, Fact answer) {
        OwnAuction auction = stored.auction();
        var _ = auction.trader.stores.look(() -> {
            auction.store.learn(new Fact.Found(commit, "", Optional.empty(), false));
            auction.store.learn(answer);
            return answer;
        });
    }

    private ClusterException notSet(List<Fate> lacking) {
        var _ = stored.auction().trader.stores.flush();
        Optional<Reason> reason =
                lacking.stream().flatMap(fate -> fate.against().stream()).max(Comparator.comparing(Reason::isFinal));
        return new BookNotSet(
                reason.filter(Reason::isFinal).isPresent(),
                reason.map(Reason::explanation).orElse(lacking.size() + " of its entries got no receipt in time"));
    }
}
