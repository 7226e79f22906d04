package gavel.sim.check;

import static gavel.sim.check.Invariant.LINKS_LEAD_INTO_THE_CUT;

import gavel.protocol.bid.Amounts;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Link;
import gavel.protocol.lane.LaneId;
import gavel.sim.cast.Bid;
import gavel.sim.check.NaiveTally.Copy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What the links in one shard's cut must come to, worked out slowly and with no key. */
final class NaiveLinks {
    private record Position(LaneId lane, int place) {}

    private final Map<Position, Copy> byPosition =
            new TreeMap<>(Comparator.comparing(Position::lane).thenComparingInt(Position::place));

    void add(int place, Copy copy) {
        byPosition.put(new Position(copy.rank().lane(), place), copy);
    }

    void requireTrueLinksCount() {
        for (Copy copy : byPosition.values()) {
            Bid bid = copy.bid();
            long target = bid.entry().link(0).position();
            LINKS_LEAD_INTO_THE_CUT.require(
                    target == Link.NO_POSITION
                            || bid.hasFalseLink()
                            || byPosition.keySet().stream().anyMatch(position -> counts(bid, position)),
                    () -> bid + " links to something that is no bid of its key in the cut");
        }
    }

    /** Every copy, with no amount if it cannot be opened. */
    List<Copy> copies() {
        List<Copy> copies = new ArrayList<>();
        byPosition.forEach((position, copy) ->
                copies.add(isReached(position) ? copy : new Copy(copy.bid().unopened(), copy.rank())));
        return copies;
    }

    /** Those that need shares, unless they are barred. */
    Stream<Bid> heads() {
        return byPosition.keySet().stream()
                .filter(position -> decider(position).isEmpty())
                .map(this::bid)
                .filter(bid -> !bid.entry().isMember(0));
    }

    /** The cast links only to what has a receipt, so there is no ring. */
    private boolean isReached(Position position) {
        return decider(position)
                .map(from -> !bid(from).hasFalseLink() && bid(from).cents() != Amounts.UNOPENABLE && isReached(from))
                .orElse(true);
    }

    private Optional<Position> decider(Position position) {
        return byPosition.keySet().stream()
                .filter(from -> counts(bid(from), position))
                .findFirst();
    }

    private boolean counts(Bid from, Position position) {
        return from.entry().hasLink(0)
                && from.entry().link(0).position() == Link.position(position.lane(), position.place())
                && Stream.of(from, bid(position))
                        .allMatch(end -> end.signed()
                                && end.entry().isSealed(0)
                                && end.entry().tag(0) == Entries.NO_TAG)
                && from.entry().key(0).equals(bid(position).entry().key(0));
    }

    private Bid bid(Position position) {
        return Objects.requireNonNull(byPosition.get(position)).bid();
    }
}
