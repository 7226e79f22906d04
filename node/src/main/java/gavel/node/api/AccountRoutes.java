package gavel.node.api;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Money;
import gavel.protocol.Names;
import gavel.protocol.api.AccountInfo;
import gavel.protocol.api.Balance;
import gavel.protocol.api.Limits;
import gavel.protocol.api.Pass;
import gavel.protocol.api.Replies;
import gavel.protocol.ledger.Account;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Bidders;
import gavel.protocol.ledger.Ended;
import gavel.protocol.ledger.Refusal;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The balances that only the exchange and their owners may read. */
final class AccountRoutes {
    private static final int CATCH_UP_MS = 3_000;

    private final Backend backend;

    AccountRoutes(Backend backend) {
        this.backend = backend;
    }

    void account(Request request) {
        String name = Request.parse("the path", () -> Names.check("account", request.path("account")));
        backend.requireHere(name);
        withPass(request, key -> {
            if (!isExchange(key)) {
                KeyRights.objection(backend.ledger(), name, key).ifPresent(problem -> {
                    throw problem;
                });
            }
            int number = backend.ledger()
                    .accountNumber(name)
                    .orElseThrow(() -> new Problem(Problem.Kind.NOT_FOUND, "no account " + name + " is enrolled"));
            replyWithHeld(request, () -> new AccountInfo(balance(number), admissions(number)));
        });
    }

    /** A page is a run of account numbers, of which this shard gives its own. */
    void accounts(Request request) {
        int from = request.position("from");
        asExchange(
                request,
                "list the accounts",
                () -> replyWithHeld(request, () -> {
                    int count = backend.ledger().accountCount();
                    int end = Math.min(count, from + Limits.ACCOUNTS_PER_PAGE);
                    List<Balance> balances = new ArrayList<>();
                    for (int number = from; number < end; number++) {
                        if (isHere(backend.ledger().account(number).name())) {
                            balances.add(balance(number));
                        }
                    }
                    return new Replies.Balances(balances, Optional.of(end).filter(next -> next < count));
                }));
    }

    /** Deposits are counted behind the bids, and all over again after a start. A reader may ask to wait for that. */
    private void replyWithHeld(Request request, Supplier<Object> reply) {
        if (request.number("counted", 1).orElse(0) == 0) {
            request.reply(reply.get());
            return;
        }
        backend.validator()
                .whenDepositsAreCounted(counted -> request.guard(() -> {
                    if (!counted && backend.validator().self().liveness().hasQuorum()) {
                        throw new Problem(Problem.Kind.NOT_READY, "it has yet to count the latest deposits");
                    }
                    if (!counted) {
                        request.incoming().markWithoutQuorum();
                    }
                    request.reply(reply.get());
                }));
    }

    /** Runs {@code step} on the core's thread, if the request has the exchange's pass. */
    void asExchange(Request request, String action, Runnable step) {
        withPass(request, key -> {
            if (!isExchange(key)) {
                throw new Problem(Problem.Kind.FORBIDDEN, "only the exchange may " + action);
            }
            step.run();
        });
    }

    /** Runs {@code step} on the core's thread, with the key that the reader has shown it holds. */
    private void withPass(Request request, Consumer<VerifyingKey> step) {
        String header = request.incoming()
                .authorization()
                .orElseThrow(() -> new Problem(Problem.Kind.UNAUTHORIZED, "there is no Authorization header"));
        Pass pass = Request.parse("the Authorization header", () -> Pass.parse(header));
        Optional<Digest> after = request.text("after").map(id -> Request.parse("after", () -> Digest.fromHex(id)));
        backend.checkSignature(request, () -> {
            if (!pass.verify(backend.cluster())) {
                throw new Problem(Problem.Kind.UNAUTHORIZED, "the pass is not signed for this cluster");
            }
            CurrentLedger.readWhen(backend, request, () -> hasApplied(after), CATCH_UP_MS, () -> {
                if (!pass.isCurrent(backend.validator().self().host().wallNs())) {
                    throw new Problem(
                            Problem.Kind.UNAUTHORIZED,
                            "the pass is dated more than " + Pass.LIFE.toMinutes()
                                    + " minutes from the validator's time");
                }
                if (backend.ledger().awaitsInheritance()) {
                    throw new Problem(Problem.Kind.NOT_FOUND, Refusal.NOT_INHERITED.explanation());
                }
                if (!hasApplied(after)) {
                    throw new Problem(Problem.Kind.NOT_READY, "that auction has not ended here");
                }
                step.accept(pass.key());
            });
        });
    }

    private boolean hasApplied(Optional<Digest> endOf) {
        return endOf.map(auction -> backend.ledger().ended(auction).isPresent()).orElse(true);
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
            if (number < bidders.count() && !bidders.keys(number).suspended()) {
                admissions.add(new AccountInfo.Admission(
                        auction.id(),
                        bidders.keys(number).key(),
                        Ended.unlessEmpty(auction.withdrawnLots()).map(List::size),
                        new Money(bidders.fundsCents(number))));
            }
        }
        return admissions;
    }

    private boolean isHere(String account) {
        return backend.cluster().shardOf(account) == backend.validator().self().shard();
    }

    private boolean isExchange(VerifyingKey key) {
        return key.equals(backend.cluster().roster().exchange());
    }
}
