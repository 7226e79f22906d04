package gavel.protocol.bid;

import gavel.crypto.group.Scalar;
import gavel.crypto.sign.SigningKey;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.security.MessageDigest;
import java.util.random.RandomGenerator;

/**
 * What only the holder of an account's key can work out for one auction. Each is a hash of the key's seed and the
 * auction's id, so that a price opened in one auction tells nothing about the headers of another.
 */
public final class KeySecrets {
    private static final Domain MARK = new Domain("reference-mark");
    private static final Domain NAMED_LINE = new Domain("named-line");
    private static final Domain DOCUMENT = new Domain("document-note");
    private static final Domain SALT = new Domain("entry-salt");
    private static final Domain TAG = new Domain("set-tag");
    private static final Domain RANDOMNESS = new Domain("entry-randomness");
    private static final Domain WRITE_ONLY = new Domain("write-only-randomness");

    /** A mark with only so many bits stands for no reference. */
    private static final int UNNAMED_BITS = 40;

    private final Digest seed;
    private final Digest auction;

    public KeySecrets(SigningKey key, Digest auction) {
        this.seed = Digest.fromBytes(key.seed());
        this.auction = auction;
    }

    /**
     * The line of the bid with this reference, on a lot that is sold by the megawatt. It goes by names, so a postponement does not
     * change it.
     */
    public Line namedLine(String auctionName, String lot, String reference) {
        return Line.startOf(NAMED_LINE.hash(seed, auctionName, lot, reference));
    }

    /** Stands for a trader's own reference in the headers of a lot. The empty reference has {@link Entries#NO_MARK}. */
    public long mark(int lot, String reference) {
        return reference.isEmpty()
                ? Entries.NO_MARK
                : MARK.hash(seed, auction, lot, reference).w0();
    }

    /** Stands for a bid document's name in a commit, where it has the 52 bits of an amount. */
    public long document(String name) {
        return DOCUMENT.hash(seed, auction, name).w0() >>> 12;
    }

    /** Release 5.0.0 gave a short mark to a bid with no reference. */
    public static boolean isOfAReference(long mark) {
        return mark >>> UNNAMED_BITS != 0;
    }

    /**
     * The 8 bytes that give a header an r of its own. One r with two amounts would show their difference, so the content
     * goes into these too, in case a restored machine draws the same {@code fresh} bytes again.
     */
    long salt(byte[] bytes, int at, Content content, byte[] fresh) {
        MessageDigest sha = withHeader(SALT, bytes, at);
        sha.update(fresh);
        sha.update(content.encode());
        return Digest.read(sha.digest(), 0).w0();
    }

    /** A set's tag, given the salted headers of its members. Those cover the contents, so two sets never share a member. */
    long tag(byte[] members) {
        MessageDigest sha = withHeader(TAG, members, 0);
        return Digest.read(sha.digest(members), 0).w0() | 1;
    }

    /** The r of the entry whose header starts here. */
    Scalar randomness(byte[] bytes, int at) {
        return Scalar.reduce(withHeader(RANDOMNESS, bytes, at).digest());
    }

    /**
     * An r that not even the key can work out again. Shares of one bid would open another with the same r, so it covers the whole
     * bid, in case a restored machine draws the same bytes again.
     */
    Scalar writeOnlyRandomness(byte[] bytes, int at, Content content, RandomGenerator random) {
        MessageDigest sha = withHeader(WRITE_ONLY, bytes, at);
        byte[] fresh = new byte[2 * Scalar.SIZE];
        random.nextBytes(fresh);
        sha.update(fresh);
        return Scalar.reduce(sha.digest(content.encode()));
    }

    private MessageDigest withHeader(Domain domain, byte[] bytes, int at) {
        MessageDigest sha = domain.start();
        sha.update(seed.bytes());
        sha.update(auction.bytes());
        sha.update(bytes, at, Entries.U_AT);
        return sha;
    }
}
