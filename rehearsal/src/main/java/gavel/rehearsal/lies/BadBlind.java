package gavel.rehearsal.lies;

import gavel.core.host.Peer;
import gavel.core.message.LogMessage;
import gavel.core.message.Message;
import gavel.crypto.group.Scalar;
import gavel.protocol.ledger.Command;
import gavel.protocol.log.BlockHeader;
import gavel.protocol.log.Body;
import gavel.protocol.opening.Blind;
import gavel.protocol.opening.ProvedBlind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;

/** Keeps its true Z, so that its blinded shares verify, and seals some other scalar beside it. */
record BadBlind(Forger forger, Map<List<Object>, Message> submissions) implements Deceit {
    BadBlind(Forger forger) {
        this(forger, new HashMap<>());
    }

    @Override
    public void send(List<Peer> to, Message message, BiConsumer<List<Peer>, Message> onward) {
        if (message instanceof LogMessage.Submit(Command.PublishProvedBlind(ProvedBlind blind)) && isOwn(blind)) {
            to.forEach(peer -> onward.accept(List.of(peer), submission(peer, blind)));
        } else if (message instanceof LogMessage.Propose proposal) {
            onward.accept(to, proposal.body().map(body -> spoil(proposal, body)).orElse(proposal));
        } else {
            onward.accept(to, message);
        }
    }

    /** As leader it need submit to nobody, so it changes the blind in its own proposal. */
    private LogMessage.Propose spoil(LogMessage.Propose proposal, Body body) {
        Body spoilt = (Body) Records.rewrite(
                body,
                Command.class,
                command -> command instanceof Command.PublishProvedBlind(ProvedBlind blind) && isOwn(blind)
                        ? spoil(blind)
                        : command);
        BlockHeader header = proposal.header();
        return new LogMessage.Propose(
                proposal.view(),
                new BlockHeader(header.height(), header.parent(), spoilt.digest(), header.decision()),
                proposal.lock(),
                Optional.of(spoilt));
    }

    /** Each peer has its own, and gets the same one again at each resend, since a proof is dear. */
    private Message submission(Peer peer, ProvedBlind blind) {
        return submissions.computeIfAbsent(List.of(peer, blind.auction()), _ -> new LogMessage.Submit(spoil(blind)));
    }

    /** Either with the proof of another scalar, or in the form of version 1, which has none. */
    private Command spoil(ProvedBlind blind) {
        Scalar wrong = Scalar.random(forger.random());
        ProvedBlind other = ProvedBlind.make(
                forger.cluster(), blind.auction(), blind.validator(), wrong, forger.identity(), forger.random());
        return forger.random().nextBoolean()
                ? new Command.PublishProvedBlind(ProvedBlind.sign(
                        blind.auction(), blind.validator(), blind.key(), other.sealed(), forger.identity()))
                : new Command.PublishBlind(Blind.sign(
                        blind.auction(),
                        blind.validator(),
                        blind.key(),
                        other.sealed().copies().getFirst(),
                        forger.identity()));
    }

    private boolean isOwn(ProvedBlind blind) {
        return blind.validator() == forger.peer().validator();
    }
}
