package gavel.client;

import gavel.client.net.Call;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.api.Pass;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** What a reader shows when it asks for rows. Validators look at it only in a confidential auction. */
sealed interface Credential {
    record None() implements Credential {}

    /** Signs a fresh pass for each question. */
    record Key(SigningKey key) implements Credential {}

    /** A pass that someone else has signed. */
    record Given(Pass pass) implements Credential {}

    default <T> CompletableFuture<T> show(Client client, Call call, Function<Call, CompletableFuture<T>> inquiry) {
        return switch (this) {
            case None _ -> inquiry.apply(call);
            case Key(SigningKey key) -> client.withPass(call, key, inquiry);
            case Given(Pass pass) -> inquiry.apply(call.authorized(pass.header()));
        };
    }
}
