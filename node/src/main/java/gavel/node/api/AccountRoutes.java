package gavel.node.api;

import gavel.protocol.Money;
import gavel.protocol.api.Balance;
import gavel.protocol.api.Limits;
import gavel.protocol.api.Replies;
import java.util.Arrays;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The balances that only the exchange and their owners may read. */
final class AccountRoutes {
    /** What one takes in the heap. */
    private static final long BALANCE_BYTES = 160;

    private final Backend backend;

    private final Access access;

    AccountRoutes(Backend backend, Access access) {
        this.access = access;
        this.backend = backend;
    }

    void account(Request request) {
        String name = request.path("account");
        backend.onCore(request, () -> {
            backend.requireHere(name, backend.placements().present());
            int number = backend.ledger()
                    .accountNumber(name)
                    .orElseThrow(() -> new Problem(Problem.Kind.NOT_FOUND, "no account " + name + " is enrolled"));
            replyWithHeld(request, OptionalInt.of(number), () -> AccountViews.info(backend.validator(), number));
        });
    }

    /** A page has only this shard's accounts, so that many shards need no more pages than one. */
    void accounts(Request request) {
        int from = request.position("from");
        boolean seesDeposits = access.seesDeposits(request);
        backend.onCore(
                request,
                () -> replyWithHeld(request, OptionalInt.empty(), () -> {
                    request.room().accept(Limits.ACCOUNTS_PER_PAGE * BALANCE_BYTES);
                    int[] numbers = backend.ledger()
                            .accountsOf(backend.validator().self().shard(), from)
                            .limit(Limits.ACCOUNTS_PER_PAGE + 1)
                            .toArray();
                    return new Replies.Balances(
                            backend.placements().present().placementId(),
                            Arrays.stream(numbers)
                                    .limit(Limits.ACCOUNTS_PER_PAGE)
                                    .mapToObj(number -> seesDeposits
                                            ? AccountViews.balance(backend.validator(), number)
                                            : Balance.of(backend.ledger().account(number), Money.ZERO))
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
}
