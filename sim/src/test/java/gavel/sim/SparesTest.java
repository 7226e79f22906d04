package gavel.sim;

import static gavel.sim.world.Agenda.MS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.Edition;
import gavel.sim.cast.Capacity;
import gavel.sim.cast.Size;
import gavel.sim.check.AuctionWatch;
import gavel.sim.world.Machine;
import gavel.sim.world.Scale;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One of two shards of 21 loses its first machines half a second before a close, under all of the simulator's invariants. */
class SparesTest {
    private final Stage stage = new Stage(
            1,
            new Size(21, 14, 2),
            new Plot(new TreeMap<>(), new TreeSet<>(), List.of()),
            new Scale(Map.of()),
            new Capacity(0),
            Edition.NEWEST);
    private final AuctionWatch auction = stage.listRough(60);

    @ParameterizedTest
    @CsvSource({"0, 9, 2", "1, 9, 2", "1, 8, 1"})
    void sparesBringTheQuorumBack(int shard, int dead, int spares) {
        List<Machine> gone = kill(shard, dead);
        assertThat(auction.acknowledged()).isPositive();
        assertThat(auction.isClosed()).isFalse();

        long beganNs = stage.agenda.nowNs();
        gone.subList(0, spares).forEach(old -> stage.takeOver(old, false));
        stage.runUntil(30_000, auction::isSettled);

        assertThat(stage.agenda.nowNs() - beganNs).isLessThan(5_000 * MS);
        stage.requireResults();
    }

    @Test
    void withTenGoneNoSpareMovesAndTheOldDisksCanComeBack() {
        List<Machine> gone = kill(1, 10);
        List<Machine> spares = gone.subList(0, 3).stream()
                .map(old -> stage.takeOver(old, false))
                .toList();
        stage.run(5_000);
        assertThat(auction.isClosed()).isFalse();
        assertThat(spares)
                .allMatch(it -> it.validator().orElseThrow().moves().all().isEmpty());

        gone.getLast().start();
        gone.get(8).start();
        gone.get(7).start();
        stage.requireResults();
    }

    private List<Machine> kill(int shard, int count) {
        stage.run(2_500);
        List<Machine> gone = IntStream.rangeClosed(1, count)
                .mapToObj(validator -> stage.machine(21 * shard + validator))
                .toList();
        gone.forEach(Machine::crash);
        stage.run(1_500);
        return gone;
    }
}
