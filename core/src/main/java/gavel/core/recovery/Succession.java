package gavel.core.recovery;

import gavel.core.host.Self;
import gavel.core.host.Store;
import gavel.core.host.Table;
import gavel.protocol.Address;
import gavel.protocol.Move;
import java.util.List;
import java.util.Optional;

/** This machine's {@link Leave} to take a process over, and how far it has got. It is good for one move, so a machine that has lost its place never takes it back unasked. */
final class Succession {
    private static final Table<Leave> LEAVE = new Table<>("leave", Leave.class);

    /** Present once this disk has a running machine's promises. Each start still asks that machine, until it has the batches too. */
    private static final Table<Boolean> INHERITED = new Table<>("inherited", Boolean.class);

    /** The move whose machine has been given this one's memory. */
    private static final Table<Move> HEIR = new Table<>("heir", Move.class);

    private final Self self;
    private final Whereabouts whereabouts;
    private Optional<Leave> leave;
    private Optional<Move> heir;
    private boolean inherited;

    Succession(Self self, Whereabouts whereabouts) {
        this.self = self;
        this.whereabouts = whereabouts;
        this.leave = LEAVE.get(self.store());
        this.heir = HEIR.get(self.store());
        this.inherited = INHERITED.get(self.store()).isPresent();
    }

    static void allow(Store store, Leave leave) {
        LEAVE.put(store, leave);
        INHERITED.delete(store);
        HEIR.delete(store);
    }

    /** From the leave until the disk has every unsettled batch that it owes, or another machine has the process. */
    boolean isUnderWay() {
        return leave.isPresent() && (mayMove() || whereabouts.isHere());
    }

    boolean mayMove() {
        return leave.filter(it -> latest().filter(it::isVoidedBy).isEmpty()).isPresent();
    }

    /** The machine that it takes over from. */
    Optional<Address> former() {
        return leave.filter(_ -> isUnderWay())
                .map(Leave::from)
                .filter(address -> !address.equals(self.host().address()));
    }

    boolean waitsForFormer() {
        return former().isPresent() && leave.orElseThrow().takeover() == Takeover.RUNNING;
    }

    /** Its own move voids the leave. It makes one even at the old machine's address, so that no second leave outlasts this one. */
    void move() {
        whereabouts.learn(List.of(Move.sign(
                whereabouts.moves().cluster(),
                self.validator(),
                self.shard(),
                leave.orElseThrow().count() + 1,
                self.host().address(),
                self.identity())));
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

    /** Whether the machine that now runs the process may have this one's memory. Only one ever does, since a second would lack what the first has promised since. */
    boolean bequeath() {
        if (heir.isEmpty()) {
            heir = latest();
            heir.ifPresent(move -> HEIR.put(self.store(), move));
        }
        return heir.equals(latest());
    }

    void end() {
        leave = Optional.empty();
        LEAVE.delete(self.store());
    }

    private Optional<Move> latest() {
        return whereabouts.moves().of(self.validator(), self.shard());
    }
}
