package gavel.protocol.tally;

import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.MerkleTree;
import gavel.wire.Wire;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Hashes one page of a confidential auction, so that each row can be proved alone. Every row has a leaf and a salt of its own, so
 * a proof's hashes confirm no guess at another row. The leaves are padded to a full page and sorted, so a proof shows neither how
 * many rows the page has, nor where this one ranks among them.
 */
final class SaltedRows {

    private static final Domain SEED = new Domain("page-seed");
    private static final Domain SALT = new Domain("row-salt");
    private static final Domain LEAF = new Domain("salted-row");
    private static final int SIZE = Digest.SIZE;

    /** The seed, and then a row's position. */
    private final ByteBuffer saltInput = ByteBuffer.allocate(SIZE + Integer.BYTES);

    private final byte[] lot;
    private final byte[] amounts;
    private final byte[] verdicts;

    /** In the order of the rows. Each is a salt, until its row is added. */
    private final byte[] leaves;

    /** Every salt depends on the page's place and on {@code lotRows}, so the root proves those too. */
    SaltedRows(Digest salt, int lot, int number, int lotRows, byte[] amounts, Optional<byte[]> verdicts) {
        this(new byte[Page.ROWS * SIZE], lot, amounts, verdicts);
        SEED.hash(salt, lot, number, lotRows).write(saltInput.array(), 0);
        for (int row = 0; row < Page.ROWS; row++) {
            finish(salt(row), row);
        }
    }

    private SaltedRows(byte[] salts, int lot, byte[] amounts, Optional<byte[]> verdicts) {
        this.leaves = salts;
        this.lot = Wire.concat(lot);
        this.amounts = amounts;
        this.verdicts = verdicts.orElse(PerLot.SILENT);
    }

    /** Of a page that has at most {@link Page#ROWS} rows. */
    static SaltedRows of(Digest salt, ProvedPage whole) {
        Page page = whole.page();
        return new SaltedRows(salt, page.lot(), page.number(), page.lotRows(), whole.amounts(), whole.verdicts())
                .addAll(page);
    }

    /** The leaf of an extract's only row. */
    static Digest leaf(Digest rowSalt, ProvedPage extract) {
        SaltedRows one = new SaltedRows(rowSalt.bytes(), extract.page().lot(), extract.amounts(), extract.verdicts());
        return Digest.read(one.addAll(extract.page()).leaves, 0);
    }

    /** Takes the encoding of a {@link Page.Row}. */
    void add(int row, ByteBuffer encoded) {
        MessageDigest sha = LEAF.start();
        sha.update(leaves, row * SIZE, SIZE);
        sha.update(lot);
        sha.update(encoded);
        sha.update(amounts, row * Long.BYTES, Long.BYTES);
        if (verdicts.length > 0) {
            sha.update(verdicts, row * ProvedPage.VERDICT_BYTES, ProvedPage.VERDICT_BYTES);
        }
        finish(sha, row);
    }

    /** The page's leaf in its shard's tree. */
    Digest root() {
        return tree(order()).root();
    }

    ProvedPage.Salt prove(int row) {
        int[] order = order();
        int place = IntStream.range(0, Page.ROWS)
                .filter(at -> order[at] == row)
                .findAny()
                .orElseThrow();
        Digest salt = Digest.read(salt(row).digest(), 0);
        return new ProvedPage.Salt(salt, Optional.of(tree(order).path(place)));
    }

    private SaltedRows addAll(Page page) {
        for (int row = 0; row < page.rows().size(); row++) {
            add(row, ByteBuffer.wrap(Wire.encode(page.rows().get(row))));
        }
        return this;
    }

    /** The rows by their leaves' first bytes, and otherwise in their own order. Counting takes a fraction of a sort's time. */
    private int[] order() {
        int[] before = new int[(1 << Byte.SIZE) + 1];
        for (int row = 0; row < Page.ROWS; row++) {
            before[Byte.toUnsignedInt(leaves[row * SIZE]) + 1]++;
        }
        for (int value = 1; value < before.length; value++) {
            before[value] += before[value - 1];
        }
        int[] order = new int[Page.ROWS];
        for (int row = 0; row < Page.ROWS; row++) {
            order[before[Byte.toUnsignedInt(leaves[row * SIZE])]++] = row;
        }
        return order;
    }

    private MerkleTree tree(int[] order) {
        byte[] sorted = new byte[leaves.length];
        for (int at = 0; at < order.length; at++) {
            System.arraycopy(leaves, order[at] * SIZE, sorted, at * SIZE, SIZE);
        }
        return new MerkleTree(sorted);
    }

    private MessageDigest salt(int row) {
        MessageDigest sha = SALT.start();
        sha.update(saltInput.putInt(SIZE, row).array());
        return sha;
    }

    private void finish(MessageDigest sha, int row) {
        System.arraycopy(sha.digest(), 0, leaves, row * SIZE, SIZE);
    }
}
