package gavel.core.recovery;

import gavel.core.host.Self;
import gavel.core.host.Store;
import gavel.core.host.Table;
import gavel.protocol.Address;
import gavel.protocol.Move;
import java.util.List;
import java.util.Optional;

/** This machine's leave to take a process over. It is good for one move, so a machine that has lost its place never takes it back unasked. */
final class Succession {
    private static final Table<Takeover> LEAVE = new Table<>("takeover", Takeover.class);

    /** Present once the leave is used. */
    private static final Table<Address> FORMER = new Table<>("former-machine", Address.class);

    /** Present once this disk has a running machine's promises. Each start still asks that machine, until it has the batches too. */
    private static final Table<Boolean> INHERITED = new Table<>("inherited", Boolean.class);

    private final Self self;
    private final Whereabouts whereabouts;
    private Optional<Takeover> leave;
    private Optional<Address> former;
    private boolean inherited;

    Succession(Self self, Whereabouts whereabouts) {
        this.self = self;
        this.whereabouts = whereabouts;
        this.leave = LEAVE.get(self.store());
        this.former = FORMER.get(self.store());
        this.inherited = INHERITED.get(self.store()).isPresent();
    }

    static void allow(Store store, Takeover takeover) {
        LEAVE.put(store, takeover);
        FORMER.delete(store);
        INHERITED.delete(store);
    }

    /** From the leave until the disk has every unsettled batch that it owes. */
    boolean isUnderWay() {
        return leave.isPresent();
    }

    boolean mayMove() {
        return isUnderWay() && former.isEmpty();
    }

    /** The machine that it takes over from. */
    Optional<Address> former() {
        return leave.map(_ -> former.orElseGet(() -> whereabouts.of(self.peer())))
                .filter(address -> !address.equals(self.host().address()));
    }

    boolean waitsForFormer() {
        return leave.equals(Optional.of(Takeover.RUNNING)) && former().isPresent();
    }

    void move() {
        Address from = whereabouts.of(self.peer());
        if (!whereabouts.isHere()) {
            int count = whereabouts
                    .moves()
                    .of(self.validator(), self.shard())
                    .map(Move::count)
                    .orElse(0);
            whereabouts.learn(List.of(Move.sign(
                    whereabouts.moves().cluster(),
                    self.validator(),
                    self.shard(),
                    count + 1,
                    self.host().address(),
                    self.identity())));
        }
        former = Optional.of(from);
        FORMER.put(self.store(), from);
    }

    boolean lacksFormersMemory() {
        return waitsForFormer() && !inherited;
    }

    void inherited() {
        if (lacksFormersMemory()) {
            inherited = true;
            INHERITED.put(self.store(), true);
        }
    }

    void end() {
        if (isUnderWay()) {
            leave = Optional.empty();
            LEAVE.delete(self.store());
        }
    }
}
