package gavel.node.api;

import gavel.protocol.Money;
import gavel.protocol.api.AccountInfo;
import gavel.protocol.api.Balance;
import gavel.protocol.api.Limits;
import gavel.protocol.api.Replies;
import gavel.protocol.ledger.Account;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Bidders;
import gavel.protocol.ledger.Ended;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The balances that only the exchange and their owners may read. */
final class AccountRoutes {
    private final Backend backend;

    AccountRoutes(Backend backend) {
        this.backend = backend;
    }

    void account(Request request) {
        String name = request.path("account");
        backend.onCore(request, () -> {
            int number = backend.ledger()
                    .accountNumber(name)
                    .orElseThrow(() -> new Problem(Problem.Kind.NOT_FOUND, "no account " + name + " is enrolled"));
            replyWithHeld(request, OptionalInt.of(number), () -> new AccountInfo(balance(number), admissions(number)));
        });
    }

    /** A page has only this shard's accounts, so that many shards need no more pages than one. */
    void accounts(Request request) {
        int from = request.position("from");
        backend.onCore(
                request,
                () -> replyWithHeld(request, OptionalInt.empty(), () -> {
                    int[] numbers = backend.ledger()
                            .accountsOf(backend.validator().self().shard(), from)
                            .limit(Limits.ACCOUNTS_PER_PAGE + 1)
                            .toArray();
                    return new Replies.Balances(
                            Arrays.stream(numbers)
                                    .limit(Limits.ACCOUNTS_PER_PAGE)
                                    .mapToObj(this::balance)
                                    .toList(),
                            Arrays.stream(numbers)
                                    .skip(Limits.ACCOUNTS_PER_PAGE)
                                    .boxed()
                                    .findFirst());
                }));
    }

    /** Deposits are counted behind the bids, and all over again after a start. A reader may ask to wait for that. */
    private void replyWithHeld(Request request, OptionalInt account, Supplier<Object> reply) {
        if (request.number("counted", 1).orElse(0) == 0) {
            request.reply(reply.get());
            return;
        }
        Consumer<Boolean> answer = counted -> request.guard(() -> {
            if (!counted && backend.validator().self().liveness().hasQuorum()) {
                throw new Problem(Problem.Kind.NOT_READY, "it has yet to count the latest deposits");
            }
            if (!counted) {
                request.incoming().markWithoutQuorum();
            }
            request.reply(reply.get());
        });
        Backend.change(() -> backend.validator().whenDepositsAreCounted(account, answer));
    }

    private Balance balance(int number) {
        Account account = backend.ledger().account(number);
        long heldCents = backend.validator().heldCents(number);
        return Balance.of(account, new Money(Math.min(heldCents, Money.MAX_CENTS)));
    }

    private List<AccountInfo.Admission> admissions(int number) {
        List<AccountInfo.Admission> admissions = new ArrayList<>();
        for (Auction auction : backend.ledger().unsettled()) {
            Bidders bidders = auction.bidders();
            if (!bidders.keys(number).suspended()) {
                admissions.add(new AccountInfo.Admission(
                        auction.id(),
                        bidders.keys(number).key(),
                        Ended.unlessEmpty(auction.withdrawnLots()).map(List::size),
                        new Money(bidders.fundsCents(number))));
            }
        }
        return admissions;
    }
}
