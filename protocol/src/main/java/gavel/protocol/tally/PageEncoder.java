package gavel.protocol.tally;

import gavel.wire.Digest;
import gavel.wire.Wire;
import java.nio.ByteBuffer;
import java.util.Optional;

/** Writes the {@link Wire} encoding of a {@link Page} with no object for each row. For one thread. */
final class PageEncoder {
    /** No row comes near 256 bytes, whatever its account's name. */
    private static final int MAX_PAGE_BYTES = Page.ROWS * 256;

    private final Paging paging;
    private final Standings standings;
    private final Register register;
    private final byte[] bytes = new byte[MAX_PAGE_BYTES];
    private final ByteBuffer out = ByteBuffer.wrap(bytes);

    PageEncoder(Paging paging) {
        this.paging = paging;
        this.standings = paging.standings();
        this.register = standings.register();
    }

    /** The page, from 0 to the buffer's limit. The next call writes over it. */
    ByteBuffer encode(int leaf) {
        int lot = paging.lotOf(leaf);
        int first = paging.firstRow(leaf);
        int count = paging.firstRow(leaf + 1) - first;
        out.clear()
                .putInt(standings.shard())
                .putInt(lot)
                .putInt(leaf - paging.firstLeaf(lot))
                .putInt(paging.rows(lot))
                .putInt(count);
        for (int i = 0; i < count; i++) {
            write(paging.slot(first + i));
        }
        return out.flip();
    }

    Digest digest(int leaf) {
        return Page.digest(bytes, encode(leaf).limit());
    }

    private void write(int slot) {
        put(register.slot(slot));
        paging.rowParts().writeName(register.key(slot), out);
        out.putLong(register.depositCents(slot));
        paging.rowParts().writeRank(standings.batchOf(slot), standings.index(slot), out);
        Optional<Digest> named = standings.named(slot);
        out.put((byte) (named.isPresent() ? 1 : 0));
        if (named.isPresent()) {
            put(named.get());
        }
        out.put((byte) standings.standing(slot).ordinal());
    }

    private void put(Digest digest) {
        digest.write(bytes, out.position());
        out.position(out.position() + Digest.SIZE);
    }
}
