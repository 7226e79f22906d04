package gavel.protocol.tally;

import gavel.protocol.opening.Opened;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * One shard's pages with what their bids hid. Each step comes in {@link #parts}, of which any number of threads may each do
 * one. In order, they are {@link #exposed} and {@link #overLimit} if it {@link #hasCreditLimit}, a {@link #report} for each pass of the
 * clearing, and {@link #open}. Immutable.
 */
public final class OpenedCut {
    private final List<HashedPages> runs;
    private final Contents contents;
    private final BitSet overLimit;

    /** @param runs all of one {@link Paging}'s, in order */
    public OpenedCut(List<HashedPages> runs, Opened opened) {
        this(List.copyOf(runs), new Contents(runs.getFirst().paging.standings(), opened), new BitSet());
    }

    private OpenedCut(List<HashedPages> runs, Contents contents, BitSet overLimit) {
        this.runs = runs;
        this.contents = contents;
        this.overLimit = overLimit;
    }

    /** Does every step that comes before the reports, on all processors. */
    public static OpenedCut of(Standings standings, Opened opened, int parts) {
        Paging paging = new Paging(standings);
        OpenedCut cut = new OpenedCut(inParallel(parts, part -> paging.hash(part, parts)), opened);
        if (!cut.hasCreditLimit()) {
            return cut;
        }
        List<ExposedBids> exposed = inParallel(parts, cut::exposed);
        return cut.without(inParallel(parts, part -> cut.overLimit(exposed, part)));
    }

    public int parts() {
        return runs.size();
    }

    public boolean hasCreditLimit() {
        return contents.standings.hasCreditLimit();
    }

    public ExposedBids exposed(int part) {
        return new ExposedBids(runs.get(part), contents, parts());
    }

    /** The bids of some of the accounts that their funds do not cover, given every part of {@link #exposed}. */
    public int[] overLimit(List<ExposedBids> exposed, int part) {
        return new Credit(contents, ExposedBids.ofGroup(exposed, part)).unfunded();
    }

    /** The cut in which what every part of {@link #overLimit} gave is unfunded. */
    public OpenedCut without(List<int[]> unfunded) {
        BitSet slots = new BitSet();
        unfunded.stream().flatMapToInt(Arrays::stream).forEach(slots::set);
        return new OpenedCut(runs, contents, slots);
    }

    public PerLot report(Clearing clearing, int part) {
        HashedPages run = runs.get(part);
        return clearing.report(run.fromLot, run.toLot, lot -> rowsOfLot(run, lot));
    }

    /** Fills and hashes the rows, given what the last pass decided. */
    public OpenedPages open(PerLot cleared, int part) {
        return new OpenedPages(this, runs.get(part), cleared);
    }

    /** Opens every part, on all processors. */
    public Revealed reveal(PerLot cleared) {
        return reveal(cleared, PerLot.NOTHING);
    }

    /** The same for a shard that may hold bulletins. */
    public Revealed reveal(PerLot cleared, PerLot bulletins) {
        return new Revealed(inParallel(parts(), part -> open(cleared, part)), bulletins);
    }

    OpenedRows rowsOfLot(HashedPages run, int lot) {
        return rows(run, run.paging.firstLeaf(lot), run.paging.firstLeaf(lot + 1));
    }

    OpenedRows rows(HashedPages run, int fromLeaf, int toLeaf) {
        return new OpenedRows(run, fromLeaf, toLeaf, contents, overLimit);
    }

    static <T> List<T> inParallel(int parts, IntFunction<T> job) {
        return IntStream.range(0, parts).parallel().mapToObj(job).toList();
    }
}
