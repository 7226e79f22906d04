package gavel.client.former;

import gavel.client.former.BidStore.Sealed;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Shows a store's entries as bids. It takes the lock itself. */
record Views(BidStore store, AuctionStage stage) {
    List<OwnBid> where(Predicate<Sealed> test) {
        return store.locked(() -> of(store.entries().stream()
                .filter(entry -> !store.isAffirmation(entry))
                .filter(test)
                .toList()));
    }

    List<OwnBid> of(List<Sealed> bids) {
        return store.locked(() -> bids.stream().map(this::of).toList());
    }

    OwnBid of(Sealed entry) {
        return store.locked(() -> {
            Sealed bid = store.affirmed(entry);
            Stage now = store.metCancellation()
                    ? Stage.CANCELLED
                    : stage.lastHeard().stage();
            OwnBid view = OwnBid.of(store, bid, now == Stage.CANCELLED);
            return now == Stage.OPEN && mayBeSealedAgain(bid) ? view.as(OwnBid.State.UNCONFIRMED) : view;
        });
    }

    /** Another copy's earlier change overrides it for now, but {@link Leftovers#overrule} may yet make its amount stand. */
    private boolean mayBeSealedAgain(Sealed bid) {
        Family family = store.families().of(bid);
        return store.foundCount() > 0
                && family.lastUnchecked()
                        .filter(change -> store.affirmed(change).equals(bid)
                                && store.verdict(change).isEmpty())
                        .filter(change -> revisions()
                                .lastAfter(
                                        family.rivals(change),
                                        store.given(change).orElseThrow())
                                .isEmpty())
                        .isPresent();
    }

    Revisions revisions() {
        return new Revisions(store);
    }

    /** A replacement that was never sealed, because {@code later} was stored first. */
    static OwnBid overtaken(Repricing repricing, BidStore.Sealed later) {
        return new OwnBid(
                Digest.ZERO,
                later.wish().lot(),
                repricing.amount(),
                repricing.deposit().orElse(later.deposit()),
                later.wish().reference(),
                later.isWithdrawal() ? OwnBid.State.WITHDRAWN : OwnBid.State.REPLACED,
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty());
    }

    /** As the answer to a replacement. An affirmation is shown as its bid, which may stand though that was refused. */
    OwnBid answer(Sealed change, boolean compared) {
        return asFarAsSure(change, compared)
                .withChangeRefusal(store.refusal(change).filter(_ -> store.isAffirmation(change)));
    }

    /** A bid is said to stand only if no other copy of the folder can have changed it. */
    OwnBid asFarAsSure(Sealed bid, boolean compared) {
        OwnBid view = of(bid);
        boolean sure = compared && !store.isUnconfirmed(bid);
        return sure || view.state() != OwnBid.State.ACKNOWLEDGED ? view : view.as(OwnBid.State.UNCONFIRMED);
    }
}
