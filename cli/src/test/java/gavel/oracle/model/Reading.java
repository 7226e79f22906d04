package gavel.oracle.model;

import gavel.oracle.model.Course.Send;
import gavel.oracle.model.Course.Stop;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** A command at the moment of its read, with all that it can know. */
record Reading(Given given, World world, Terms terms, View firm, View hoped) {
    Reading(Given given, World world, Terms terms) {
        this(given, world, terms, world.firm(terms), world.hoped(terms, given.machine()));
    }

    /** The folder's instructions that may yet count in this listing. */
    Stream<Instruction> pending() {
        return world.pending(given.machine()).filter(terms::takes);
    }

    /** The standing and waiting bids, with those whose withdrawal is unconfirmed. */
    Map<Place, Bid> mayWin() {
        return overlaid(View::standingOrWaiting);
    }

    /** The same without the waiting ones. */
    Map<Place, Bid> mayStand() {
        return overlaid(View::standing);
    }

    private Map<Place, Bid> overlaid(Function<View, Map<Place, Bid>> kind) {
        Map<Place, Bid> bids = new HashMap<>(kind.apply(firm));
        bids.putAll(kind.apply(hoped));
        return bids;
    }

    /** Whether "Deposits and slips" stops a bid. */
    boolean stops(Bid bid) {
        return bid.exceedsItsDeposit() || bid.isGivenAway() || bid.ask().price() > terms.highestPrice();
    }

    Course sets(Place line, Bid bid) {
        return stops(bid) ? Stop.MISFIT : Send.of(given.seals(terms, line, Map.of(line, bid)));
    }

    Send ends(Place place) {
        return Send.of(given.seals(terms, place, Map.of()));
    }
}
