package gavel.protocol.bid;

import gavel.crypto.group.Element;
import gavel.crypto.group.Scalar;
import gavel.crypto.sign.Signature;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.sign.VerifyingKey;
import gavel.crypto.tdh2.Ciphertext;
import gavel.crypto.tdh2.Tdh2;
import gavel.protocol.Cluster;
import gavel.protocol.Money;
import gavel.wire.Digest;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Makes one auction's bids, withdrawals and sealed reserves. It does not look for mistakes in them. */
public record Sealer(Cluster cluster, Digest auction) {
    /** What most commits hide. */
    public static final Content NO_NOTE = new Content(0, 0);

    private static final long PART_BITS = 0xFFFF_FFFFL;
    /** Enough to fill the vector lanes, and few enough to share a book among processors. */
    private static final int RUN = 64;

    /**
     * An account's key, with the shard that the account lives in.
     *
     * @param reader the key that can read its entries back
     */
    public record Bidder(SigningKey key, int shard, SigningKey reader) {

        public Bidder(SigningKey key, int shard) {
            this(key, shard, key);
        }
    }

    /**
     * A whole new value of a line, before it is sealed.
     *
     * @param mark of its reference, or {@link Entries#NO_MARK}
     * @param amount empty in a withdrawal
     * @param megawatts 0 in a withdrawal, and in a bid for a whole lot
     */
    public record Value(
            Bidder bidder,
            int lot,
            Line line,
            Revision revision,
            long mark,
            Optional<Money> amount,
            Money deposit,
            int megawatts,
            Scope scope) {
        public Value {
            if (megawatts < 0 || (megawatts > 0 && amount.isEmpty())) {
                throw new IllegalArgumentException("only a bid has a quantity, which cannot be negative");
            }
            if (scope instanceof Scope.Conditional) {
                throw new IllegalArgumentException(
                        "new listings take no conditional entry: read the bid first, and then set or withdraw its line");
            }
        }

        public Value(
                Bidder bidder,
                int lot,
                Line line,
                Revision revision,
                long mark,
                Optional<Money> amount,
                Money deposit) {
            this(bidder, lot, line, revision, mark, amount, deposit, 0, Scope.LINE);
        }

        public static Value bid(
                Bidder bidder, int lot, Line line, Revision revision, long mark, Money amount, Money deposit) {
            return new Value(bidder, lot, line, revision, mark, Optional.of(amount), deposit);
        }

        /** A bid on a random line, so that it replaces no other. To change it, keep its {@link #line}. */
        public static Value onNewLine(
                Bidder bidder, int lot, Revision revision, Money amount, Money deposit, RandomGenerator random) {
            Line line = new Line(random.nextLong() | 1, random.nextLong());
            return bid(bidder, lot, line, revision, Entries.NO_MARK, amount, deposit);
        }

        public static Value withdrawal(Bidder bidder, int lot, Line line, Revision revision, long mark) {
            return new Value(bidder, lot, line, revision, mark, Optional.empty(), Money.ZERO);
        }

        Content content() {
            return new Content(amount.orElse(Money.ZERO).cents(), megawatts);
        }

        public Value withMegawatts(int quantity) {
            return new Value(bidder, lot, line, revision, mark, amount, deposit, quantity, scope);
        }

        public Value with(Scope other) {
            return new Value(bidder, lot, line, revision, mark, amount, deposit, megawatts, other);
        }

        @Override
        public String toString() {
            return "a value of line " + line + " on lot " + lot;
        }
    }

    /**
     * Seals and signs each value, so that whoever has its key can {@link #readBack read it back}. Many cost far less each.
     * {@code random} must be secure.
     */
    public Entries seal(List<Value> values, RandomGenerator random) {
        return seal(values, false, random);
    }

    /** The same, but not even the key can read the amounts before the close. */
    public Entries sealWriteOnly(List<Value> values, RandomGenerator random) {
        return seal(values, true, random);
    }

    /**
     * Seals as {@link #seal} does, and leaves the link and the signature for the moment of sending. Bids with links cost the
     * validators a fraction of the work.
     */
    public List<Prepared> prepare(List<Value> values, boolean writeOnly, RandomGenerator random) {
        return prepareAltered(values, _ -> {}, writeOnly, random);
    }

    /** The same, once {@code alter} has changed each header. Validators may refuse what comes of that. */
    public List<Prepared> prepareAltered(
            List<Value> values, Consumer<ByteBuffer> alter, boolean writeOnly, RandomGenerator random) {
        byte[] bytes = saltedHeaders(values, alter, random);
        Map<Integer, BidKey> keys = putCiphertexts(bytes, bidsAmong(values, bytes, writeOnly, random), random);
        return IntStream.range(0, values.size())
                .mapToObj(i -> new Prepared(
                        auction,
                        values.get(i).bidder(),
                        writeOnly,
                        Optional.ofNullable(keys.get(i * Entries.SIZE)),
                        Arrays.copyOfRange(bytes, i * Entries.SIZE, (i + 1) * Entries.SIZE)))
                .toList();
    }

    /** A set's entries. Send the commit only once every member has its receipt. */
    public record SealedSet(Entries members, Entries commit) {}

    /**
     * Seals values that are to count together or not at all. They must have one bidder and one revision.
     * The members open only through the commit.
     */
    public SealedSet sealSet(List<Value> values, RandomGenerator random) {
        return sealSet(values, Scope.LINE, 0, NO_NOTE, false, random);
    }

    /** A set that also ends every earlier bid of the account, known or not. */
    public SealedSet sealBook(List<Value> values, boolean writeOnly, RandomGenerator random) {
        return sealBook(values, true, NO_NOTE, writeOnly, random);
    }

    /** A set that changes only its members' lines, and whose tag says so before its commit has come. */
    public SealedSet sealPart(List<Value> values, boolean writeOnly, RandomGenerator random) {
        return sealBook(values, false, NO_NOTE, writeOnly, random);
    }

    /** Either, with a note in its commit that the account's other machines can {@link #read}. No rule reads it. */
    public SealedSet sealBook(
            List<Value> values, boolean isWhole, Content note, boolean writeOnly, RandomGenerator random) {
        return sealSet(values, isWhole ? Scope.SWEEP : Scope.LINE, isWhole ? 0 : PART_BITS, note, writeOnly, random);
    }

    /** Whether a set with this tag is from {@link #sealPart}. That is for the account's other machines, and no rule reads it. */
    public static boolean isOfAPart(long tag) {
        return (tag & PART_BITS) == PART_BITS;
    }

    private SealedSet sealSet(
            List<Value> values, Scope scope, long tagBits, Content note, boolean writeOnly, RandomGenerator random) {
        Value first =
                values.stream().findFirst().orElseThrow(() -> new IllegalArgumentException("a set needs a member"));
        Bidder bidder = first.bidder();
        VerifyingKey key = bidder.key().verifyingKey();
        if (!values.stream()
                .allMatch(value -> value.bidder().key().verifyingKey().equals(key)
                        && value.revision().equals(first.revision()))) {
            throw new IllegalArgumentException("a set's members must have one key and one revision");
        } else if (values.stream().anyMatch(value -> value.scope() instanceof Scope.Tied)) {
            throw new IllegalArgumentException("a tied change cannot be in a set");
        }
        KeySecrets secrets = new KeySecrets(bidder.reader(), auction);
        ByteBuffer out = ByteBuffer.wrap(saltedHeaders(values, _ -> {}, random));
        long tag = secrets.tag(out.array()) | tagBits;
        for (int i = 0; i < values.size(); i++) {
            out.putInt(i * Entries.SIZE + Entries.INDEX_AT, i).putLong(i * Entries.SIZE + Entries.TAG_AT, tag);
        }
        Map<Integer, BidKey> keys = new LinkedHashMap<>();
        inRuns(
                        bidsAmong(values, out.array(), writeOnly, random),
                        random,
                        run -> putCiphertexts(out.array(), run, random))
                .forEach(keys::putAll);
        Optional<BidKey> last = chain(out.array(), keys, Optional.empty());
        List<Digest> slots = IntStream.range(0, values.size())
                .parallel()
                .mapToObj(i -> Entries.slot(auction, bidder.shard(), out.array(), i * Entries.SIZE))
                .toList();

        byte[] header = commitHeader(key, first.revision().value(), tag, slots, scope);
        Entries commit = sealCommit(header, bidder, note, last, writeOnly, random);
        List<Entries> members = inRuns(
                IntStream.range(0, values.size()).boxed().toList(),
                random,
                run -> sign(
                        Arrays.copyOfRange(
                                out.array(), run.getFirst() * Entries.SIZE, (run.getLast() + 1) * Entries.SIZE),
                        Collections.nCopies(run.size(), bidder)));
        return new SealedSet(Entries.concat(members), commit);
    }

    /** A new commit for the empty book whose one member, a withdrawal, has been sent before. */
    public Entries commitEmptyBook(Bidder bidder, Entries member, RandomGenerator random) {
        if (member.count() != 1 || !member.isMember(0) || !member.isWithdrawal(0)) {
            throw new IllegalArgumentException("an empty book has one member, which is a withdrawal");
        }
        List<Digest> slots = List.of(member.slot(auction, bidder.shard(), 0));
        byte[] header = commitHeader(member.key(0), member.revision(0), member.tag(0), slots, Scope.SWEEP);
        return sealCommit(header, bidder, NO_NOTE, Optional.empty(), false, random);
    }

    private static byte[] commitHeader(VerifyingKey key, long revision, long tag, List<Digest> slots, Scope scope) {
        ByteBuffer commit = ByteBuffer.allocate(Entries.SIZE);
        CurrentLayout.putCommitHeader(commit, revision, key, Commit.of(slots));
        commit.putLong(Entries.TAG_AT, tag);
        CurrentLayout.putScope(commit.array(), 0, scope);
        return commit.array();
    }

    private Entries sealCommit(
            byte[] commit,
            Bidder bidder,
            Content note,
            Optional<BidKey> last,
            boolean writeOnly,
            RandomGenerator random) {
        Unsealed hidden = unsealed(commit, 0, bidder, note, writeOnly, random);
        var _ = chain(commit, putCiphertexts(commit, List.of(hidden), random), last);
        return sign(commit, List.of(bidder));
    }

    /** The cents of what {@link #read} gives. */
    public long[] readBack(SigningKey key, Entries entries) {
        return read(key, entries).stream().mapToLong(Content::cents).toArray();
    }

    /**
     * What each entry hides, exactly as validators will open it if its proof is valid. It is {@link Content#NONE} for a
     * withdrawal, a plain or write-only bid, and another key's or auction's entry. Signatures are not checked here.
     */
    public List<Content> read(SigningKey key, Entries entries) {
        List<Optional<BidKey>> keys = bidKeys(key, entries);
        return IntStream.range(0, entries.count())
                .mapToObj(
                        i -> keys.get(i).map(bidKey -> entries.open(i, bidKey)).orElse(Content.NONE))
                .toList();
    }

    /** The key of each entry that the account's key can {@link #read}. */
    public List<Optional<BidKey>> bidKeys(SigningKey key, Entries entries) {
        KeySecrets secrets = new KeySecrets(key, auction);
        int[] bids =
                IntStream.range(0, entries.count()).filter(entries::isSealed).toArray();
        List<Optional<Element>> keys = Tdh2.reopen(
                cluster.key(),
                Arrays.stream(bids).mapToObj(entries::ciphertext).toList(),
                Arrays.stream(bids)
                        .mapToObj(i -> secrets.randomness(entries.bytes(), i * entries.entrySize()))
                        .toList());
        List<Optional<BidKey>> bidKeys = new ArrayList<>(Collections.nCopies(entries.count(), Optional.empty()));
        for (int i = 0; i < bids.length; i++) {
            int bid = bids[i];
            bidKeys.set(bid, keys.get(i).map(k -> entries.bidKey(auction, bid, k)));
        }
        return bidKeys;
    }

    /** Seals one reserve for each lot, in the listing's order. */
    public List<Ciphertext> reserves(List<Money> reserves, RandomGenerator random) {
        List<byte[]> plaintexts = reserves.stream().map(Amounts::encode).toList();
        return Tdh2.seal(cluster.key(), plaintexts, (lot, _, _) -> Labels.reserve(auction, lot), random);
    }

    /** Writes each bidder's signature into its otherwise complete entry in {@code bytes}. */
    public Entries sign(byte[] bytes, List<Bidder> bidders) {
        int size = Entries.sizeIn(bytes);
        List<Digest> signed = new ArrayList<>();
        for (int i = 0; i < bidders.size(); i++) {
            int at = i * size;
            signed.add(Entries.signed(Entries.slot(auction, bidders.get(i).shard(), bytes, at), bytes, at));
        }
        List<Signature> signatures =
                SigningKey.signAll(bidders.stream().map(Bidder::key).toList(), signed);
        for (int i = 0; i < bidders.size(); i++) {
            ByteBuffer.wrap(bytes)
                    .put((i + 1) * size - Signature.SIZE, signatures.get(i).bytes());
        }
        return new Entries(bytes);
    }

    private Entries seal(List<Value> values, boolean writeOnly, RandomGenerator random) {
        byte[] bytes = saltedHeaders(values, _ -> {}, random);
        putCiphertexts(bytes, bidsAmong(values, bytes, writeOnly, random), random);
        return sign(bytes, values.stream().map(Value::bidder).toList());
    }

    /** Room for the values' entries, with all of each header. */
    private byte[] saltedHeaders(List<Value> values, Consumer<ByteBuffer> alter, RandomGenerator random) {
        ByteBuffer out = ByteBuffer.allocate(values.size() * Entries.SIZE);
        byte[] drawn = new byte[values.size() * Digest.SIZE];
        random.nextBytes(drawn);
        for (int i = 0; i < values.size(); i++) {
            Value value = values.get(i);
            int at = i * Entries.SIZE;
            CurrentLayout.putHeader(
                    out.position(at),
                    value.amount().isEmpty(),
                    value.lot(),
                    value.revision().value(),
                    value.bidder().key().verifyingKey(),
                    value.deposit(),
                    value.line(),
                    value.mark());
            CurrentLayout.putScope(out.array(), at, value.scope());
            alter.accept(out.slice(at, Entries.U_AT));
            KeySecrets secrets = new KeySecrets(value.bidder().reader(), auction);
            byte[] fresh = Arrays.copyOfRange(drawn, i * Digest.SIZE, (i + 1) * Digest.SIZE);
            out.putLong(at + Entries.SALT_AT, secrets.salt(out.array(), at, value.content(), fresh));
        }
        return out.array();
    }

    private List<Unsealed> bidsAmong(List<Value> values, byte[] headers, boolean writeOnly, RandomGenerator random) {
        List<Unsealed> bids = new ArrayList<>();
        for (int i = 0; i < values.size(); i++) {
            Value value = values.get(i);
            if (value.amount().isPresent()) {
                bids.add(unsealed(headers, i * Entries.SIZE, value.bidder(), value.content(), writeOnly, random));
            }
        }
        return bids;
    }

    private Unsealed unsealed(
            byte[] headers, int at, Bidder bidder, Content content, boolean writeOnly, RandomGenerator random) {
        KeySecrets secrets = new KeySecrets(bidder.reader(), auction);
        Scalar r =
                writeOnly ? secrets.writeOnlyRandomness(headers, at, content, random) : secrets.randomness(headers, at);
        return new Unsealed(at, bidder.shard(), content, r);
    }

    /** Uses every processor, and keeps the order. A simulation's seeded generator must be drawn in turn, so it gets one thread. */
    private static <T, R> List<R> inRuns(List<T> all, RandomGenerator random, Function<List<T>, R> work) {
        List<List<T>> runs = all.stream().gather(Gatherers.windowFixed(RUN)).toList();
        return (random instanceof SecureRandom ? runs.parallelStream() : runs.stream())
                .map(work)
                .toList();
    }

    /** A bid whose header has been written at this offset. */
    private record Unsealed(int at, int shard, Content content, Scalar r) {}

    /** Links each of these entries to the one before it, and returns the last one's key. */
    private static Optional<BidKey> chain(byte[] bytes, Map<Integer, BidKey> keys, Optional<BidKey> before) {
        Optional<BidKey> previous = before;
        for (Map.Entry<Integer, BidKey> next : keys.entrySet()) {
            previous.ifPresent(
                    target -> next.getValue().linkTo(Link.NO_POSITION, target).write(bytes, next.getKey()));
            previous = Optional.of(next.getValue());
        }
        return previous;
    }

    /** Returns the bids' keys by their offsets, in order. */
    private Map<Integer, BidKey> putCiphertexts(byte[] bytes, List<Unsealed> bids, RandomGenerator random) {
        Map<Integer, BidKey> keys = new LinkedHashMap<>();
        ByteBuffer out = ByteBuffer.wrap(bytes);
        List<Ciphertext> sealed = Tdh2.seal(
                cluster.key(),
                bids.stream().map(Unsealed::r).toList(),
                (i, u, k) -> {
                    Unsealed bid = bids.get(i);
                    out.put(bid.at() + Entries.U_AT, u.bytes());
                    BidKey key = BidKey.derive(auction, bytes, bid.at(), k);
                    keys.put(bid.at(), key);
                    return key.mask(
                            out.getInt(bid.at() + Entries.U_AT), bid.content().encode());
                },
                (i, _, body) -> {
                    Unsealed bid = bids.get(i);
                    out.put(bid.at() + Entries.BODY_AT, body);
                    return Labels.bid(Entries.slot(auction, bid.shard(), bytes, bid.at()));
                },
                random);
        for (int i = 0; i < sealed.size(); i++) {
            out.put(bids.get(i).at() + Entries.PROOF_AT, sealed.get(i).proof().bytes());
        }
        return keys;
    }
}
