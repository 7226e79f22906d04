package gavel.client;

import gavel.client.net.Call;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.api.Pass;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** What a reader shows when it asks for something that is not public: confidential rows, the log or the balances. */
public interface Credential {
    <T> CompletableFuture<T> show(Client client, Call call, Function<Call, CompletableFuture<T>> inquiry);

    record None() implements Credential {
        @Override
        public <T> CompletableFuture<T> show(Client client, Call call, Function<Call, CompletableFuture<T>> inquiry) {
            return inquiry.apply(call);
        }
    }

    /** Signs a fresh pass for each question. */
    record Key(SigningKey key) implements Credential {
        @Override
        public <T> CompletableFuture<T> show(Client client, Call call, Function<Call, CompletableFuture<T>> inquiry) {
            return client.withPass(call, key, inquiry);
        }
    }

    /** A pass that someone else has signed. */
    record Given(Pass pass) implements Credential {
        @Override
        public <T> CompletableFuture<T> show(Client client, Call call, Function<Call, CompletableFuture<T>> inquiry) {
            return inquiry.apply(call.authorized(pass.header()));
        }
    }
}
