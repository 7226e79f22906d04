package gavel.client.former;

import gavel.client.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Asks for an account's {@link Access} to one auction as seldom as is safe, and has callers share the answer. Thread-safe. */
final class Accesses {
    /** An old answer only lets entries through, which validators judge again. */
    private static final long KEPT_NS = Duration.ofMinutes(1).toNanos();

    private final Trader trader;
    private final AuctionStage stage;
    private @Nullable CompletableFuture<Access> answer;
    private long askedNs;
    private @Nullable CompletableFuture<Terms> terms;

    Accesses(Trader trader, AuctionStage stage) {
        this.trader = trader;
        this.stage = stage;
    }

    /** Whether {@link #recent} would ask nobody. */
    synchronized boolean isRemembered() {
        return answer != null && answer.state() == Future.State.SUCCESS && System.nanoTime() - askedNs < KEPT_NS;
    }

    Access recent() {
        AuctionStage.requireOpen(stage.lastHeard());
        return Futures.join(ask());
    }

    /** One that had not come when this was called. */
    Access current() {
        forget();
        return recent();
    }

    /** For when the last one may be out of date. One that is still on its way is kept, or many callers at once would each ask. */
    synchronized void forget() {
        if (answer != null && answer.isDone()) {
            answer = null;
        }
    }

    Terms terms() {
        return Futures.await(askTerms());
    }

    /** Has the connections prove the account, for an instruction that needs no answer. It returns at once. */
    synchronized void identify() {
        if (answer == null) {
            var _ = ask();
        }
    }

    /** The listing never changes, since the auction's id is its hash. */
    synchronized CompletableFuture<Terms> askTerms() {
        if (terms == null || terms.isCompletedExceptionally()) {
            terms = trader.client().reader().listing(stage.lastHeard().id()).thenApply(Terms::new);
        }
        return terms;
    }

    synchronized CompletableFuture<Access> ask() {
        if (answer == null || (answer.isDone() && !isRemembered())) {
            CompletableFuture<Terms> lots = askTerms();
            askedNs = System.nanoTime();
            answer = CompletableFuture.supplyAsync(() -> Access.ask(trader, stage, lots), Thread::startVirtualThread);
        }
        return answer;
    }
}
