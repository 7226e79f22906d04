package gavel.client.former;

import gavel.client.ClusterException;
import gavel.client.former.BidStore.Sealed;
import gavel.client.trader.Progress;
import gavel.protocol.file.Evidence;
import gavel.protocol.file.ReceiptFile;
import gavel.protocol.file.RowProofFile;
import gavel.protocol.tally.Status;
import java.util.List;
import java.util.Optional;

/** Finds what proves a bid's latest change, and never passes off an earlier one's receipt for it. Hold no lock. */
record Proofs(BidStore store, AuctionStage stage, Comparisons comparisons, Lookups lookups, Views views) {
    Evidence of(String which) {
        Optional<Evidence> known =
                store.locked(() -> bySlot(which).or(() -> settled(which)).flatMap(this::evidence));
        if (known.isPresent()) {
            return known.get();
        }
        comparisons.now().require();
        if (store.locked(() -> evidence(named(which))).isEmpty()) {
            lookups.fates(stage.update(), Progress.NONE);
        }
        return store.locked(() -> {
            Sealed entry = named(which);
            return evidence(entry).orElseThrow(() -> {
                String problem = "there is no receipt for slot %s, which is %s"
                        .formatted(entry.slot(), views.of(entry).describe());
                return store.isDoubtful(entry) && !stage.lastHeard().hasEnded()
                        ? new ClusterException(false, problem + ". Name an earlier slot for its receipt")
                        : new IllegalArgumentException(problem);
            });
        });
    }

    private Sealed named(String which) {
        return bySlot(which).orElseGet(() -> store.families().find(which).decisive());
    }

    private Optional<Sealed> bySlot(String which) {
        return store.families().bySlot(which).findFirst();
    }

    /** The named bid's entry, if the result shows that nothing overrode it. That needs no validator, who may have archived it. */
    private Optional<Sealed> settled(String which) {
        List<Family> named = store.families().named(BidName.of(which));
        return named.stream()
                .filter(_ -> named.size() == 1)
                .map(Family::decisive)
                .filter(entry -> store.verdict(entry).orElse(null) instanceof Note.Revealed revealed
                        && revealed.row().status() != Status.WITHDRAWN
                        && revealed.row().status() != Status.VOID)
                .findFirst();
    }

    private Optional<Evidence> evidence(Sealed entry) {
        return store.receipt(entry)
                .<Evidence>map(receipt -> new ReceiptFile(entry.slot(), receipt))
                .or(() -> store.verdict(entry).orElse(null) instanceof Note.Revealed revealed
                        ? revealed.proof().map(proof -> new RowProofFile(entry.slot(), proof))
                        : Optional.empty());
    }
}
