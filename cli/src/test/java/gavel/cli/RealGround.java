package gavel.cli;

import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.clock.Times;
import gavel.crypto.sign.SigningKey;
import gavel.oracle.history.Answer;
import gavel.oracle.history.Fault;
import gavel.oracle.history.Shown;
import gavel.oracle.history.Step;
import gavel.oracle.play.DeskDoor;
import gavel.oracle.play.Door;
import gavel.oracle.play.Ground;
import gavel.oracle.play.Performance;
import gavel.oracle.play.ScriptDoor;
import gavel.protocol.Cluster;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.bid.Entries;
import gavel.protocol.file.KeyFile;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Stage;
import gavel.protocol.tally.RevealedRow;
import gavel.rehearsal.cluster.EmbeddedCluster;
import gavel.wire.Digest;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Four real validators, on which the oracle replays a history through any of the trader's interfaces. */
public final class RealGround implements Ground, AutoCloseable {
    private final Weather weather = new Weather();
    private final Set<Weather.Held> held = new LinkedHashSet<>();
    private final EmbeddedCluster nodes;
    private final Network network;
    private final Client client;
    private Optional<SigningKey> key = Optional.empty();

    public RealGround(Path folder) throws Exception {
        nodes = new EmbeddedCluster(folder, 4, 3, weather::clock, weather, weather::lets);
        network = new Network(cluster());
        client = network.client();
    }

    @Override
    public Cluster cluster() {
        return nodes.folder().cluster();
    }

    @Override
    public long nowNs() {
        return Times.toNs(weather.now());
    }

    @Override
    public <T> T call(Supplier<T> work) {
        return work.get();
    }

    @Override
    public void order(Instruction instruction, SigningKey tradersKey) {
        key = Optional.of(tradersKey);
        var _ = Futures.await(
                client.exchange(KeyFile.read(nodes.folder().exchangeKeyFile())).order(instruction));
    }

    @Override
    public Supplier<Ending> start(Step.Command command, Supplier<Answer> work) {
        return () -> new Ending(weather.with(faults(command.fault()), held::addAll, work), false);
    }

    @Override
    public Door door(Step.Via via, Path clusterFile, Path folder) {
        Supplier<Served> desk = () -> new Served("desk", "--cluster", clusterFile, "--account", folder);
        return switch (via) {
            case DESK -> new DeskDoor(desk.get());
            case PYTHON -> ScriptDoor.python(desk.get());
            case TYPESCRIPT -> ScriptDoor.typeScript(clusterFile, folder);
            default -> Ground.super.door(via, clusterFile, folder);
        };
    }

    @Override
    public void endPrograms(Step.Machine machine, List<Door> doors) {
        doors.forEach(Door::close);
    }

    @Override
    public void undergo(Step.Event event) {
        if (event == Step.Event.ARRIVE) {
            held.forEach(
                    it -> Futures.await(client.bidding(it.auction(), auction().closeNs(), 0)
                            .send(it.entry())
                            .getFirst()));
            held.clear();
        } else if (event == Step.Event.CLOSE) {
            weather.advanceClocks(Instant.now().until(Times.instant(auction().closeNs())));
            var _ = Futures.await(client.reader().end(auction().id()));
        }
    }

    /** By the published rows. */
    @Override
    public Optional<List<Shown>> standing() {
        AuctionInfo auction = auction();
        if (auction.stage() != Stage.SETTLED) {
            return Optional.empty();
        }
        Entries entries = Futures.await(client.reader()
                        .entries(auction, Performance.NAME, key.orElseThrow(), List.of(), Futures.PATIENCE))
                .complete()
                .entries();
        Map<Digest, Entries> bySlot = IntStream.range(0, entries.count())
                .boxed()
                .collect(Collectors.toMap(i -> entries.slot(auction.id(), 0, i), entries::only));
        Stream<RevealedRow> rows = IntStream.range(0, auction.lots())
                .mapToObj(lot -> Futures.await(
                        client.reader().rows(Futures.await(client.reader().lot(auction.id(), lot)))))
                .flatMap(List::stream);
        return Optional.of(Ground.competing(rows, bySlot::get));
    }

    @Override
    public List<String> traffic() {
        return List.of();
    }

    @Override
    public void close() {
        network.close();
        nodes.close();
    }

    @Override
    public AuctionInfo auction() {
        return Futures.await(client.reader().auction(Performance.NAME));
    }

    private static Set<Weather.Fault> faults(Fault fault) {
        return switch (fault) {
            case NONE -> Set.of();
            case OUTAGE, UNREAD, LATE_READ, HELD -> Set.of(Weather.Fault.valueOf(fault.name()));
            case HELD_COMMIT -> Set.of(Weather.Fault.HELD, Weather.Fault.COMMIT);
            default -> throw new UnsupportedOperationException(fault + " takes simulated time");
        };
    }
}
