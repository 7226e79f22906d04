package gavel.oracle.model;

import gavel.oracle.history.Row;
import gavel.oracle.history.Step;
import gavel.oracle.model.Course.Send;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * "Once such a change has its receipt, Gavel states the lot's other bids again, and ends whatever was given there earlier and has yet
 * to arrive."
 *
 * @param start the command's read
 */
record Curves(Reading start, Send send) {
    /** The world once a command that has done that ends. */
    World kept(World world, Terms terms) {
        Given given = start.given();
        if (!given.verb().changes() || given.isSealer() || !terms.isOpen()) {
            return world;
        }
        List<Instruction> tied = IntStream.range(0, send.sealed().size())
                .filter(i ->
                        meansItsBid(given.rows().get(i), send.sealed().get(i).place()))
                .mapToObj(send.sealed()::get)
                .toList();
        List<Instruction> curves = tied.stream()
                .map(it -> it.place().lot())
                .distinct()
                .flatMap(lot -> curve(
                        tied.stream().filter(it -> it.place().lot().equals(lot)).toList(), world, terms))
                .toList();
        return world.storing(curves, given.folders()).change(curves, Instruction.Whereabouts::arrive);
    }

    /** A change that names just a line, or just a lot that is sold whole, means whatever is there. */
    private boolean meansItsBid(Row row, Place line) {
        Step.Command command = start.given().command();
        boolean describes = !row.reference().isEmpty()
                || (command.verb() == Step.Verb.WITHDRAW && row.ask().isPresent());
        return line.number() > 0
                && start.hoped().lines().contains(line)
                && (describes || (row.line() == 0 && row.lot().equals(Row.DIVISIBLE)));
    }

    private Stream<Instruction> curve(List<Instruction> changes, World world, Terms terms) {
        Instruction change = changes.getFirst();
        Place lot = Place.lot(change.place().lot());
        Reading end = new Reading(start.given(), world.without(it -> it.isLaterThan(change)), terms);
        Map<Place, Bid> bids = on(lot, end.hoped().standing());
        if (!changes.stream().allMatch(it -> world.hasArrived(it) && terms.takes(it))
                || end.pending().anyMatch(it -> it.isBook() && it.place().meets(lot) && !isSwept(it, end))
                || !on(lot, new Reading(start.given(), world, terms).mayWin(View::waiting))
                        .isEmpty()
                || bids.keySet().stream().anyMatch(line -> line.line().startsWith(Place.WRITE_ONLY))) {
            return Stream.empty();
        }
        if (changes.stream().anyMatch(it -> hasMoved(it, end))) {
            bids = on(lot, start.hoped().standing());
            for (Instruction own : send.sealed()) {
                bids.keySet().removeIf(own.place()::covers);
                bids.putAll(on(lot, own.bids()));
            }
        }
        return Stream.of(new Instruction(
                change.step(), change.date(), change.listing(), change.bars(), lot, bids, Instruction.Kind.GIVEN));
    }

    private static boolean isSwept(Instruction book, Reading end) {
        return end.world()
                .such((it, at) -> at.arrived() && it.place().equals(Place.BOOK))
                .anyMatch(it -> it.isLaterThan(book));
    }

    /** Whether an earlier book has arrived since the read, without the bid's reference on its line. */
    private boolean hasMoved(Instruction change, Reading end) {
        Bid old = start.hoped().standing().get(change.place());
        return old != null
                && end.firm().history(change.place()).stream()
                        .filter(it -> it.isBook() && !start.world().hasArrived(it))
                        .map(book -> book.bids().get(change.place()))
                        .anyMatch(row -> row == null
                                || old.reference().isEmpty()
                                || !row.reference().equals(old.reference()));
    }

    private static Map<Place, Bid> on(Place lot, Map<Place, Bid> bids) {
        Map<Place, Bid> some = new HashMap<>(bids);
        some.keySet().removeIf(line -> !lot.covers(line));
        return some;
    }
}
