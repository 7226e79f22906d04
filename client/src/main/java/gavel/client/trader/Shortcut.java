package gavel.client.trader;

import gavel.protocol.api.SlotPrefixes;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Sealer;
import gavel.protocol.lane.CertifiedHeader;
import gavel.wire.Digest;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Spares a new process the account's history. Its file has the facts of the outbox and the cache up to some point, but for
 * the members of books that a later one has swept, and {@link Buried} entries. Those cannot change what stands, and {@link Stores.Store#recall} reads them
 * for whatever else needs them. It is guarded as words are.
 */
final class Shortcut {
    /** Fewer entries are read in no time. */
    static final int WORTH_IT = 1_000;

    private final Path path;
    private final Journal outbox;
    private final Journal cache;
    private List<Fact> recent = new ArrayList<>();

    // How many of those are entries outside whole books, and how many were left after the last try to write.
    private int singles;
    private int singlesKept;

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
            singles += entry(fact)
                            .filter(entry -> !entry.isMember(0) || Sealer.isOfAPart(entry.tag(0)))
                            .isPresent()
                    ? 1
                    : 0;
        }
    }

    /** Whether most single entries may be buried. Each try costs a pass over all lines, so they must have doubled since the last. */
    boolean isDue(int lines) {
        return singles > WORTH_IT + 4 * lines && singles > 2 * singlesKept;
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

    /**
     * Call it once the book with this revision has its receipt, and the cache has been flushed. Returns whether it left anything out.
     *
     * @param slotOf gives an entry's
     */
    boolean write(
            long revision,
            Set<Digest> buried,
            Function<Entries, Digest> slotOf,
            SlotPrefixes slots,
            List<Fact.Tie> ties) {
        Predicate<Entries> isPast = entry -> (entry.isMember(0) && entry.revision(0) < revision)
                || (!buried.isEmpty() && buried.contains(slotOf.apply(entry)));
        LongStream.Builder hashes = LongStream.builder();
        List<Fact> kept = new ArrayList<>();
        for (Fact fact : recent) {
            switch (fact) {
                case Fact.Sealed it
                when isPast.test(it.entry()) ->
                    hashes(it.entry(), it.lot(), it.amount()).forEach(hashes);
                case Fact.Found it
                when isPast.test(it.entry()) ->
                    hashes(it.entry(), it.lot(), it.amount()).forEach(hashes);
                case Fact.Receipts(CertifiedHeader certificate, List<Fact.Leaf> all) -> {
                    List<Fact.Leaf> leaves = all.stream()
                            .filter(leaf -> !buried.contains(leaf.slot()))
                            .toList();
                    if (!leaves.isEmpty()) {
                        kept.add(new Fact.Receipts(certificate, leaves));
                    }
                }
                default -> kept.add(fact);
            }
        }
        singlesKept = singles;
        if (recent.size() - kept.size() < WORTH_IT) {
            return false;
        }
        recent = new ArrayList<>();
        singles = 0;
        kept.forEach(this::note);
        singlesKept = singles;
        said = said.plus(hashes.build());
        Fact past = new Fact.Past(outbox.position(), cache.position(), revision, slots.encode(), said.encode(), ties);
        try {
            Journal.replace(path, Stream.concat(kept.stream(), Stream.of(past)).toList());
        } catch (UncheckedIOException _) {
            // The next process only takes longer.
        }
        return true;
    }

    private static Optional<Entries> entry(Fact fact) {
        return switch (fact) {
            case Fact.Sealed it -> Optional.of(it.entry());
            case Fact.Found it -> Optional.of(it.entry());
            default -> Optional.empty();
        };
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
