package gavel.sim.check;

import static gavel.sim.world.Agenda.MS;
import static gavel.sim.world.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.core.Validator;
import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.message.LaneMessage;
import gavel.protocol.Listing;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Acks;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.Claim;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.ReceiptHeader;
import gavel.protocol.lane.Votes;
import gavel.protocol.quorum.Boots;
import gavel.protocol.quorum.Vote;
import gavel.sim.cast.Keys;
import gavel.sim.cast.Sale;
import gavel.sim.cast.Size;
import gavel.sim.world.Agenda;
import gavel.sim.world.Dice;
import gavel.sim.world.Disk;
import gavel.sim.world.Machine;
import gavel.sim.world.Network;
import gavel.sim.world.Scale;
import gavel.sim.world.Weather;
import gavel.wire.Digest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A validator with a slow clock acks a stamp that equals its batch's aim. The messages are made by hand. */
class AckWatchTest implements Machine.Operator {
    private static final Keys KEYS = Keys.of(new Size(4, 3, 1));
    private static final int LIAR = 4;
    private static final long AIM_NS = Agenda.EPOCH_NS + 20 * MS;
    private static final Boots BOOTS = Boots.none(4);
    private static final Listing LISTING =
            new Listing("day", Agenda.EPOCH_NS + 60 * SECOND, List.of(Listing.Lot.named("north")));
    private static final Digest AUCTION = LISTING.id(KEYS.cluster());

    private final Dice dice = new Dice(1);
    private final Agenda agenda = new Agenda(Agenda.Detail.NOTHING, _ -> {});
    private final Network network = new Network(agenda, new Weather(0, 0, 0, 5 * MS, MS, MS, 2_000), dice);
    private final AuctionWatch watch = new AuctionWatch(
            KEYS.cluster(),
            new Sale(AUCTION, LISTING, List.of(), List.of(), List.of(), Map.of()),
            Set.of(LIAR),
            agenda);
    private final Batch batch = Batch.sign(
            new BatchHeader(
                    AUCTION,
                    0,
                    new LaneId(LIAR, 1),
                    1,
                    0,
                    0,
                    Entries.NONE.tree().root(),
                    Digest.ZERO,
                    AIM_NS,
                    List.of()),
            Entries.NONE,
            KEYS.identity(LIAR));

    @Test
    void aStampThatEqualsAnAimByChanceIsNotJudgedAsOne() {
        certify(AIM_NS, AIM_NS + 1);
        assertThatCode(this::ackTheAim).doesNotThrowAnyException();
    }

    @Test
    void otherwiseAnAimMustWaitForTheClock() {
        certify(AIM_NS - 1, AIM_NS + 1);
        assertThatThrownBy(this::ackTheAim).hasMessageContaining("is ahead of its clock");
    }

    @Test
    void alsoIfALiarVotedAtThatTime() {
        certify(AIM_NS - 1, AIM_NS);
        assertThatThrownBy(this::ackTheAim).hasMessageContaining("is ahead of its clock");
    }

    private void certify(long honestVoteNs, long liarsVoteNs) {
        send(LIAR, Optional.of(batch), List.of(), Optional.empty());
        vote(1, AIM_NS - 10 * MS);
        vote(2, honestVoteNs);
        vote(LIAR, liarsVoteNs);
    }

    private void vote(int voter, long timeNs) {
        Votes.Batches list = new Votes.Batches(List.of(batch.id()));
        Votes votes = new Votes(list, sign(voter, list.statement(AUCTION), timeNs));
        send(voter, Optional.empty(), List.of(votes), Optional.empty());
    }

    /** No time has passed, so the signer's clock is 20 ms short of the aim. */
    private void ackTheAim() {
        Digest statement = ReceiptHeader.acknowledging(
                        batch.header(), batch.id().digest(), AIM_NS)
                .digest();
        Acks.Ack ack = new Acks.Ack(
                new Claim(batch.header().lane(), 1, AIM_NS),
                sign(3, statement, AIM_NS).signature());
        send(3, Optional.empty(), List.of(), Optional.of(new Acks(AIM_NS, BOOTS, List.of(ack))));
    }

    private static Vote sign(int validator, Digest statement, long timeNs) {
        return Vote.cast(KEYS.cluster(), 0, statement, validator, timeNs, BOOTS, KEYS.identity(validator));
    }

    private void send(int validator, Optional<Batch> proposed, List<Votes> votes, Optional<Acks> acks) {
        Peer peer = new Peer(validator, 0);
        Machine machine = new Machine(peer, peer.toString(), new Disk(true), agenda, network, this, dice);
        watch.sent(machine, new LaneMessage.Tick(AUCTION, 0, proposed, votes, acks), validator != LIAR);
    }

    @Override
    public Machine.Program load(Machine machine, Host host) {
        throw new UnsupportedOperationException("no machine is started");
    }

    @Override
    public Scale scale() {
        return Scale.draw(dice);
    }

    @Override
    public void inspect(Machine machine, Validator validator) {}

    @Override
    public void threw(Machine machine, RuntimeException thrown) {
        throw thrown;
    }
}
