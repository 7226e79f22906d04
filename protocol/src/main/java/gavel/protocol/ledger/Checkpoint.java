package gavel.protocol.ledger;

import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.List;
import java.util.Optional;

/**
 * The root of the ledger's state after one block.
 *
 * @param block that block's digest
 * @param pages the digests of the {@link Snapshot}'s pages
 * @param successor the next cluster's id, if this is the final entry
 */
public record Checkpoint(long height, Digest block, List<Digest> pages, Optional<Digest> successor) {
    private static final Domain PAGE = new Domain("snapshot-page");
    private static final Domain STATEMENT = new Domain("checkpoint");

    public static Checkpoint of(Snapshot snapshot, Digest block, List<byte[]> pages) {
        return new Checkpoint(
                snapshot.height(), block, pages.stream().map(Checkpoint::digest).toList(), snapshot.successor());
    }

    public Digest statement() {
        return STATEMENT.hash(this);
    }

    public boolean hasPage(int number, byte[] bytes) {
        return number >= 0
                && number < pages.size()
                && bytes.length <= Snapshot.PAGE_BYTES
                && pages.get(number).equals(digest(bytes));
    }

    private static Digest digest(byte[] page) {
        return PAGE.hashRaw(page, 0, page.length);
    }
}
