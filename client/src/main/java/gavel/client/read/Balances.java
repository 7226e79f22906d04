package gavel.client.read;

import gavel.client.Client;
import gavel.client.Doubt;
import gavel.client.Futures;
import gavel.client.ask.Figures;
import gavel.client.ask.Inquiry;
import gavel.client.ask.Paging;
import gavel.client.net.Call;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Money;
import gavel.protocol.Names;
import gavel.protocol.api.AccountInfo;
import gavel.protocol.api.Balance;
import gavel.protocol.api.Replies;
import gavel.protocol.api.Urls;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads balances. Validators agree on all of one but what is held, which each counts as the bids arrive. */
public record Balances(Client client, Optional<Doubt> doubt) {
    public CompletableFuture<AccountInfo> account(String account, SigningKey key, String query) {
        Call call = Call.get(Urls.account(Names.check("account", account)) + query);
        return Futures.map(
                client.withPass(
                        call,
                        key,
                        signed -> ask(client.cluster().shardOf(account), signed, AccountInfo.class)
                                .until(views ->
                                        held(views, AccountInfo::balance).isBetweenHonestViews())
                                .makingDo()
                                .agreed(info -> withHeld(info, Money.ZERO))),
                views -> withHeld(
                        views.getFirst(), held(views, AccountInfo::balance).reached()));
    }

    public CompletableFuture<List<Balance>> ofEveryShard(IntFunction<CompletableFuture<List<Balance>>> read) {
        List<CompletableFuture<List<Balance>>> shards =
                IntStream.range(0, client.cluster().shards()).mapToObj(read).toList();
        return Futures.map(
                Futures.all(shards), all -> all.stream().flatMap(List::stream).toList());
    }

    public CompletableFuture<List<Balance>> balances(SigningKey exchange, String query, int shard) {
        return Paging.list(
                from -> client.withPass(
                        Call.get(Urls.ACCOUNTS + "?from=" + from + query), exchange, call -> balances(shard, call)),
                Replies.Balances::balances,
                Replies.Balances::next);
    }

    private CompletableFuture<Replies.Balances> balances(int shard, Call call) {
        CompletableFuture<List<Replies.Balances>> agreed = ask(shard, call, Replies.Balances.class)
                .until(pages -> held(pages).allMatch(Figures::isBetweenHonestViews))
                .agreed(page -> new Replies.Balances(
                        page.balances().stream()
                                .map(balance -> balance.withHeld(Money.ZERO))
                                .toList(),
                        page.next()));
        return Futures.map(agreed, pages -> {
            Replies.Balances first = pages.getFirst();
            List<Figures<Money>> held = held(pages).toList();
            return new Replies.Balances(
                    IntStream.range(0, held.size())
                            .mapToObj(i ->
                                    first.balances().get(i).withHeld(held.get(i).reached()))
                            .toList(),
                    first.next());
        });
    }

    /** For each account on a page of which these are several validators' copies. */
    private Stream<Figures<Money>> held(List<Replies.Balances> pages) {
        return IntStream.range(0, pages.getFirst().balances().size())
                .mapToObj(i -> held(pages, page -> page.balances().get(i)));
    }

    private <T> Figures<Money> held(List<T> views, Function<T, Balance> balance) {
        return Figures.of(
                views.stream().map(balance).map(Balance::held), client.cluster().overlap());
    }

    private static AccountInfo withHeld(AccountInfo info, Money held) {
        return new AccountInfo(info.balance().withHeld(held), info.admissions());
    }

    private <T> Inquiry<T> ask(int shard, Call call, Class<T> type) {
        return new Inquiry<>(client, shard, call, reply -> reply.as(type)).despite(doubt);
    }
}
