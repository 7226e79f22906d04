package gavel.client;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.ask.Inquiry;
import gavel.client.net.Call;
import gavel.client.net.Frames;
import gavel.client.net.Reply;
import gavel.protocol.Address;
import gavel.protocol.Cluster;
import gavel.protocol.Move;
import gavel.protocol.Roster;
import gavel.protocol.api.Replies;
import gavel.wire.Wire;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class MovedValidatorTest {
    @Test
    void aQuestionGoesToTheNewMachineOfAValidatorWhoseOldOneHasRefusedIt() throws Exception {
        try (ScriptedCluster servers = new ScriptedCluster(4, 3)) {
            servers.stop(3);
            servers.stop(4);
            Roster real = servers.cluster.roster();
            Roster.Member moved = real.member(2);
            List<Roster.Member> listed = new ArrayList<>(real.members());
            listed.set(
                    1,
                    new Roster.Member(
                            moved.name(),
                            moved.identity(),
                            moved.tlsPin(),
                            List.of(new Roster.Endpoint("127.0.0.1", 2, 3))));
            Cluster known = new Cluster(real.withMembers(listed), servers.cluster.key());
            Move move = Move.sign(known, 2, 0, 1, Address.of(moved.endpoints().getFirst()), servers.identities.get(1));
            byte[] news = Wire.encode(new Replies.Moves(List.of(move)));
            byte[] head = new Frames.ReplyHead(Frames.NEWS_ID, news.length, Frames.MOVES, false).bytes();
            servers.script = asked -> {
                var _ = asked.channel()
                        .eventLoop()
                        .schedule(
                                () -> {
                                    var _ = asked.channel().write(Unpooled.wrappedBuffer(head, news));
                                    asked.send(200, new byte[0]);
                                },
                                300,
                                TimeUnit.MILLISECONDS);
            };

            try (Network network = new Network(known)) {
                assertThat(new Inquiry<>(network.client(), 0, Call.get("/anything"), Reply::status).agreed())
                        .succeedsWithin(Duration.ofSeconds(30))
                        .isEqualTo(200);
            }
            assertThat(servers.validatorsAsked()).containsExactly(1, 2);
        }
    }
}
