package gavel.protocol.tally;

import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.Wire;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Hashes one page of a confidential auction, so that each row can be proved alone. Every row has a leaf and a salt of its own, so
 * the other leaves in a proof confirm no guess at their rows. They are padded to a full page and sorted, so a proof shows neither how
 * many rows the page has nor this row's place among them.
 */
final class SaltedRows {
    static final int LEAVES_BYTES = Page.ROWS * Digest.SIZE;

    private static final Domain SEED = new Domain("page-seed");
    private static final Domain LEAF = new Domain("salted-row");
    private static final Domain PAGE = new Domain("salted-page");
    private static final int SIZE = Digest.SIZE;
    private static final byte[] ZEROS = new byte[LEAVES_BYTES];
    private static final IvParameterSpec FROM_ZERO = new IvParameterSpec(new byte[16]);
    private static final ThreadLocal<Cipher> AES = new ThreadLocal<>();

    private final byte[] lot;
    private final byte[] amounts;
    private final byte[] verdicts;
    private final byte[] salts;

    /** In the order of the rows. Past the last row, each is its salt. */
    private final byte[] leaves;

    /** Every salt depends on the page's place and on {@code lotRows}, so the digest proves those too. */
    SaltedRows(Digest salt, int lot, int number, int lotRows, byte[] amounts, Optional<byte[]> verdicts) {
        this(stretch(SEED.hash(salt, lot, number, lotRows)), lot, amounts, verdicts);
    }

    private SaltedRows(byte[] salts, int lot, byte[] amounts, Optional<byte[]> verdicts) {
        this.salts = salts;
        this.leaves = salts.clone();
        this.lot = Wire.concat(lot);
        this.amounts = amounts;
        this.verdicts = verdicts.orElse(PerLot.SILENT);
    }

    static SaltedRows of(ProvedPage whole) {
        Digest salt = whole.salt().orElseThrow().secrets().getFirst();
        Page page = whole.page();
        return new SaltedRows(salt, page.lot(), page.number(), page.lotRows(), whole.amounts(), whole.verdicts())
                .addAll(page);
    }

    /** The digest of the page that has these leaves, if the extract's rows are among them. */
    static Optional<Digest> source(ProvedPage extract, List<Digest> salts, byte[] leaves) {
        SaltedRows own = new SaltedRows(
                Wire.concat(salts.toArray()), extract.page().lot(), extract.amounts(), extract.verdicts());
        return split(leaves).containsAll(split(own.addAll(extract.page()).leaves))
                ? Optional.of(PAGE.hashRaw(leaves, 0, LEAVES_BYTES))
                : Optional.empty();
    }

    /** Takes the encoding of a {@link Page.Row}. */
    void add(int row, ByteBuffer encoded) {
        MessageDigest sha = LEAF.start();
        sha.update(salts, row * SIZE, SIZE);
        sha.update(lot);
        sha.update(encoded);
        sha.update(amounts, row * Long.BYTES, Long.BYTES);
        if (verdicts.length > 0) {
            sha.update(verdicts, row * ProvedPage.VERDICT_BYTES, ProvedPage.VERDICT_BYTES);
        }
        System.arraycopy(sha.digest(), 0, leaves, row * SIZE, SIZE);
    }

    /** The page's leaf in its shard's tree. */
    Digest digest() {
        return PAGE.hashRaw(sorted(), 0, LEAVES_BYTES);
    }

    /** Every row's salt, from which an extract takes its own. */
    ProvedPage.Salt prove() {
        return new ProvedPage.Salt(split(salts), Optional.of(sorted()));
    }

    private static List<Digest> split(byte[] bytes) {
        return IntStream.range(0, bytes.length / SIZE)
                .mapToObj(at -> Digest.read(bytes, at * SIZE))
                .toList();
    }

    private SaltedRows addAll(Page page) {
        for (int row = 0; row < page.rows().size(); row++) {
            add(row, ByteBuffer.wrap(Wire.encode(page.rows().get(row))));
        }
        return this;
    }

    /** By their first 7 bytes, which are enough that no two tie. A tie would show the rows' order. */
    private byte[] sorted() {
        ByteBuffer unsorted = ByteBuffer.wrap(leaves);
        long[] keys = new long[Page.ROWS];
        Arrays.setAll(keys, row -> (unsorted.getLong(row * SIZE) >>> Byte.SIZE) * Page.ROWS + row);
        Arrays.sort(keys);
        ByteBuffer sorted = ByteBuffer.allocate(LEAVES_BYTES);
        for (long key : keys) {
            sorted.put(leaves, (int) (key % Page.ROWS) * SIZE, SIZE);
        }
        return sorted.array();
    }

    /** A cipher's stream, since a hash for each salt would take as long as the leaves do. */
    private static byte[] stretch(Digest seed) {
        try {
            if (AES.get() == null) {
                AES.set(Cipher.getInstance("AES/CTR/NoPadding"));
            }
            Cipher aes = AES.get();
            aes.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(seed.bytes(), "AES"), FROM_ZERO);
            return aes.doFinal(ZEROS);
        } catch (GeneralSecurityException e) {
            throw new AssertionError("every JDK has AES", e);
        }
    }
}
