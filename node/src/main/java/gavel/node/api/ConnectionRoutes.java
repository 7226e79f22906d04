package gavel.node.api;

import gavel.protocol.api.AccountProof;

/** Lets a connection prove whose it is. */
final class ConnectionRoutes {
    private static final int MOST_BYTES = 1024;

    private final Backend backend;
    private final Bodies bodies = new Bodies(MOST_BYTES, "a proof has at most " + MOST_BYTES + " bytes", 0);

    ConnectionRoutes(Backend backend) {
        this.backend = backend;
    }

    void challenge(Request request) {
        request.reply(challengeOf(request));
    }

    void prove(Request request) {
        bodies.read(request, body -> {
            AccountProof proof = request.decode("the proof", AccountProof.class, body);
            backend.checkSignature(request, () -> {
                if (!proof.verify(backend.cluster(), backend.validator().self().validator(), challengeOf(request))) {
                    throw new Problem(Problem.Kind.FORBIDDEN, "the proof is not signed for this connection");
                }
                request.on(backend.core(), () -> accept(request, proof));
            });
        });
    }

    private void accept(Request request, AccountProof proof) {
        KeyObjections.objection(backend.ledger(), proof.account(), proof.key()).ifPresent(problem -> {
            throw problem;
        });
        request.caller().proved(proof.key());
        request.replyEmpty();
    }

    private static AccountProof.Challenge challengeOf(Request request) {
        return new AccountProof.Challenge(request.caller().challenge());
    }
}
