package gavel.sim;

import static gavel.sim.world.Agenda.MS;

import gavel.sim.check.AuctionWatch;
import gavel.sim.world.Agenda;
import java.util.function.Consumer;

/** The stages of an auction at which the exchange gives awkward orders. */
enum Reached {
    LISTING,
    RUSH,
    CLOSE,
    CUT,
    CLOSE_ENTRY,
    END;

    private static final long LOOK_EVERY_NS = 5 * MS;

    /** Tells of this stage now, and of each later one when the auction reaches it. */
    void follow(AuctionWatch auction, Agenda agenda, Consumer<Reached> listener) {
        listener.accept(this);
        look(auction, agenda, listener);
    }

    private void look(AuctionWatch auction, Agenda agenda, Consumer<Reached> listener) {
        Reached now = of(auction, agenda.nowNs());
        if (now != this) {
            now.follow(auction, agenda, listener);
        } else if (this != END) {
            agenda.after(LOOK_EVERY_NS, () -> look(auction, agenda, listener));
        }
    }

    private static Reached of(AuctionWatch auction, long nowNs) {
        long leftNs = auction.sale().closesAtNs() - nowNs;
        if (auction.isSettled() || auction.isCancelled()) {
            return END;
        }
        if (auction.hasACut()) {
            return auction.isClosed() ? CLOSE_ENTRY : CUT;
        }
        return leftNs <= 0 ? CLOSE : leftNs < 1_000 * MS ? RUSH : LISTING;
    }
}
