package gavel.oracle.model;

import gavel.oracle.history.Step.Machine;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * "An instruction sets a line, withdraws a line or a lot, or sets the book": from its date on, its place has just these bids.
 *
 * @param step the one that sealed it. That of a copy is later than its date
 * @param listing counted from 0
 * @param bars how many revocations and suspensions came before it
 */
record Instruction(
        int step, Date date, int listing, int bars, Place place, Map<Place, Bid> bids, Kind kind, Optional<Tie> tie) {
    Instruction(int step, Date date, int listing, int bars, Place place, Map<Place, Bid> bids, Kind kind) {
        this(step, date, listing, bars, place, bids, kind, Optional.empty());
    }

    enum Kind {
        GIVEN,
        COPY,
        /** It was refused, or is a book that sent no commit. It never counts, but other machines cannot tell that from a book's rows. */
        STOPPED
    }

    /**
     * When it was given.
     *
     * @param order the number of its step, or a little less than that of one which it cannot be told from
     * @param latestNs when its command ended
     * @param references those that its command spelt out
     * @param leftInDoubt whether that ended unconfirmed
     */
    record Date(double order, long latestNs, Machine by, List<String> references, boolean leftInDoubt) {}

    /**
     * Where an instruction is.
     *
     * @param folders those that have stored it
     * @param senders how many programs may be sending it, for want of its receipt
     */
    record Whereabouts(boolean arrived, Set<Machine> folders, int senders) {
        Whereabouts arrive() {
            return new Whereabouts(true, folders, senders);
        }

        Whereabouts withSenders(int more) {
            return new Whereabouts(arrived, folders, senders + more);
        }
    }

    boolean isCopy() {
        return kind == Kind.COPY;
    }

    Instruction stopped() {
        return new Instruction(step, date, listing, bars, place, bids, Kind.STOPPED, tie);
    }

    boolean isBook() {
        return place.equals(Place.BOOK) || place.isBorder();
    }

    boolean isLaterThan(Instruction other) {
        return date.order > other.date.order;
    }

    Instruction dated(double order) {
        return new Instruction(
                step,
                new Date(order, date.latestNs, date.by, date.references, date.leftInDoubt),
                listing,
                bars,
                place,
                bids,
                kind,
                tie);
    }

    Instruction tied(Tie its) {
        return new Instruction(step, date, listing, bars, place, bids, kind, Optional.of(its));
    }

    /** A tied change on the line to which it has followed its bid. It is still equal to this one. */
    Instruction on(Place line) {
        Map<Place, Bid> moved = bids.isEmpty() ? bids : Map.of(line, bids.get(place));
        return new Instruction(step, date, listing, bars, line, moved, kind, tie);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Instruction that && identity().equals(that.identity());
    }

    @Override
    public int hashCode() {
        return identity().hashCode();
    }

    private List<Object> identity() {
        return tie.map(its -> List.<Object>of(step, date, listing, bars, kind, its, List.copyOf(bids.values())))
                .orElseGet(() -> List.of(step, date, listing, bars, kind, place, bids));
    }

    /** What {@code bid again} makes of it, for all of its place or for one line. */
    Instruction copied(int by, Terms terms, Place part) {
        Map<Place, Bid> kept = bids.containsKey(part) ? Map.of(part, bids.get(part)) : Map.of();
        return new Instruction(by, date, terms.listing(), terms.bars(), part, kept, Kind.COPY);
    }
}
