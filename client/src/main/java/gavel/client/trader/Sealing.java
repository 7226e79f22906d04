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
import java.security.SecureRandom;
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

/** The one place where a trader's entries are sealed, and where those of its other machines are read back. */
record Sealing(Cluster cluster, Digest auction, int shard, Function<List<Prepared>, Entries> signer) {
    private static final int TOGETHER = 64;
    private static final int PRACTICE_RUNS = 16;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** Seals bids that nobody sees, under a key that nobody has. A new JVM seals its first ones many times more slowly. */
    static void practise(Cluster cluster) {
        Sealer.Bidder nobody = new Sealer.Bidder(SigningKey.generate(RANDOM), 0);
        List<Sealer.Value> values = Collections.nCopies(
                TOGETHER,
                Sealer.Value.bid(nobody, 0, Line.FIRST, Revision.at(0), Entries.NO_MARK, Money.ZERO, Money.ZERO));
        for (int i = 0; i < PRACTICE_RUNS; i++) {
            var _ = new Sealer(cluster, Digest.ZERO).seal(values, RANDOM);
        }
    }

    /** A set's members, and its commit. */
    record Book(List<Fact.Sealed> members, Entries commit) {}

    List<Fact.Sealed> seal(List<Draft> drafts, SigningKey key, Terms terms, boolean writeOnly) {
        List<SigningKey> keys = List.of(key);
        return inRuns(drafts, run -> facts(run, signer.apply(prepare(run, key, keys, terms, writeOnly))));
    }

    private List<Prepared> prepare(
            List<Draft> drafts, SigningKey key, List<SigningKey> keys, Terms terms, boolean writeOnly) {
        var prepared = new IdentityHashMap<Draft, Prepared>();
        drafts.stream()
                .collect(Collectors.groupingBy(draft -> writeOnly
                        || draft.original()
                                .filter(word -> keys.stream().allMatch(any -> isWriteOnly(word, any)))
                                .isPresent()))
                .forEach((hidden, alike) -> {
                    Iterator<Prepared> entries = new Sealer(cluster, auction)
                            .prepare(values(alike, key, terms), hidden, RANDOM)
                            .iterator();
                    alike.forEach(draft -> prepared.put(draft, entries.next()));
                });
        return drafts.stream().map(prepared::get).toList();
    }

    private boolean isWriteOnly(Word word, SigningKey key) {
        return !word.isWithdrawal()
                && new Sealer(cluster, word.listing.auction())
                        .read(key, word.entry)
                        .contains(Content.NONE);
    }

    Book sealBook(List<Draft> drafts, SigningKey key, Terms terms, boolean writeOnly) {
        Sealer.SealedSet set = new Sealer(cluster, auction).sealBook(values(drafts, key, terms), writeOnly, RANDOM);
        return new Book(facts(drafts, set.members()).toList(), set.commit());
    }

    Entries commitAlone(Entries member, SigningKey key) {
        return new Sealer(cluster, auction).commitEmptyBook(new Sealer.Bidder(key, shard), member, RANDOM);
    }

    private List<Sealer.Value> values(List<Draft> drafts, SigningKey key, Terms terms) {
        Sealer.Bidder bidder = new Sealer.Bidder(key, shard);
        return drafts.stream()
                .map(draft -> new Sealer.Value(
                        bidder,
                        terms.position(draft.id().lot()),
                        draft.id().line(),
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
    List<Fact.Found> readBack(Entries entries, List<SigningKey> keys, Listing listing) {
        Sealer sealer = new Sealer(cluster, auction);
        List<Entries> sound = IntStream.range(0, entries.count())
                .filter(i -> !entries.isOld() && entries.lot(i) < listing.lots().size())
                .mapToObj(entries::only)
                .toList();
        return inRuns(sound, run -> {
            Entries all = Entries.concat(run);
            List<List<Optional<BidKey>>> byKey =
                    keys.stream().map(key -> sealer.bidKeys(key, all)).toList();
            return IntStream.range(0, run.size())
                    .mapToObj(i -> found(
                            run.get(i),
                            listing.lots().get(all.lot(i)),
                            byKey.stream()
                                    .flatMap(bidKeys -> bidKeys.get(i).stream())
                                    .findFirst(),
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
