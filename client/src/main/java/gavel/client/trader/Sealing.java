package gavel.client.trader;

import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.bid.BidKey;
import gavel.protocol.bid.Content;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Prepared;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The one place where a trader's entries are sealed, and where those of its other machines are read back.
 *
 * @param keys the folder's, newest first
 */
record Sealing(
        Cluster cluster, Digest auction, int shard, List<SigningKey> keys, Function<List<Prepared>, Entries> signer) {
    private static final Domain TWO_KEYS = new Domain("reader-of-two-keys");
    private static final int TOGETHER = 64;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** Seals bids that nobody sees, under a key that nobody has. A new JVM seals its first ones many times more slowly. */
    static void practise(Cluster cluster, int bids) {
        Sealer.Bidder nobody = new Sealer.Bidder(SigningKey.generate(RANDOM), 0);
        List<Sealer.Value> values = Collections.nCopies(
                Math.min(bids, TOGETHER),
                Sealer.Value.bid(nobody, 0, Line.FIRST, Revision.at(0), Entries.NO_MARK, Money.ZERO, Money.ZERO));
        for (int left = bids; left > 0; left -= TOGETHER) {
            var _ = new Sealer(cluster, Digest.ZERO).seal(values, RANDOM);
        }
    }

    /** A set's members, and its commit. */
    record Book(List<Fact.Sealed> members, Entries commit) {}

    List<Fact.Sealed> seal(List<Draft> drafts, SigningKey key, Terms terms, boolean writeOnly) {

        return inRuns(drafts, run -> facts(run, signer.apply(prepare(run, key, terms, writeOnly))));
    }

    private List<Prepared> prepare(List<Draft> drafts, SigningKey key, Terms terms, boolean writeOnly) {
        var prepared = new IdentityHashMap<Draft, Prepared>();
        drafts.stream()
                .collect(Collectors.groupingBy(draft ->
                        writeOnly || draft.original().filter(this::isWriteOnly).isPresent()))
                .forEach((hidden, alike) -> {
                    Iterator<Prepared> entries = new Sealer(cluster, auction)
                            .prepare(values(alike, key, terms), hidden, RANDOM)
                            .iterator();
                    alike.forEach(draft -> prepared.put(draft, entries.next()));
                });
        return drafts.stream().map(prepared::get).toList();
    }

    private boolean isWriteOnly(Word word) {
        return !word.isWithdrawal()
                && bidKeys(word.listing.auction(), word.entry).getFirst().isEmpty();
    }

    /**
     * The validators that name a listing's key may all be liars, and that key a thief's. So if the folder has a newer one, it takes
     * both to read the entry. The newer alone would not do, since key files may have been added in any order.
     */
    private Sealer.Bidder bidder(SigningKey key) {
        return new Sealer.Bidder(key, shard, reader(key, keys.getFirst()));
    }

    private static SigningKey reader(SigningKey signer, SigningKey newest) {
        return signer.verifyingKey().equals(newest.verifyingKey())
                ? signer
                : SigningKey.fromSeed(TWO_KEYS.hash(Digest.fromBytes(signer.seed()), Digest.fromBytes(newest.seed()))
                        .bytes());
    }

    /** Tries each key as the one that was the newest in the folder that sealed an entry. */
    private List<Optional<BidKey>> bidKeys(Digest listing, Entries entries) {
        List<Optional<BidKey>> found = new ArrayList<>(Collections.nCopies(entries.count(), Optional.empty()));
        for (SigningKey signer : keys) {
            for (SigningKey newest : keys) {
                List<Integer> unread = IntStream.range(0, entries.count())
                        .filter(i -> found.get(i).isEmpty()
                                && entries.isSealed(i)
                                && entries.key(i).equals(signer.verifyingKey()))
                        .boxed()
                        .toList();
                if (!unread.isEmpty()) {
                    Iterator<Optional<BidKey>> read = new Sealer(cluster, listing)
                            .bidKeys(
                                    reader(signer, newest),
                                    Entries.concat(
                                            unread.stream().map(entries::only).toList()))
                            .iterator();
                    unread.forEach(i -> found.set(i, read.next()));
                }
            }
        }
        return found;
    }

    /** What they hide, as far as the folder's keys can read it. */
    Stream<Content> read(List<Word> words) {
        List<Optional<BidKey>> found = bidKeys(auction, Word.bytes(words));
        return IntStream.range(0, words.size())
                .boxed()
                .flatMap(i -> found.get(i).map(key -> words.get(i).entry.open(0, key)).stream());
    }

    Book sealBook(List<Draft> drafts, SigningKey key, Terms terms, boolean writeOnly, boolean isWhole, Content note) {
        Sealer.SealedSet set =
                new Sealer(cluster, auction).sealBook(values(drafts, key, terms), isWhole, note, writeOnly, RANDOM);
        return new Book(facts(drafts, set.members()).toList(), set.commit());
    }

    Entries commitAlone(Entries member, SigningKey key) {
        return new Sealer(cluster, auction).commitEmptyBook(bidder(key), member, RANDOM);
    }

    private List<Sealer.Value> values(List<Draft> drafts, SigningKey key, Terms terms) {
        Sealer.Bidder bidder = bidder(key);
        return drafts.stream()
                .map(draft -> new Sealer.Value(
                        bidder,
                        terms.position(draft.id().lot()),
                        draft.header(),
                        draft.revision(),
                        draft.mark(),
                        draft.amount().map(Ask::price),
                        draft.deposit(),
                        draft.amount().map(Ask::mw).orElse(0),
                        draft.scope()))
                .toList();
    }

    private static Stream<Fact.Sealed> facts(List<Draft> drafts, Entries entries) {
        return IntStream.range(0, drafts.size()).mapToObj(i -> {
            Draft draft = drafts.get(i);
            return new Fact.Sealed(
                    entries.only(i), draft.id().lot(), draft.amount(), draft.reference(), draft.origin());
        });
    }

    /** It leaves out what no tally would look at. */
    List<Fact.Found> readBack(Entries entries, Listing listing) {
        List<Entries> sound = IntStream.range(0, entries.count())
                .filter(i -> !entries.isOld() && entries.lot(i) < listing.lots().size())
                .mapToObj(entries::only)
                .toList();
        return inRuns(sound, run -> {
            Entries all = Entries.concat(run);
            List<Optional<BidKey>> bidKeys = bidKeys(auction, all);
            return IntStream.range(0, run.size())
                    .mapToObj(i -> found(
                            run.get(i),
                            listing.lots().get(all.lot(i)),
                            bidKeys.get(i),
                            keys.stream().noneMatch(key -> key.verifyingKey().equals(all.key(i)))));
        });
    }

    private static Fact.Found found(Entries entry, Listing.Lot lot, Optional<BidKey> key, boolean lackedKey) {
        Content content = key.map(it -> entry.open(0, it)).orElse(Content.NONE);
        boolean passesOn = content.isOpen() && entry.hasLink(0);
        Optional<BidKey> linked = key.filter(_ -> passesOn).map(it -> it.follow(entry.link(0)));
        return new Fact.Found(entry, lot.name(), Ask.in(content, lot), linked, lackedKey);
    }

    /** Works on every processor, and keeps the order. */
    private static <T, R> List<R> inRuns(List<T> all, Function<List<T>, Stream<R>> work) {
        return all.stream().gather(Gatherers.windowFixed(TOGETHER)).toList().parallelStream()
                .flatMap(work)
                .toList();
    }
}
