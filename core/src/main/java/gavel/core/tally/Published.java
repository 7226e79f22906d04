package gavel.core.tally;

import gavel.protocol.tally.CertifiedResult;
import gavel.protocol.tally.ProvedLot;
import gavel.protocol.tally.ProvedLots;
import gavel.protocol.tally.Summary;
import gavel.wire.MerkleTree;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An auction's certified result, ready to be served many times over. Safe from any thread. */
public final class Published {
    private final CertifiedResult result;
    private @Nullable MerkleTree tree;
    private volatile @Nullable Summary summary;

    Published(CertifiedResult result) {
        this.result = result;
    }

    public CertifiedResult result() {
        return result;
    }

    public synchronized Summary summary() {
        if (summary == null) {
            summary = result.result().summary(tree());
        }
        return summary;
    }

    boolean isHashed() {
        return summary != null;
    }

    public int lots() {
        return result.result().lots().size();
    }

    /** The lot at this position in the listing, from 0 to below {@link #lots}. */
    public ProvedLot lot(int lot) {
        return new ProvedLot(
                summary(), result.certificate(), result.result().lots().get(lot), tree().path(lot));
    }

    public ProvedLots lots(List<Integer> lots) {
        MerkleTree paths = tree();
        return new ProvedLots(
                summary(),
                result.certificate(),
                lots.stream()
                        .map(lot -> new ProvedLots.Lot(result.result().lots().get(lot), paths.path(lot)))
                        .toList());
    }

    private synchronized MerkleTree tree() {
        if (tree == null) {
            tree = result.result().tree();
        }
        return tree;
    }
}
