package gavel.client.read;

import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Doubt;
import gavel.client.Futures;
import gavel.client.ask.Figures;
import gavel.client.ask.Inquiry;
import gavel.client.ask.Paging;
import gavel.client.net.Call;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads balances. Validators agree on all of one but what is held, which each counts as the bids arrive. */
public record Balances(Client client, Optional<Doubt> doubt) {
    public CompletableFuture<AccountInfo> account(String account, SigningKey key, String query) {
        Call call = Call.get(Urls.account(Names.check("account", account)) + query);
        return Futures.map(
                client.placements()
                        .following(placed -> client.withPass(
                                call,
                                key,
                                signed -> ask(placed.shardOf(account), signed, AccountInfo.class)
                                        .until(views -> held(views, AccountInfo::balance)
                                                .isBetweenHonestViews())
                                        .makingDo()
                                        .agreed(info -> withHeld(info, Money.ZERO)))),
                views -> withHeld(
                        views.getFirst(), held(views, AccountInfo::balance).reached()));
    }

    public CompletableFuture<List<Balance>> ofEveryShard(SigningKey exchange, String query) {
        return client.placements()
                .following(placed -> Futures.map(
                        Futures.all(IntStream.range(0, placed.shards())
                                .mapToObj(shard -> balances(exchange, query, placed, shard))
                                .toList()),
                        all -> all.stream().flatMap(List::stream).toList()));
    }

    public CompletableFuture<List<Balance>> balances(SigningKey exchange, String query, int shard) {
        return client.placements().following(placed -> balances(exchange, query, placed, shard));
    }

    /** Pages under different placements would miss some accounts, and have others twice. */
    private CompletableFuture<List<Balance>> balances(SigningKey exchange, String query, Cluster placed, int shard) {
        return Paging.list(
                from -> client.withPass(
                        Call.get(Urls.ACCOUNTS + "?from=" + from + query),
                        exchange,
                        call -> balances(placed, shard, call)),
                Replies.Balances::balances,
                Replies.Balances::next);
    }

    private CompletableFuture<Replies.Balances> balances(Cluster placed, int shard, Call call) {
        CompletableFuture<List<Replies.Balances>> agreed = ask(shard, call, Replies.Balances.class)
                .until(pages -> held(pages).allMatch(Figures::isBetweenHonestViews))
                .agreed(page -> new Replies.Balances(
                        page.placement(),
                        page.balances().stream()
                                .map(balance -> balance.withHeld(Money.ZERO))
                                .toList(),
                        page.next()));
        return Futures.map(agreed, pages -> {
            Replies.Balances first = pages.getFirst();
            if (!first.placement().equals(placed.placementId())) {
                throw new ClusterException.WrongShard("the accounts' shards changed during the read; ask again");
            }
            List<Figures<Money>> held = held(pages).toList();
            return new Replies.Balances(
                    first.placement(),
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
