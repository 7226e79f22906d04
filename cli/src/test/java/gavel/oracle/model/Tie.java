package gavel.oracle.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What a change that names its bid "by more than its line" means by it. It "acts on that bid, wherever an earlier book puts it".
 *
 * @param line where its sender saw the bid
 * @param header the line that its entry names, which is that of its bid's entry
 * @param source the instruction that gave the bid, if the sender knew one
 * @param seen the order of that one, or of the last book or withdrawal of the lot that the sender saw
 */
record Tie(Place line, Place header, Optional<Instruction> source, Bid bid, double seen) {
    /** The same instructions, which come earliest first, with each change on the line where it acts. */
    static List<Instruction> followed(List<Instruction> all) {
        List<Instruction> placed = new ArrayList<>();
        Map<Instruction, Map<Tie, Place>> found = new HashMap<>();
        for (Instruction it : all) {
            placed.add(it.tie()
                    .map(tie -> it.on(tie.follow(
                            placed.stream()
                                    .filter(earlier -> earlier.listing() == it.listing() && earlier.bars() == it.bars())
                                    .filter(earlier -> earlier.place().meets(Place.lot(tie.line.lot())))
                                    .toList(),
                            found)))
                    .orElse(it));
        }
        return placed;
    }

    /** It leaves a line that it does not name to a bid "with another reference". */
    private Place follow(List<Instruction> earlier, Map<Instruction, Map<Tie, Place>> found) {
        Place its = lineOfItsBid(earlier, found);
        boolean hasGone = earlier.reversed().stream()
                .filter(it -> it.isBook() || (it.tie().isEmpty() && it.bids().containsKey(its)))
                .findFirst()
                .map(it -> it.bids().get(its))
                .filter(last -> areNamed(last) && !last.reference().equals(bid.reference()))
                .isPresent();
        return hasGone && !its.equals(header) ? own() : its;
    }

    private Place own() {
        return new Place(line.lot(), "of its own " + seen + " " + header.line());
    }

    private Place lineOfItsBid(List<Instruction> earlier, Map<Instruction, Map<Tie, Place>> found) {
        Place was = source.filter(it -> it.tie().isPresent() && earlier.contains(it))
                .map(it -> earlier.get(earlier.indexOf(it)).place())
                .orElse(line);
        List<Instruction> late = earlier.stream()
                .filter(it -> it.isBook() && it.date().order() > seen)
                .toList();
        if (late.isEmpty()) {
            return was;
        }
        Map<Place, Bid> rows = onItsLot(late.getLast().bids());
        Map<Tie, Place> others = found.computeIfAbsent(late.getLast(), _ -> new HashMap<>());
        boolean isOpened = source.filter(it -> earlier.stream()
                        .anyMatch(known -> known.date().order() == it.date().order()))
                .isPresent();
        List<Place> free = rows.keySet().stream()
                .filter(place -> !others.containsValue(place))
                .sorted(Comparator.comparing((Place place) -> !place.equals(was))
                        .thenComparingInt(place -> place.number() == 0 ? Integer.MAX_VALUE : place.number()))
                .toList();
        Optional<Place> like = Optional.ofNullable(others.get(this))
                .or(() -> Stream.concat(
                                free.stream()
                                        .filter(place -> areNamed(rows.get(place))
                                                && rows.get(place).reference().equals(bid.reference())),
                                free.stream()
                                        .filter(place -> isOpened
                                                && !areNamed(rows.get(place))
                                                && rows.get(place).ask().equals(bid.ask())))
                        .findFirst());
        like.ifPresent(place -> others.put(this, place));
        return like.orElseGet(() ->
                isAnothers(rows.get(was), was, earlier.subList(0, earlier.indexOf(late.getFirst()))) ? own() : was);
    }

    /** "It has another reference, or the amount or reference that another line's bid had before the book." */
    private boolean isAnothers(Bid row, Place place, List<Instruction> before) {
        if (row == null || areNamed(row)) {
            return row != null && !row.reference().equals(bid.reference());
        }
        Map<Place, Bid> bids = new HashMap<>();
        for (Instruction it : before) {
            bids.keySet().removeIf(it.place()::covers);
            bids.putAll(onItsLot(it.bids()));
        }
        return bids.entrySet().stream()
                .anyMatch(old -> !old.getKey().equals(place)
                        && (old.getValue().ask().equals(row.ask())
                                || (!row.reference().isEmpty()
                                        && old.getValue().reference().equals(row.reference()))));
    }

    private boolean areNamed(Bid row) {
        return !row.reference().isEmpty() && !bid.reference().isEmpty();
    }

    private Map<Place, Bid> onItsLot(Map<Place, Bid> bids) {
        Map<Place, Bid> some = new HashMap<>(bids);
        some.keySet().removeIf(place -> !place.lot().equals(line.lot()));
        return some;
    }
}
