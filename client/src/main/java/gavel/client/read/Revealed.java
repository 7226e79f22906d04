package gavel.client.read;

import gavel.client.Client;
import gavel.client.Credential;
import gavel.client.Fate;
import gavel.client.Futures;
import gavel.client.Reader;
import gavel.client.ask.Inquiry;
import gavel.client.ask.Paging;
import gavel.client.net.Call;
import gavel.client.net.Reply;
import gavel.protocol.api.Limits;
import gavel.protocol.api.Replies;
import gavel.protocol.api.Urls;
import gavel.protocol.tally.Bulletin;
import gavel.protocol.tally.LotResult;
import gavel.protocol.tally.Page;
import gavel.protocol.tally.ProvedLot;
import gavel.protocol.tally.ProvedPage;
import gavel.protocol.tally.ProvedRow;
import gavel.protocol.tally.RevealedRow;
import gavel.protocol.tally.SlotFate;
import gavel.protocol.tally.Summary;
import gavel.wire.Digest;
import gavel.wire.MalformedException;
import gavel.wire.Wire;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Reads the revealed set under a verified summary. The pages themselves prove that none is missing. */
public record Revealed(Client client, Summary trusted, Credential credential) {
    /** A validator asks its peers whether a pass's key still stands, and one answer serves all the questions that wait. */
    private static final int QUESTIONS_AT_ONCE = 8;

    public CompletableFuture<Bulletin> bulletin(ProvedLot lot) {
        List<ProvedPage> pages = new ArrayList<>();
        return Futures.map(
                Paging.each(
                        0,
                        page -> bulletinPages(lot, page),
                        reply -> pages.addAll(reply.pages()),
                        reply -> reply.next().map(Replies.Place::page)),
                _ -> Bulletin.read(lot.result(), pages));
    }

    public CompletableFuture<Replies.Pages> bulletinPages(ProvedLot lot, int firstPage) {
        Call call = Call.get(Urls.bulletin(trusted.auction(), lot.lot()) + "?page=" + firstPage);
        return pages(call, 0, new Replies.Place(Bulletin.pagesLot(lot), firstPage), Bulletin.pagesLot(lot));
    }

    public CompletableFuture<List<RevealedRow>> ofLot(ProvedLot lot) {
        List<RevealedRow> rows = Collections.synchronizedList(new ArrayList<>());
        List<CompletableFuture<Void>> shards = IntStream.range(
                        0, trusted.revealed().size())
                .mapToObj(shard -> rows(shard, lot.lot(), lot.lot(), _ -> lot.result(), rows::addAll))
                .toList();
        return Futures.map(
                Futures.all(shards),
                _ -> rows.stream()
                        .sorted(Comparator.comparing(RevealedRow::rank))
                        .toList());
    }

    /** Gives {@code sink} one shard's rows of these lots, a reply at a time. */
    public CompletableFuture<Void> rows(
            int shard, int firstLot, int lastLot, IntFunction<LotResult> results, Consumer<List<RevealedRow>> sink) {
        return pages(
                shard,
                firstLot,
                lastLot,
                pages -> sink.accept(pages.stream()
                        .flatMap(page -> page.rows(results.apply(page.page().lot())).stream())
                        .toList()));
    }

    /** No page can prove to one account that it has no row there, so this takes the word of 2q - n validators. */
    public CompletableFuture<List<RevealedRow>> ofAccount(String account, int shard) {
        List<RevealedRow> rows = new ArrayList<>();
        String url = Urls.accountRows(trusted.auction(), account);
        return Futures.map(
                Paging.each(
                        new Replies.Place(0, 0),
                        from -> credential.show(
                                client,
                                Call.get(url + "?lot=" + from.lot() + "&page=" + from.page()),
                                call -> new Inquiry<>(client, shard, call, reply -> reply.as(Replies.AccountRows.class))
                                        .lasting(_ -> true)
                                        .agreed()),
                        reply -> rows.addAll(reply.rows()),
                        Replies.AccountRows::next),
                _ -> rows);
    }

    /** One shard's rows of these lots, as verified pages. */
    CompletableFuture<Void> pages(int shard, int firstLot, int lastLot, Consumer<List<ProvedPage>> sink) {
        return Paging.each(
                new Replies.Place(firstLot, 0),
                from -> pages(shard, from, lastLot),
                reply -> sink.accept(reply.pages()),
                Replies.Pages::next);
    }

    /** For slots that are known to be this shard's. */
    public CompletableFuture<List<Fate>> fates(int shard, List<Digest> slots) {
        return client.placements()
                .inShard(
                        shard,
                        trusted.auction(),
                        () -> Paging.inRuns(
                                slots.size(),
                                QUESTIONS_AT_ONCE * Limits.SLOTS,
                                (from, to) -> Futures.map(
                                        Futures.all(slots.subList(from, to).stream()
                                                .gather(Gatherers.windowFixed(Limits.SLOTS))
                                                .map(some -> someFates(shard, some))
                                                .toList()),
                                        answers -> answers.stream()
                                                .flatMap(List::stream)
                                                .toList())));
    }

    /** A slot does not show its shard, so one that the likely shard lacks is looked for in each other. */
    public CompletableFuture<List<Fate>> fatesAnywhere(int likely, List<Digest> slots) {
        CompletableFuture<List<Fate>> fates = fates(likely, slots);
        for (int i = 1; i < trusted.revealed().size(); i++) {
            int shard = (likely + i) % trusted.revealed().size();
            fates = Futures.then(fates, known -> askAgainIfExcluded(slots, known, rest -> fates(shard, rest)));
        }
        return fates;
    }

    /** One validator's proofs settle the slots that are in. Only the others need agreement. */
    private CompletableFuture<List<Fate>> someFates(int shard, List<Digest> slots) {
        return Futures.then(
                askFates(shard, slots, Inquiry::proven),
                first -> askAgainIfExcluded(
                        slots,
                        first,
                        doubted -> Futures.map(
                                askFates(
                                        shard,
                                        doubted,
                                        inquiry -> inquiry.agreed(fates ->
                                                fates.stream().map(Fate::rank).toList())),
                                List::getFirst)));
    }

    private static CompletableFuture<List<Fate>> askAgainIfExcluded(
            List<Digest> slots, List<Fate> first, Function<List<Digest>, CompletableFuture<List<Fate>>> question) {
        List<Digest> doubted = IntStream.range(0, slots.size())
                .filter(i -> first.get(i) instanceof Fate.Excluded)
                .mapToObj(slots::get)
                .toList();
        if (doubted.isEmpty()) {
            return CompletableFuture.completedFuture(first);
        }
        return Futures.map(question.apply(doubted), answers -> {
            var second = answers.iterator();
            return first.stream()
                    .map(fate -> fate instanceof Fate.Excluded ? second.next() : fate)
                    .toList();
        });
    }

    private <T> CompletableFuture<T> askFates(
            int shard, List<Digest> slots, Function<Inquiry<List<Fate>>, CompletableFuture<T>> settle) {
        Call call =
                Call.post(Urls.fates(trusted.auction()) + "?grouped=1&shard=" + shard, Wire.concat(slots.toArray()));
        return credential.show(
                client,
                call,
                shown -> settle.apply(new Inquiry<>(client, shard, shown, reply -> readFates(slots, reply))
                        .lasting(_ -> true)
                        .patiently()));
    }

    private List<Fate> readFates(List<Digest> slots, Reply reply) {
        Replies.Fates said = reply.as(Replies.Fates.class);
        Reader.verified(said, said.fates().size() == slots.size());
        List<Fate> fates = new ArrayList<>();
        Map<Digest, Supplier<Fate>> proved = new HashMap<>();
        for (Digest slot : slots) {
            SlotFate fate = said.fates().get(fates.size());
            if (fate instanceof SlotFate.Included(ProvedRow proof)) {
                // A proof may be handed to others, so each keeps only its own confidential row.
                proof.rowsUnder(trusted)
                        .forEach((its, row) -> proved.put(
                                its,
                                () -> new Fate.Revealed(
                                        row,
                                        new ProvedRow(proof.lot(), proof.page().proofOf(Set.of(its))))));
            }
            fates.add(
                    switch (fate) {
                        case SlotFate.Included _, SlotFate.Beside _ ->
                            Optional.ofNullable(proved.get(slot))
                                    .orElseThrow(() -> new MalformedException("its row does not verify"))
                                    .get();
                        case SlotFate.Excluded _ -> new Fate.Excluded();
                        case SlotFate.Unknown _ -> throw new MalformedException("it does not hold the rows yet");
                    });
        }
        return fates;
    }

    /** As many pages from there on as one reply holds. */
    public CompletableFuture<Replies.Pages> pages(int shard, Replies.Place from, int lastLot) {
        String url = "%s?lot=%d&page=%d&lastLot=%d"
                .formatted(Urls.rows(trusted.auction()), from.lot(), from.page(), lastLot);
        return client.placements()
                .inShard(
                        shard,
                        trusted.auction(),
                        () -> credential.show(client, Call.get(url), call -> pages(call, shard, from, lastLot)));
    }

    private CompletableFuture<Replies.Pages> pages(Call call, int shard, Replies.Place from, int lastLot) {
        return new Inquiry<>(client, shard, call, reply -> {
                    Replies.Pages run = reply.as(Replies.Pages.class);
                    Optional<Replies.Place> expected = Optional.of(from);
                    for (ProvedPage proved : run.pages()) {
                        Page page = proved.page();
                        Reader.verified(
                                proved,
                                page.shard() == shard
                                        && expected.equals(Optional.of(new Replies.Place(page.lot(), page.number())))
                                        && proved.isUnder(trusted));
                        expected = Replies.Place.after(page, lastLot);
                    }
                    return Reader.verified(
                            run, !run.pages().isEmpty() && run.next().equals(expected));
                })
                .patiently()
                .proven();
    }
}
