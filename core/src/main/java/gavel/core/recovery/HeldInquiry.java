package gavel.core.recovery;

import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.lane.LaneStore;
import gavel.core.message.HoldingsMessage.AskHeld;
import gavel.core.message.HoldingsMessage.NotHeld;
import gavel.core.repair.Inheritance;
import gavel.protocol.lane.BatchId;
import gavel.wire.Digest;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Shows that a promised batch has no certificate with a vote from this validator's earlier boots, so that it is not owed.
 * Such a certificate has q-1 other voters, who held the batch before they knew of this boot. Any q-1 peers include an
 * honest one of those. So it is enough that q-1 have registered this boot and then lacked the batch. No timeout would be.
 */
public final class HeldInquiry {
    private static final int MAX_BATCHES = Inheritance.DOUBTS_AT_ONCE;

    private final Self self;
    private final Recovery recovery;
    private final BitSet answering = new BitSet();

    public HeldInquiry(Self self, Recovery recovery) {
        this.self = self;
        this.recovery = recovery;
    }

    /** Called a few times a second once recovery has ended, for as long as anything is owed. */
    public void ask(Digest auction, Inheritance inheritance) {
        inheritance.fetchWhatStaysOwed();
        for (Peer peer : self.others()) {
            List<BatchId> doubted =
                    inheritance.mayBeHeldBy(peer.validator()).limit(MAX_BATCHES).toList();
            if (!doubted.isEmpty() && self.liveness().alive(peer.validator())) {
                self.send(peer, new AskHeld(recovery.boot(), auction, doubted));
            }
        }
    }

    public void onAnswer(int sender, NotHeld answer, Inheritance inheritance) {
        if (self.active() && answer.boot() == recovery.boot().number()) {
            inheritance.notHeldBy(sender, answer.batches());
        }
    }

    /**
     * A disk that was empty and has yet to be filled may have held them, so it says nothing. One that still copies a running
     * machine leaves out whatever that one may hold.
     *
     * @param inheritance this process's in that auction, if it has a run of it
     */
    public void onQuestion(int sender, AskHeld ask, Optional<Inheritance> inheritance) {
        Optional<Predicate<BatchId>> formers = recovery.isCopyingFormer()
                ? inheritance.filter(it -> self.active() && it.isRefilled()).map(it -> it::isFormersOwn)
                : Optional.of(_ -> false);
        if (recovery.refilling()
                || formers.isEmpty()
                || answering.get(sender)
                || ask.batches().size() > MAX_BATCHES
                || !recovery.registers(sender, ask.boot())) {
            return;
        }
        answering.set(sender);
        List<BatchId> doubted =
                ask.batches().stream().filter(formers.get().negate()).toList();
        LaneStore disk = new LaneStore(self.store(), ask.auction());
        self.store()
                .afterSync(() -> self.host()
                        .work(
                                Host.Priority.BACKGROUND,
                                () -> doubted.stream()
                                        .filter(batch -> disk.batch(batch).isEmpty()
                                                && disk.spare(batch).isEmpty())
                                        .toList(),
                                lacking -> {
                                    answering.clear(sender);
                                    self.send(sender, new NotHeld(ask.boot().number(), ask.auction(), lacking));
                                }));
    }
}
