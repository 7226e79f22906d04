package gavel.core.recovery;

import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.host.ShardTree;
import gavel.core.host.Table;
import gavel.core.host.Timer;
import gavel.core.message.Message;
import gavel.protocol.Address;
import gavel.protocol.Cluster;
import gavel.protocol.Move;
import gavel.protocol.Moves;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Which machine runs each process of the cluster. It stores the moves, tells the host where to send, and passes the news
 * on through the shard and along the tree. A cluster in which nothing has moved sends nothing.
 */
public final class Whereabouts {
    private static final Table<Move> MOVES = new Table<>("move", Move.class);

    /** A liar can move as often as it likes, and every process passes that on. */
    private static final int MOVES_IN_GOSSIP = 16;

    private final Self self;
    private final Moves moves;
    private final List<Peer> neighbours = new ArrayList<>();
    private final Map<Peer, Move> untold = new LinkedHashMap<>();
    private Runnable onElsewhere = () -> {};
    private boolean gossiping;
    private int turn;
    private int placement = -1;

    public Whereabouts(Self self, Cluster placed) {
        this.self = self;
        this.moves = new Moves(placed);
        place(placed);
        MOVES.scan(self.store(), move -> moves.learn(List.of(move)).forEach(this::route));
    }

    /** Follows the ledger's placement. */
    public void place(Cluster placed) {
        if (placed.placement().number() != placement) {
            placement = placed.placement().number();
            List<Move> before = moves.all();
            moves.learn(placed.placement());
            before.stream()
                    .map(Whereabouts::peer)
                    .filter(peer -> of(peer).equals(Address.LISTED))
                    .forEach(peer -> {
                        untold.remove(peer);
                        self.host().route(peer, Address.LISTED);
                    });
            neighbours.clear();
            neighbours.addAll(self.others());
            neighbours.addAll(ShardTree.children(self, placed));
            ShardTree.parent(self).ifPresent(neighbours::add);
        }
    }

    public Moves moves() {
        return moves;
    }

    public Address of(Peer peer) {
        return moves.address(peer.validator(), peer.shard());
    }

    /** Whether this is the machine that runs this process, as far as it knows. */
    public boolean isHere() {
        return of(self.peer()).equals(self.host().address());
    }

    void whenElsewhere(Runnable action) {
        onElsewhere = action;
    }

    public void learn(List<Move> offered) {
        for (Move move : moves.learn(offered)) {
            MOVES.put(self.store(), move, move.shard(), move.validator());
            untold.put(peer(move), move);
            route(move);
        }
        if (!isHere()) {
            onElsewhere.run();
        }
        start();
    }

    /** Tells a machine all the moves, if there are any. */
    public void tell(Peer peer, Address at) {
        List<Move> all = moves.all();
        if (!all.isEmpty()) {
            self.host().sendAt(peer, at, new Message.Moved(all));
        }
    }

    public void start() {
        if (!gossiping && !moves.all().isEmpty()) {
            gossiping = true;
            gossip();
            self.repeat(Timer.RECOVERY_ASK_AGAIN.duration(), this::gossip);
        }
    }

    /** News goes to every neighbour. Since that may be lost, some of what is known goes to one of them now and then. */
    private boolean gossip() {
        if (!untold.isEmpty()) {
            List<Move> news = untold.values().stream().limit(MOVES_IN_GOSSIP).toList();
            news.forEach(move -> untold.remove(peer(move)));
            self.host().send(neighbours, new Message.Moved(news));
        } else if (++turn % 4 == 0 && !moves.all().isEmpty()) {
            List<Move> all = moves.all();
            int from = MOVES_IN_GOSSIP * self.host().random().nextInt(Math.ceilDiv(all.size(), MOVES_IN_GOSSIP));
            self.send(
                    neighbours.get(turn / 4 % neighbours.size()),
                    new Message.Moved(all.subList(from, Math.min(all.size(), from + MOVES_IN_GOSSIP))));
        }
        return true;
    }

    private void route(Move move) {
        self.host().route(peer(move), move.address());
    }

    private static Peer peer(Move move) {
        return new Peer(move.validator(), move.shard());
    }
}
