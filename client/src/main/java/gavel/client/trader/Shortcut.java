package gavel.client.trader;

import gavel.protocol.api.SlotPrefixes;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.wire.Digest;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Spares a new process the account's earlier books. Its file has the facts of the outbox and the cache up to some point, but for
 * the members of books that a later one has swept. Those cannot change what stands, and {@link Stores.Store#recall} reads them
 * for whatever else needs them. It is guarded as words are.
 */
final class Shortcut {
    /** Fewer members are read in no time. */
    static final int WORTH_IT = 1_000;

    private final Path path;
    private final Journal outbox;
    private final Journal cache;
    private List<Fact> recent = new ArrayList<>();

    /** Hashes of the lot and amount of each bid that has been left out: with its mark, and with its line. */
    private SlotPrefixes said = SlotPrefixes.NONE;

    Shortcut(Path path, Journal outbox, Journal cache) {
        this.path = path;
        this.outbox = outbox;
        this.cache = cache;
    }

    /** Gives the file's facts and moves both journals past them, unless one of the three has been lost or replaced. */
    List<Fact> take() {
        List<Fact> facts = new Journal(path).unread();
        if (facts.isEmpty()
                || !(facts.getLast() instanceof Fact.Past past)
                || !outbox.has(past.outbox())
                || !cache.has(past.cache())) {
            return List.of();
        }
        outbox.skipTo(past.outbox());
        cache.skipTo(past.cache());
        said = SlotPrefixes.decode(past.said());
        return facts;
    }

    /** Takes every fact that is read from the journals, or given to them. */
    void note(Fact fact) {
        if (!(fact instanceof Fact.Past)) {
            recent.add(fact);
        }
    }

    void forget(Set<Fact> facts) {
        recent.removeIf(facts::contains);
    }

    /**
     * Validators can time a recall, so an equal amount must not be enough.
     *
     * @param lines those that it can have
     * @param names the marks that its reference can have
     */
    boolean mayHaveLeftOut(Wish wish, List<Line> lines, Set<Long> names) {
        return LongStream.of(hash(wish.lot(), Optional.of(wish.ask())), hash(wish.lot(), Optional.empty()))
                .anyMatch(words -> lines.stream().anyMatch(line -> said.has(with(words, line)))
                        && (wish.reference().isEmpty()
                                || names.stream().anyMatch(name -> said.has(with(words, name)))));
    }

    /** Call it once the book with this revision has its receipt, and the cache has been flushed. Returns whether it left anything out. */
    boolean write(long revision, SlotPrefixes slots, List<Fact.Tie> ties) {
        LongStream.Builder hashes = LongStream.builder();
        List<Fact> kept = new ArrayList<>();
        for (Fact fact : recent) {
            switch (fact) {
                case Fact.Sealed it
                when isSwept(it.entry(), revision) ->
                    hashes(it.entry(), it.lot(), it.amount()).forEach(hashes);
                case Fact.Found it
                when isSwept(it.entry(), revision) ->
                    hashes(it.entry(), it.lot(), it.amount()).forEach(hashes);
                default -> kept.add(fact);
            }
        }
        if (recent.size() - kept.size() < WORTH_IT) {
            return false;
        }
        recent = kept;
        said = said.plus(hashes.build());
        Fact past = new Fact.Past(outbox.position(), cache.position(), revision, slots.encode(), said.encode(), ties);
        try {
            Journal.replace(path, Stream.concat(kept.stream(), Stream.of(past)).toList());
        } catch (UncheckedIOException _) {
            // The next process only takes longer.
        }
        return true;
    }

    private static boolean isSwept(Entries entry, long revision) {
        return entry.isMember(0) && entry.revision(0) < revision;
    }

    private static LongStream hashes(Entries row, String lot, Optional<Ask> ask) {
        long words = hash(lot, ask);
        return row.isWithdrawal(0)
                ? LongStream.empty()
                : LongStream.of(with(words, row.mark(0)), with(words, row.line(0, Digest.ZERO)));
    }

    private static long with(long hash, long name) {
        return (hash * 0x94D049BB133111EBL + name) * 0xBF58476D1CE4E5B9L + 1;
    }

    private static long with(long hash, Line line) {
        return with(~hash, line.toString().hashCode());
    }

    /** @param ask empty for a bid that the folder cannot read, which may have had any */
    private static long hash(String lot, Optional<Ask> ask) {
        long ofLot = lot.hashCode() * 0x9E3779B97F4A7C15L;
        return ask.map(it -> (ofLot + it.price().cents()) * 0xBF58476D1CE4E5B9L + it.mw())
                .orElse(ofLot);
    }
}
