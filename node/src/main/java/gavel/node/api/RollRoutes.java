package gavel.node.api;

import gavel.core.roll.Rolls;
import gavel.crypto.sign.VerifyingKey;
import gavel.node.host.Niceness;
import gavel.node.port.FairQueue;
import gavel.node.port.HttpsServer;
import gavel.protocol.api.Limits;
import gavel.protocol.roll.Asker;
import gavel.protocol.roll.Extract;
import gavel.protocol.roll.RollQuestion;
import gavel.wire.Digest;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Answers a trader with an {@link Extract}: once, or again and again for one that watches. */
final class RollRoutes {
    /** A cursor for every lane of every unsettled auction. */
    private static final int MOST_BYTES = 256 << 10;

    /** A client that has heard nothing for a little longer asks another validator too. */
    private static final int NOTICE_MS = 180;

    private final Backend backend;
    private final Bodies bodies = new Bodies(MOST_BYTES, "a question has at most " + MOST_BYTES + " bytes", 8 << 20);
    private final FairQueue extracts;
    private final FairQueue books;

    /** It needs no budget, since each question has had its turn for the signature, and takes only a place in a call here. */
    private final FairQueue core;

    private final Watchers watchers;

    RollRoutes(Backend backend) {
        this.backend = backend;
        this.extracts = backend.beforeBids("api-extracts-", Niceness.READS);
        this.core = backend.queueForCore(Backend.TURN, HttpsServer.MOST_WAITING_READS);
        this.books = backend.readers("api-books-", 1, Niceness.READS);
        this.watchers = new Watchers(backend);
    }

    void ask(Request request) {
        answer(request, Rolls.Kind.QUESTION, (question, proof) -> {
            try (Room room = request.room()) {
                request.replyHere(extract(request, question, proof, room));
            }
        });
    }

    void watch(Request request) {
        boolean prompt = request.number("prompt", 1).orElse(0) == 1;
        answer(request, Rolls.Kind.WATCH, (question, proof) -> {
            Room room = request.room();
            watchers.start(request, question, prompt, extract(request, question, proof, room), room);
        });
    }

    void unwatch(Request request) {
        bodies.read(request, body -> {
            watchers.stop(request.caller(), Request.parse("the nonce", () -> Digest.fromBytes(body)));
            request.replyEmpty();
        });
    }

    private void answer(Request request, Rolls.Kind kind, BiConsumer<RollQuestion, Rolls.Proof> then) {
        request.requireEdition();
        Runnable cancelNotice =
                request.after(NOTICE_MS, () -> request.incoming().notice(new byte[0]));
        bodies.read(
                request,
                body -> backend.checkSignature(request, () -> {
                    RollQuestion question = request.decode("the question", RollQuestion.class, body);
                    boolean isProved = question.signed()
                            .filter(it -> request.caller().hasProved(it.key()))
                            .isPresent();
                    if (!isProved
                            && !question.verify(
                                    backend.cluster(),
                                    backend.validator().self().validator())) {
                        throw new Problem(Problem.Kind.UNAUTHORIZED, "the question is not signed for this validator");
                    }
                    Asker asker = question.asker(0);
                    Consumer<Optional<Rolls.Proof>> reply = proof -> {
                        if (proof.isEmpty()
                                && (!backend.validator().self().active()
                                        || !backend.validator()
                                                .self()
                                                .liveness()
                                                .hasQuorum())) {
                            request.incoming().markWithoutQuorum();
                        }
                        request.on(question.mostEntries() > Limits.OWN_ENTRIES ? books : extracts, () -> {
                            cancelNotice.run();
                            then.accept(question, proof.orElseThrow(RollRoutes::unsigned));
                        });
                    };
                    request.on(
                            core,
                            () -> Backend.change(
                                    () -> backend.validator().rolls().ask(kind, asker, reply)));
                }));
    }

    static Problem unsigned() {
        return new Problem(Problem.Kind.NOT_READY, "no quorum has signed its roll");
    }

    private static Extract extract(Request request, RollQuestion question, Rolls.Proof proof, Room room) {
        Extract extract = proof.extract(question, 0, room);
        if (extract.own().isPresent()) {
            VerifyingKey key = question.signed().orElseThrow().key();
            request.onLoop(() -> request.caller().proved(key));
        }
        return extract;
    }
}
