package gavel.core.tally;

import gavel.protocol.tally.ProvedPage;
import gavel.protocol.tally.Revealed;
import gavel.wire.Digest;
import java.util.Optional;

/** Where one shard's pages of one auction are read from: memory at first, and the store once they are there. */
sealed interface Rows permits Rows.InMemory, StoredRows {
    /** The Merkle root of the pages. */
    Digest root();

    /** Nothing past the lot's last page, or past the last lot. */
    Optional<ProvedPage> page(int lot, int number);

    /** The page that has this slot's row. */
    Optional<ProvedPage> find(Digest slot);

    record InMemory(Revealed revealed) implements Rows {
        @Override
        public Digest root() {
            return revealed.tally().revealed();
        }

        @Override
        public Optional<ProvedPage> page(int lot, int number) {
            return number < revealed.pages(lot)
                    ? Optional.of(revealed.page(revealed.firstLeaf(lot) + number))
                    : Optional.empty();
        }

        @Override
        public Optional<ProvedPage> find(Digest slot) {
            return revealed.leafOf(slot).stream().mapToObj(revealed::page).findFirst();
        }
    }
}
