package gavel.core.lane;

import gavel.core.Self;
import gavel.core.message.LaneMessage;
import gavel.protocol.api.Answers;
import gavel.protocol.bid.Entries;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Sends checked entries to the log's leader, and again to its successor, and passes the answers back. */
final class Forwarder {
    private record Sent(LaneMessage.Forward message, List<Request.Seat> seats) {}

    private final Self self;
    private final Digest auction;
    private final Map<Long, Sent> unanswered = new LinkedHashMap<>();
    private long next;
    private int leader;
    private boolean watching;

    Forwarder(Self self, Digest auction) {
        this.self = self;
        this.auction = auction;
    }

    void forward(List<Intake.Arrival> arrivals) {
        if (arrivals.isEmpty()) {
            return;
        }
        follow();
        Entries entries =
                Entries.concat(arrivals.stream().map(Intake.Arrival::entry).toList());
        boolean inBulk = arrivals.getFirst().kind() != Intake.Kind.ORDINARY;
        LaneMessage.Forward message = new LaneMessage.Forward(auction, next, inBulk, entries);
        unanswered.put(
                next++,
                new Sent(message, arrivals.stream().map(Intake.Arrival::seat).toList()));
        self.send(leader, message);
        if (!watching) {
            watching = true;
            self.repeat(Duration.ofMillis(10), () -> {
                follow();
                watching = !unanswered.isEmpty();
                return watching;
            });
        }
    }

    void onAnswered(LaneMessage.Answered reply) {
        Sent sent = unanswered.remove(reply.number());
        for (int i = 0; sent != null && i < sent.seats().size(); i++) {
            Request.Seat seat = sent.seats().get(i);
            switch (reply.answers().answers().get(i)) {
                case Answers.Acknowledged it -> seat.acknowledge(reply.answers().receipt(it));
                case Answers.Refused it -> seat.refuse(it.reason());
                case Answers.Pending _ -> seat.pending();
            }
        }
    }

    void release() {
        unanswered.values().forEach(sent -> sent.seats().forEach(Request.Seat::pending));
        unanswered.clear();
    }

    private void follow() {
        if (leader != self.leader.getAsInt()) {
            leader = self.leader.getAsInt();
            unanswered.values().forEach(sent -> self.send(leader, sent.message()));
        }
    }
}
