package gavel.rehearsal.secrecy;

import gavel.client.clock.Times;
import gavel.core.message.LogMessage;
import gavel.core.message.Message;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.close.Cut;
import gavel.protocol.close.CutProof;
import gavel.protocol.ledger.Command;
import gavel.protocol.log.Block;
import gavel.protocol.log.BlockHeader;
import gavel.protocol.log.Body;
import gavel.protocol.log.Commit;
import gavel.protocol.log.Phase;
import gavel.protocol.quorum.Boots;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.quorum.Vote;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * An early close, its hold, and the two log blocks that lead from them to the unlock. Every certificate has the votes of
 * the first validators, each signed with the key given in its place.
 */
final class Forgery {
    private final Cluster cluster;
    private final List<SigningKey> signers;
    private final Boots boots;
    private final List<Block> blocks = new ArrayList<>();

    /** @param latest a vote for the last block of the real log */
    Forgery(Cluster cluster, List<SigningKey> signers, Digest auction, Cut cut, LogMessage.Voted latest) {
        this.cluster = cluster;
        this.signers = signers;
        this.boots = latest.vote().boots();
        Certificate attested = Certificate.of(votes(CutProof.statement(auction, cut)));
        Certificate held = Certificate.of(votes(Command.HoldShard.statement(auction)));
        BlockHeader parent = latest.header();
        for (Command command : List.of(
                new Command.CloseShard(new CutProof(auction, 0, cut, attested)),
                new Command.HoldShard(auction, 0, held))) {
            Body body = new Body(List.of(command));
            parent = new BlockHeader(parent.height() + 1, parent.digest(), body.digest(), Optional.empty());
            Certificate commits = Certificate.of(votes(Phase.COMMIT.statement(latest.view(), parent)));
            blocks.add(new Block(new Commit(latest.view(), parent, commits), body));
        }
    }

    /** The blocks, as if they had been committed already. */
    Message committed() {
        return new LogMessage.Blocks(blocks);
    }

    /** What one of the signers sends to draw the one honest vote that the blocks lack. */
    List<Message> campaign(int validator) {
        List<Message> messages = new ArrayList<>();
        for (Block block : blocks) {
            long view = block.commit().view();
            BlockHeader header = block.commit().header();
            messages.add(new LogMessage.Submit(block.body().commands().getFirst()));
            messages.add(new LogMessage.Propose(view, header, Optional.empty(), Optional.of(block.body())));
            for (Phase phase : Phase.values()) {
                messages.add(new LogMessage.Voted(phase, view, header, vote(validator, phase.statement(view, header))));
            }
        }
        return messages;
    }

    private List<Vote> votes(Digest statement) {
        return IntStream.rangeClosed(1, signers.size())
                .mapToObj(validator -> vote(validator, statement))
                .toList();
    }

    private Vote vote(int validator, Digest statement) {
        return Vote.cast(cluster, 0, statement, validator, Times.nowNs(), boots, signers.get(validator - 1));
    }
}
