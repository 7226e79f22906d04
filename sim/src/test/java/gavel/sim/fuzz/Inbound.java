package gavel.sim.fuzz;

import gavel.core.message.Message;
import gavel.node.keys.KeyCeremony;
import gavel.node.peer.Greeting;
import gavel.protocol.Listing;
import gavel.protocol.api.Answers;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Balance;
import gavel.protocol.api.Pass;
import gavel.protocol.api.Replies;
import gavel.protocol.api.Status;
import gavel.protocol.bid.Entries;
import gavel.protocol.ledger.CertifiedCheckpoint;
import gavel.protocol.ledger.Ended;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Snapshot;
import gavel.protocol.log.OrderReply;
import gavel.protocol.opening.LotShares;
import gavel.protocol.opening.OpenedChunk;
import gavel.protocol.tally.CertifiedResult;
import gavel.protocol.tally.ProvedLot;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Every type that is decoded from bytes that someone else chose. */
final class Inbound {
    static final List<Class<?>> FROM_PEERS =
            List.of(Message.class, Greeting.Hello.class, KeyCeremony.Note.class, Snapshot.class);

    static final List<Class<?>> FROM_CLIENTS = List.of(Entries.class, Order.class, Pass.class);

    static final List<Class<?>> FROM_VALIDATORS = Stream.concat(
                    Stream.of(
                            Answers.class,
                            AuctionInfo.class,
                            Balance.class,
                            CertifiedCheckpoint.class,
                            CertifiedResult.class,
                            Ended.class,
                            Listing.class,
                            LotShares.class,
                            OpenedChunk.class,
                            OrderReply.class,
                            ProvedLot.class,
                            Status.class),
                    Stream.of(Replies.class.getClasses()).sorted(Comparator.comparing(Class::getName)))
            .toList();

    static final List<Class<?>> ALL = Stream.of(FROM_PEERS, FROM_CLIENTS, FROM_VALIDATORS)
            .flatMap(List::stream)
            .toList();

    private Inbound() {}
}
