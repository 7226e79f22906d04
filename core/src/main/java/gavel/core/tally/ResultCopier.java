package gavel.core.tally;

import gavel.core.fetch.Fetcher;
import gavel.core.host.Archived;
import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.message.ResultMessage;
import gavel.protocol.Roster;
import gavel.protocol.tally.CertifiedResult;
import gavel.protocol.tally.Page;
import gavel.protocol.tally.ProvedPage;
import gavel.protocol.tally.Summary;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Copies the result and rows of settled auctions that this process missed or lost, one auction at a time, from others
 * in its shard. The result proves itself and proves every page, so no peer is trusted.
 */
public final class ResultCopier {

    /** How many questions in a row may miss before the next auction gets its turn. */
    private static final int MAX_MISSES = Roster.MAX_VALIDATORS;

    /** What one question asks for. */
    private sealed interface Part {
        record TheResult(Digest auction) implements Part {}

        record Pages(Digest auction, int lot, int number) implements Part {}
    }

    private enum Need {
        ROWS,
        /** Rows that name winners, if a peer has them. */
        WINNERS,
        RESULT
    }

    private static final class Copy {
        final Digest auction;

        Need need = Need.ROWS;

        /** Null before the first question, and while a reply is being stored. */
        @Nullable
        Part asking;

        boolean storing;

        /** Made for the first pages, since it is large and many auctions may be waiting. */
        StoredRows.@Nullable Writer writer;

        int nextLeaf;
        int nextLot;
        int nextNumber;

        Copy(Digest auction) {
            this.auction = auction;
        }
    }

    private final Self self;
    private final Results results;
    private final Fetcher<Part> fetcher;

    /** At most one entry for each settled auction. It is the first one's turn. */
    private final SequencedMap<Digest, Copy> wanted = new LinkedHashMap<>();

    /** Each peer gets one answer at a time. */
    private final Set<Peer> serving = new HashSet<>();

    public ResultCopier(Self self, Results results) {
        this.self = self;
        this.results = results;
        this.fetcher = new Fetcher<>(self, Timer.RESULT_FETCH.duration(), self::others, part -> switch (part) {
            case Part.TheResult(Digest auction) -> new ResultMessage.WantsResult(auction);
            case Part.Pages(Digest auction, int lot, int number) -> new ResultMessage.WantsPages(auction, lot, number);
        });
    }

    /** Sees to it that the store comes to hold a settled auction's result and rows. */
    public void want(Digest auction) {
        if (!Results.isStored(self.store(), auction)) {
            wanted.computeIfAbsent(auction, Copy::new);
            advance();
        }
    }

    /** Settles for the result of a wanted auction, because its rows are in archives. */
    public void forgoRows(Digest auction) {
        Copy copy = wanted.get(auction);
        if (copy != null && copy.need == Need.ROWS) {
            copy.need = Need.RESULT;
        }
    }

    /** For an auction that has been left to the archives. Peers may still have the rows that name its winners. */
    public void seekWinners(Digest auction) {
        if (wanted.containsKey(auction) || !Results.isStored(self.store(), auction)) {
            wanted.computeIfAbsent(auction, Copy::new).need = Need.WINNERS;
        } else {
            serveWinners(auction);
        }
    }

    private void serveWinners(Digest auction) {
        if (namesWinnersInRows(auction) && results.hasSignedRows(auction)) {
            Archived.WITH_ROWS.put(self.store(), true, auction);
            self.store().afterSync(() -> {});
        }
    }

    /** The auction whose rows every peer has just been asked for in vain, if there is one. */
    public Optional<Digest> starved() {
        return current()
                .filter(copy -> copy.asking instanceof Part.Pages && copy.need == Need.ROWS)
                .filter(copy -> misses(copy) >= self.cluster().size() - 1)
                .map(copy -> copy.auction);
    }

    /** Whether all that was wanted is on disk. */
    public boolean isIdle() {
        return wanted.isEmpty();
    }

    /** Called a few times a second. An auction that gives up its turn keeps its progress, and takes a late reply. */
    public void tick() {
        current().filter(copy -> misses(copy) >= MAX_MISSES).ifPresent(copy -> {
            Optional.ofNullable(copy.asking).ifPresent(fetcher::pause);
            wanted.putLast(copy.auction, copy);
        });
        advance();
    }

    public void onMessage(Peer from, ResultMessage message) {
        switch (message) {
            case ResultMessage.WantsResult(Digest auction) ->
                serve(from, () -> results.published(auction).map(held -> new ResultMessage.GivesResult(held.result())));
            case ResultMessage.WantsPages(Digest auction, int lot, int number) ->
                serve(
                        from,
                        () -> results.pages(auction, lot, number, Integer.MAX_VALUE, Results.MAX_PAGES)
                                .or(() -> Optional.of(List.<ProvedPage>of())
                                        .filter(_ -> Archived.has(self.store(), auction)))
                                .map(pages -> new ResultMessage.GivesPages(auction, pages)));
            case ResultMessage.GivesResult(CertifiedResult result) -> onResult(from, result);
            case ResultMessage.GivesPages(Digest auction, List<ProvedPage> pages) -> onPages(from, auction, pages);
        }
    }

    private void serve(Peer to, Supplier<Optional<ResultMessage>> answer) {
        if (to.shard() == self.shard() && serving.add(to)) {
            self.host().work(Host.Priority.BACKGROUND, answer, message -> {
                serving.remove(to);
                message.ifPresent(found -> self.send(to, found));
            });
        }
    }

    private Optional<Copy> current() {
        return wanted.sequencedValues().stream().findFirst();
    }

    private int misses(Copy copy) {
        return copy.asking == null ? 0 : fetcher.misses(copy.asking);
    }

    /** Asks for what the current auction lacks, after ending those that lack nothing. */
    private void advance() {
        while (!wanted.isEmpty() && !awaitsDisk(wanted.firstEntry().getValue())) {
            Copy copy = wanted.firstEntry().getValue();
            Optional<Part> lacking = lacking(copy);
            if (copy.asking != null && !lacking.equals(Optional.of(copy.asking))) {
                fetcher.drop(copy.asking);
            }
            if (lacking.isPresent()) {
                copy.asking = lacking.get();
                fetcher.want(lacking.get());
                return;
            }
            wanted.remove(copy.auction);
            if (copy.need == Need.WINNERS) {
                serveWinners(copy.auction);
            }
            results.announce(copy.auction);
        }
    }

    /** A tally's own rows may still be on their way there when its auction leaves memory. */
    private boolean awaitsDisk(Copy copy) {
        return copy.storing || results.isStoringRows(copy.auction);
    }

    private Optional<Part> lacking(Copy copy) {
        if (results.published(copy.auction).isEmpty()) {
            return Optional.of(new Part.TheResult(copy.auction));
        }
        boolean forgoes = switch (copy.need) {
            case ROWS -> false;
            case WINNERS -> !namesWinnersInRows(copy.auction) || hasAskedAll(copy);
            case RESULT -> true;
        };
        return forgoes || results.hasSignedRows(copy.auction)
                ? Optional.empty()
                : Optional.of(new Part.Pages(copy.auction, copy.nextLot, copy.nextNumber));
    }

    private boolean hasAskedAll(Copy copy) {
        int living = self.liveness().living().size();
        return misses(copy) >= Math.max(self.cluster().quorum(), living) - 1;
    }

    private boolean namesWinnersInRows(Digest auction) {
        return results.published(auction).stream()
                .flatMap(published -> published.result().result().lots().stream())
                .anyMatch(lot -> lot.cleared().isPresent());
    }

    private void onResult(Peer from, CertifiedResult result) {
        Copy copy = wanted.get(result.auction());
        if (copy != null) {
            fetcher.onReply(
                    new Part.TheResult(copy.auction),
                    from,
                    Host.Priority.BACKGROUND,
                    () -> Optional.of(result).filter(it -> it.verify(self.cluster())),
                    sound -> results.publish(sound, beginStoring(copy)));
        }
    }

    private void onPages(Peer from, Digest auction, List<ProvedPage> pages) {
        Copy copy = wanted.get(auction);
        if (copy != null && copy.need == Need.WINNERS && pages.isEmpty()) {
            fetcher.refused(new Part.Pages(auction, copy.nextLot, copy.nextNumber), from);
            advance();
        }
        // A late copy of earlier pages is no forgery, and must not count against the peer's present turn.
        if (copy == null || pages.isEmpty() || pages.getFirst().path().index() != copy.nextLeaf) {
            return;
        }
        Optional<Published> published = results.published(auction);
        int firstLeaf = copy.nextLeaf;
        fetcher.onReply(
                new Part.Pages(auction, copy.nextLot, copy.nextNumber),
                from,
                Host.Priority.BACKGROUND,
                () -> published.map(Published::summary).filter(summary -> follow(pages, firstLeaf, summary)),
                summary -> store(copy, pages, summary.revealed().get(self.shard())));
    }

    /** Returns what to run once the reply is on disk. Waiting for that keeps a long copy from outrunning the disk. */
    private Runnable beginStoring(Copy copy) {
        copy.asking = null;
        copy.storing = true;
        return () -> {
            copy.storing = false;
            advance();
        };
    }

    /** Whether the pages are this shard's from {@code firstLeaf} on, and as many as an honest peer sends. */
    private boolean follow(List<ProvedPage> pages, int firstLeaf, Summary summary) {
        return pages.size()
                        == Math.min(Results.MAX_PAGES, pages.getFirst().path().count() - firstLeaf)
                && IntStream.range(0, pages.size()).allMatch(i -> {
                    ProvedPage page = pages.get(i);
                    return page.page().shard() == self.shard()
                            && page.path().index() == firstLeaf + i
                            && page.isUnder(summary);
                });
    }

    private void store(Copy copy, List<ProvedPage> pages, Digest root) {
        Page last = pages.getLast().page();
        StoredRows.Writer writer = copy.writer == null ? new StoredRows.Writer(copy.auction) : copy.writer;
        copy.writer = writer;
        copy.nextLeaf += pages.size();
        copy.nextLot = last.endsLot() ? last.lot() + 1 : last.lot();
        copy.nextNumber = last.endsLot() ? 0 : last.number() + 1;
        boolean complete = copy.nextLeaf == pages.getLast().path().count();
        Iterator<ProvedPage> left = pages.iterator();
        PacedWrites.write(
                self.host(),
                Host.Priority.BACKGROUND,
                () -> {
                    if (left.hasNext()) {
                        return Optional.of(put(writer, left.next()));
                    }
                    return complete ? writer.closing(root) : Optional.empty();
                },
                beginStoring(copy));
    }

    private static StoredRows.Put put(StoredRows.Writer writer, ProvedPage proved) {
        Page page = proved.page();
        return writer.page(page.lot(), page.number(), Wire.encode(proved), page.slots());
    }
}
